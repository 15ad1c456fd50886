// The primary's background work on old versions. It has the floor raised, and then follows the
// version store under it: it removes the tombstones that the versions name, in leaf order, merges
// pages that this leaves thin, frees dropped trees, and drops the version pages. It never scans a
// table, so its cost follows churn alone. What a damaged page holds or names is left behind.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "txn/core.h"
#include "txn/floor_keeper.h"
#include "txn/key_batch.h"
#include "txn/tombstone_sampler.h"

namespace baton::txn {

class Cleanup {
 public:
  // Of dropped trees. Terabytes take minutes to free, and the rest of the work cannot wait so long.
  static constexpr std::int64_t kPagesFreedInStep = 4096;

  Cleanup(Core& core, FloorKeeper& keeper);

  // Does a bounded share of the work, without waiting for the log. Returns whether more is ready.
  // One caller at a time.
  bool step();

 private:
  // Pages are dropped here only once the record that says so, and so their floor's, is saved.
  struct PendingDrop {
    tree::VersionPageNumber end;
    Lsn record;
  };

  void note_removed(std::size_t keys);
  bool has_gathered_enough() const;
  bool gather_tombstones(TxnId floor);
  void gather_from(tree::VersionPageNumber page);
  std::size_t purge_leaf(TreeId tree, std::span<const KeyBatch::Item> items, TxnId floor);
  void drop_cleaned_pages();
  void unless_damaged(const std::function<void()>& work);

  Core& core_;
  FloorKeeper& keeper_;
  tree::VersionPageNumber cleaned_;
  tree::VersionPageNumber gathered_;  // The pages from cleaned_ to here name tombstones_.
  TombstoneSampler sampler_{core_.forest};
  KeyBatch tombstones_;
  std::size_t keys_left_ = 0;     // In that.
  std::uint64_t bytes_left_ = 0;  // Of the deleted entries that they stand for.
  std::vector<TxnId> stranded_;   // At least those below this step's floor.
  bool is_purging_ = false;       // Then no more are gathered until they have all gone.
  std::optional<PendingDrop> pending_drop_;
  std::string last_damage_;
};

}  // namespace baton::txn
