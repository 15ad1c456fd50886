#include "catalog/upserts.h"

#include "txn/transaction.h"

namespace baton::catalog {

txn::LockMode lock_to_assign(const Table& table, Columns assigned) {
  for (const ColumnPosition key : key_columns(table)) {
    if (contains(assigned, key) || overlap(table.columns[key].generated_uses, assigned)) {
      return txn::LockMode::kUpdate;
    }
  }
  return txn::LockMode::kNoKeyUpdate;
}

bool insert_in_turn(const WriteContext& context, const Table& table, const Index& arbiter,
                    const txn::Entry& entry, Columns assigned) {
  txn::Transaction& transaction = context.transaction();
  const auto insert = [&] {
    return transaction.insert(context.view, arbiter.tree, entry.key, entry.value);
  };
  // Under REPEATABLE READ, whoever waits behind a commit fails anyway.
  if (assigned.empty() || transaction.isolation() != txn::Isolation::kReadCommitted) {
    return insert();
  }
  std::string indexed_row;
  if (const auto inserted =
          transaction.try_insert(context.view, arbiter.tree, entry, indexed_row)) {
    return *inserted;
  }
  if (arbiter.is_primary() || !indexed_row.empty()) {
    const txn::Savepoint unlocked = transaction.savepoint();
    std::string found;
    const txn::Outcome outcome = transaction.lock(
        context.view, table.tree, arbiter.is_primary() ? entry.key : indexed_row,
        lock_to_assign(table, assigned), txn::WaitPolicy::kWait, txn::Basis::kNewest, found);
    // The writer may have left its row without this key.
    if (outcome == txn::Outcome::kDone && !arbiter.is_primary() &&
        !(transaction.newest_view().read(arbiter.tree, entry.key, found) && found == indexed_row)) {
      transaction.rollback_to(unlocked);
    }
  }
  return insert();
}

}  // namespace baton::catalog
