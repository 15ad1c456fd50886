// Key ranges that hold only tombstones, so that a scan can jump over them while an old snapshot
// keeps them from being removed, as at the head of a queue. Kept in memory by each node for itself.
// Thread-safe.
//
// Invariant: a snapshot at or after a range's position sees no entry in it.
//
// A range is added, and cut by an insert, only under the latch of the leaf that covers the key.
// Otherwise an insert could fall between a scan's look at the leaf and its note here.
//
// Skipping only saves time, so a scan that finds the lock taken goes without. If scans queued for
// it, they would hold up each other and replay, and their snapshots would keep more dead leaves.
#pragma once

#include <array>
#include <atomic>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/spin_lock.h"

namespace baton::tree {

class DeadRanges {
 public:
  // Returns false if there was no room, so that this range or another was forgotten.
  bool add(TreeId tree, std::string_view lower, std::string_view upper, Lsn position);
  void cut(TreeId tree, std::string_view inserted_key);
  void forget(TreeId tree);

  bool is_worth_adding(TreeId tree, std::string_view lower, std::string_view upper);

  // Move a scan's included lower bound, or excluded upper bound, past what is dead at `position`.
  void raise(TreeId tree, Lsn position, std::string& lower);
  void lower(TreeId tree, Lsn position, std::string& upper);

 private:
  struct Range {
    TreeId tree;
    std::string lower;
    std::string upper;
    Lsn position;
    std::size_t leaves;
  };
  struct alignas(kCacheLineBytes) Shard {
    SpinLock mutex;
    std::atomic<bool> in_use = false;
    std::vector<Range> ranges;  // By tree, then lower bound.
  };

  Shard& shard_of(TreeId tree) { return shards_[raw(tree) % shards_.size()]; }
  static bool insert(Shard& shard, Range range);

  std::array<Shard, 251> shards_;
};

}  // namespace baton::tree
