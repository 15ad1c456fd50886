// Changes that store the same data in another way, and that no other transaction has to notice.
// Only on a primary. Not thread-safe.
//
// An entry is **settled** if it is live and its writer is below the logged floor and not stranded.
// Every view on every node then sees its newest version, so none needs the older ones, which are
// differences from its bytes. Such an entry is changed under its own stamp, with no version. That
// is not undone by a rollback, and a view may see the entry first one way and then the other.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "tree/stamp.h"
#include "txn/transaction.h"

namespace baton::txn {

// As room_for_chores() in retention.h.
std::uint64_t room_for_chores(Store& store);

// Spares users an error from the table lock of a transaction that it outlives, as
// Participants::begin_chore() describes.
class Chore {
 public:
  Chore(Store& store, std::uint64_t table) : store_(store), table_(table) {}
  Chore(const Chore&) = delete;
  Chore& operator=(const Chore&) = delete;
  ~Chore();

  // Takes that lock, unless it would have to wait or another might. Call it once.
  bool try_lock(Transaction& transaction);

 private:
  Store& store_;
  const std::uint64_t table_;
  bool has_begun_ = false;
};

// Each call takes rising keys. When room is short, an insert is refused as any write is. The others
// only wait for checkpoints, as cleanup does, since they give room back.
class QuietChanges {
 public:
  // It takes the floor as it is now. So a view that is made afterwards has each settled entry as it
  // is, and has it until that is no longer settled.
  explicit QuietChanges(Transaction& transaction);

  // Whether the transaction had ended, for every view on every node, when this was made.
  bool is_below_floor(TxnId id) const { return id < floor_; }

  // The ID that was given last. Once that is below the floor, every view sees all earlier commits.
  TxnId last_id() const;

  // Ordinary inserts, of those keys that have not even a tombstone. It never waits for a writer.
  void insert_absent(const TreeView& tree, std::span<const Entry> entries);

  // Gives new values, which must be no longer, to those entries that are settled. Leaves that then
  // fit in one are merged. Returns how many it changed.
  std::size_t shrink_settled(const TreeView& tree, std::span<const Entry> entries) const;
  // Returns false, and leaves the entry, if it is not settled.
  bool remove_settled(const TreeView& tree, std::string_view key) const;

 private:
  bool is_settled(const tree::Stamp& stamp) const;
  tree::LatchedEntry latch(const TreeView& tree, std::string_view key) const;

  Transaction& transaction_;
  Core& core_;
  const TxnId floor_;
  const std::vector<TxnId> stranded_;
};

}  // namespace baton::txn
