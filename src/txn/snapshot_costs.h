// The one account of what old snapshots keep: version pages, deleted rows and dropped trees. The
// retention limit, its warning, the status and the metrics all read it. For one thread.
//
// Making one reads the list of dropped trees once, into running sums. Each question then takes a
// search, so make one for a whole listing.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "txn/store.h"

namespace baton::txn {

class SnapshotCosts {
 public:
  // In bytes before compression.
  struct Cost {
    std::uint64_t bytes = 0;
    std::uint64_t largest_drop = 0;  // Part of them: the most that one transaction dropped.

    // A drop takes no new room, so the limit leaves the largest out: no one drop ends a snapshot.
    std::uint64_t counted() const { return bytes - largest_drop; }
  };

  SnapshotCosts(Core& core, Store::Count count);
  SnapshotCosts(const Store& store, Store::Count count) : SnapshotCosts(store.core(), count) {}

  // With what only waits for cleanup.
  std::uint64_t total() const { return total_; }
  // What a snapshot with this xmin keeps.
  Cost of(TxnId xmin) const;
  // The same, for a caller who knows the first version page that it needs.
  Cost of(TxnId xmin, std::uint64_t first_page) const;
  Cost of_oldest() const;
  // The first transaction from `xmin` on that has dropped a tree. Zero if there is none.
  TxnId next_drop(TxnId xmin) const;

  // Oldest first.
  std::vector<HorizonHolder> holders() const;
  // What is close to a limit of retention, in words.
  std::vector<std::string> warnings() const;

 private:
  struct Drop {
    TxnId writer;
    Cost from_here;  // Of this one and all later ones.
  };

  const Drop* drop_from(TxnId xmin) const;

  Core& core_;
  const Store::Count count_;
  std::vector<Drop> drops_;  // By writer.
  std::uint64_t total_ = 0;
};

}  // namespace baton::txn
