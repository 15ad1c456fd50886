#include "sql/ddl/concurrent_index.h"

#include <vector>

#include "base/schedule_point.h"
#include "catalog/index_entries.h"
#include "catalog/row_reader.h"
#include "catalog/violations.h"
#include "sql/exec/row_expression.h"
#include "txn/scan.h"

namespace baton::sql::ddl {
namespace {

// Writers may wait for a whole batch, so it is kept to about a millisecond.
constexpr std::size_t kBatchRows = 512;

SqlError dropped_meanwhile() {
  return {sqlstate::kUndefinedObject, "the index was dropped while it was being built"};
}

void next_transaction(Edit& edit, bool commit) {
  if (commit) {
    edit.transaction().commit();
  } else {
    edit.transaction().rollback();
  }
  edit.context().session.end_transaction();
  edit.transaction().begin(txn::Isolation::kReadCommitted);
}

// One transaction of the fill.
class Batch {
 public:
  Batch(Edit& edit, const catalog::Catalog& catalog, const Table& table, const Index& index)
      : transaction_(edit.transaction()),
        table_(table),
        index_(index),
        view_(transaction_.newest_view()),
        compiler_(catalog, edit.context().functions),
        entries_(table, index, compiler_),
        reader_(table, index.uses),
        violations_(catalog, table, edit.context().functions),
        row_(table.columns.size()) {}

  // Returns the key to go on from, or nothing at the table's end. Only the first row is waited
  // for, so that the fill never waits while it holds up others.
  std::optional<std::string> fill(std::string_view from) {
    txn::Scan scan(view_, table_.tree, {from, std::nullopt}, txn::Direction::kForward);
    std::size_t rows = 0;
    for (auto found = scan.next(kBatchRows); !found.empty(); found = scan.next(kBatchRows)) {
      for (const txn::Entry& entry : found) {
        const auto policy = rows == 0 ? txn::WaitPolicy::kWait : txn::WaitPolicy::kSkipLocked;
        if (rows++ == kBatchRows || !add_row(entry.key, policy)) {
          return std::string(entry.key);
        }
      }
    }
    return std::nullopt;
  }

 private:
  // False if the row is busy.
  bool add_row(std::string_view row_key, txn::WaitPolicy policy) {
    const txn::Outcome outcome = transaction_.lock(
        view_, table_.tree, row_key, txn::LockMode::kShare, policy, txn::Basis::kNewest, stored_);
    // A row that was deleted or moved had a writer who kept the index.
    if (outcome == txn::Outcome::kDone) {
      arena_.reset();
      reader_.read_row({row_key, stored_}, transaction_, arena_, row_);
      if (const auto entry = entries_.entry_of(row_, row_key, arena_, buffer_)) {
        add_entry(*entry);
      }
    }
    return outcome != txn::Outcome::kBusy;
  }

  void add_entry(const txn::Entry& entry) {
    std::string holder;
    while (!transaction_.insert(view_, index_.tree, entry.key, entry.value)) {
      if (transaction_.newest_view().read(index_.tree, entry.key, holder)) {
        if (holder == entry.value) {
          return;
        }
        throw violations_.existing_duplicate(index_, entries_.parts_of(row_, arena_));
      }
    }
  }

  txn::Transaction& transaction_;
  const Table& table_;
  const Index& index_;
  const txn::View view_;
  exec::ShapeCompiler compiler_;
  catalog::IndexEntries entries_;
  catalog::RowReader reader_;
  const catalog::Violations violations_;
  Arena arena_;
  std::vector<types::Value> row_;
  std::string stored_;
  std::string buffer_;
};

void fill(Edit& edit, Oid table, const Index& published) {
  for (std::optional<std::string> from = ""; from;) {
    schedule_point("ddl.concurrent_index.before_batch");
    edit.transaction().lock_table(table, txn::TableLock::kWrite);
    const CatalogPtr newest = edit.catalog();
    const catalog::Relation relation = newest->find_relation(published.oid);
    if (!relation) {
      throw dropped_meanwhile();
    }
    // A rewrite or a truncation gives every index a new and complete tree.
    if (relation.index->tree == published.tree) {
      from = Batch(edit, *newest, *relation.table, *relation.index).fill(*from);
    } else {
      from.reset();
    }
    next_transaction(edit, true);
  }
}

void publish(Edit& edit, Oid table, Oid index) {
  std::optional<Table> shape = edit.lock(table);
  if (!shape || shape->find_index(index) == nullptr) {
    throw dropped_meanwhile();
  }
  index_of(*shape, index).readable = true;
  edit.save(*shape);
}

void withdraw(Edit& edit, Oid table, Oid index) {
  next_transaction(edit, false);
  std::optional<Table> shape = edit.lock(table);
  if (shape && shape->find_index(index) != nullptr) {
    edit.transaction().drop_tree(shape->find_index(index)->tree);
    std::erase_if(shape->indexes, [&](const Index& each) { return each.oid == index; });
    edit.save(*shape);
  }
  next_transaction(edit, true);
}

}  // namespace

void build_index_concurrently(Edit& edit, Table table, Index index) {
  index.readable = false;
  index.tree = edit.transaction().create_tree();
  table.indexes.push_back(index);
  edit.save(table);
  next_transaction(edit, true);

  // A fiber must not wait inside a catch block, so the error is carried out of it.
  std::optional<SqlError> failure;
  try {
    fill(edit, table.oid, index);
    schedule_point("ddl.concurrent_index.filled");
    publish(edit, table.oid, index.oid);
    return;
  } catch (const SqlError& error) {
    failure = error;
  }
  if (!failure->ends_session) {
    withdraw(edit, table.oid, index.oid);
  }
  throw *std::move(failure);
}

}  // namespace baton::sql::ddl
