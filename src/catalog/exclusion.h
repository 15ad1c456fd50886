// An exclusion constraint: no two rows have equal leading parts and, if it has one, a last part
// whose ranges overlap. Its index is an ordinary one, so one prefix's ranges are in order.
//
// Invariant: an entry that is there, or that a rollback could bring back, overlaps no other such
// entry, unless one open transaction wrote both. So a new range need only be compared with its
// neighbours, as far as the first on each side that no other transaction can still change. The
// prefix is locked only from that look until the entry is in.
#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/index_entries.h"
#include "catalog/violations.h"
#include "txn/transaction.h"

namespace baton::catalog {

class Exclusion {
 public:
  Exclusion(txn::Transaction& transaction, const Table& table, IndexEntries& entries,
            const Violations& violations)
      : transaction_(transaction), table_(table), entries_(entries), violations_(violations) {}

  // Calls `insert` once an entry with this key conflicts with nothing. It waits for those who have
  // added or removed one that would. Throws 23P01.
  void admit(std::string_view key, Violations::Values row, absl::FunctionRef<void()> insert);
  // For a new tree. Throws 23P01.
  void validate();

 private:
  // The ends of its range compare as bytes. Both are empty if the constraint has no range.
  struct Claim {
    bool precedes(const Claim& other) const { return !upper.empty() && upper <= other.lower; }
    bool conflicts_with(const Claim& other) const {
      return prefix == other.prefix && !precedes(other) && !other.precedes(*this);
    }

    std::string prefix;
    std::string lower;
    std::string upper;
  };

  struct Rival {
    std::string key;
    std::optional<std::string> row_key;  // If its writer has finished, so that it stays.
  };

  // Nothing for a key with a NULL or an empty range, which conflicts with none.
  std::optional<Claim> claim_of(std::string_view key);
  // A conflicting entry on one side of `key`.
  std::optional<Rival> find_rival(const txn::View& view, std::string_view key, const Claim& claim,
                                  txn::Direction direction);
  std::vector<types::Value> read_row(const txn::View& view, std::string_view row_key);
  std::vector<types::Value> parts_of(Violations::Values row);

  txn::Transaction& transaction_;
  const Table& table_;
  IndexEntries& entries_;
  const Index& index_ = entries_.index();
  const Violations violations_;
  Arena arena_;
  Arena rows_;  // For an error.
};

}  // namespace baton::catalog
