// An exclusion constraint: no two rows have equal leading parts and, if it has one, a last part
// whose ranges overlap.
//
// Its index is an ordinary one. The ranges under one prefix are disjoint and in order, so a new one
// can only overlap its two neighbours. Whoever adds or removes an entry first locks its prefix
// until the transaction ends, so the newest view has all those neighbours, for good.
#pragma once

#include "catalog/index_entries.h"
#include "txn/transaction.h"

namespace baton::catalog {

class Exclusion {
 public:
  Exclusion(txn::Transaction& transaction, const Table& table, IndexEntries& entries, Arena& arena)
      : transaction_(transaction),
        table_(table),
        entries_(entries),
        index_(entries.index()),
        arena_(arena) {}

  // Call one of these before adding or removing the row's entry. The first throws 23P01.
  void admit(std::span<const types::Value> row);
  void release(std::span<const types::Value> row) { lock(claim_of(row)); }
  // For a new tree. Throws 23P01.
  void validate();

 private:
  struct Claim {
    std::string prefix;
    types::Value range;
  };

  // Nothing for a row with a NULL or an empty range, which conflicts with none.
  std::optional<Claim> claim_of(std::span<const types::Value> row);
  std::optional<Claim> claim_of(const txn::View& view, const txn::Entry& entry);
  void lock(const std::optional<Claim>& claim);
  void require_apart(const std::optional<Claim>& one, const std::optional<Claim>& other) const;

  txn::Transaction& transaction_;
  const Table& table_;
  IndexEntries& entries_;
  const Index& index_;
  Arena& arena_;
};

}  // namespace baton::catalog
