#include "catalog/upserts.h"

#include "runtime/task.h"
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

bool insert_after_holder(const WriteContext& context, const Table& table, const Index& index,
                         const txn::Entry& entry) {
  // A primary key's entry is the row itself, and a deferrable key is checked later.
  if (!index.unique || index.is_primary() || index.is_deferrable() || !index.has_every_key()) {
    return false;
  }
  txn::Transaction& transaction = context.transaction();
  for (std::string awaited, holder;; awaited = holder) {
    if (transaction.newest_view().of(index.tree).read(entry.key, holder)) {
      if (holder == awaited) {
        return false;
      }
      transaction.outwait_writers(table.tree, holder);
    }
    if (transaction.insert(context.view, index.tree, entry.key, entry.value)) {
      return true;
    }
    runtime::yield_point();
  }
}

bool insert_in_turn(const WriteContext& context, const Table& table, const Index& arbiter,
                    const txn::Entry& entry, Columns assigned) {
  txn::Transaction& transaction = context.transaction();
  const auto insert = [&] {
    return transaction.insert(context.view, arbiter.tree, entry.key, entry.value);
  };
  // Under REPEATABLE READ, whoever waits behind a commit fails anyway.
  if (assigned.empty() || transaction.isolation() != txn::Isolation::kReadCommitted) {
    return insert() || insert_after_holder(context, table, arbiter, entry);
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
        !(transaction.newest_view().of(arbiter.tree).read(entry.key, found) &&
          found == indexed_row)) {
      transaction.rollback_to(unlocked, txn::Rollback::kInternal);
    }
  }
  return insert();
}

}  // namespace baton::catalog
