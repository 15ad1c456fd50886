#include "sql/ddl/concurrent_index.h"

#include <algorithm>
#include <deque>
#include <ranges>
#include <vector>

#include "base/schedule_point.h"
#include "catalog/unfinished_index.h"
#include "catalog/violations.h"
#include "runtime/task.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/row_cursor.h"
#include "sql/ddl/table_data.h"
#include "sql/exec/row_expression.h"

namespace baton::sql::ddl {
namespace {

// Writers may wait for a whole batch, so it is kept to about a millisecond.
constexpr std::size_t kBatchRows = 256;
constexpr std::size_t kBatchEntries = 2 * kBatchRows;
constexpr Duration kWithdrawalPause = std::chrono::milliseconds(100);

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

// Everything that is saved now, for longer than the session's own transaction lasts.
struct Snapshot {
  explicit Snapshot(Edit& edit)
      : transaction(edit.transaction().store(), "CREATE INDEX CONCURRENTLY"),
        view(transaction.begin_statement(txn::Transaction::Intent::kRead)),
        catalog(edit.context().session.manager().committed(view)) {}

  txn::Transaction transaction;
  txn::View view;
  CatalogPtr catalog;
};

using OwnedEntry = std::pair<std::string, std::string>;

// Looks up the index entries that some rows have in a snapshot.
class IndexedRows {
 public:
  IndexedRows(Edit& edit, const Snapshot& snapshot, const Table& table, const Index& index)
      : view_(snapshot.view),
        tree_(table.tree),
        compiler_(*snapshot.catalog, edit.context().functions),
        entries_(table, index, compiler_),
        reader_(table, index.uses),
        row_(table.columns.size()) {}

  // The keys must last until the next call.
  void read(std::span<const std::string_view> keys) {
    keys_ = keys;
    stored_.reset();
    values_.assign(keys.size(), std::nullopt);
    view_.of(tree_).read_many(keys, stored_, values_);
  }

  // For one of those. None if the snapshot has no such row.
  std::vector<OwnedEntry> entries_of(std::size_t number) {
    std::vector<OwnedEntry> found;
    if (values_[number]) {
      scratch_.reset();
      reader_.read_row({keys_[number], *values_[number]}, view_, scratch_, row_);
      entries_.for_each_entry(row_, keys_[number], scratch_, buffer_, [&](const txn::Entry& entry) {
        found.emplace_back(entry.key, entry.value);
      });
    }
    return found;
  }

 private:
  const txn::View& view_;
  const TreeId tree_;
  exec::ShapeCompiler compiler_;
  catalog::IndexEntries entries_;
  catalog::RowReader reader_;
  std::vector<types::Value> row_;
  std::span<const std::string_view> keys_;
  std::vector<std::optional<std::string_view>> values_;
  Arena stored_;
  Arena scratch_;
  std::string buffer_;
};

struct Repair {
  std::string row_key;
  std::vector<OwnedEntry> built;  // By step 1.
};

// Finds the rows whose entries differ between two snapshots. Any such row has a version that the
// first does not see, so one pass over the stamps shows which to compare.
class RepairFinder {
 public:
  RepairFinder(Edit& edit, const Snapshot& first, const Table& table, const Index& built,
               const Snapshot& second, catalog::Relation published)
      : progress_(pass_over(first.view, table, "index validation: scanning table")),
        scan_(first.view.of(table.tree), {}, txn::Direction::kForward),
        before_(edit, first, table, built),
        after_(edit, second, *published.table, *published.index) {
    catalog::RowReader(table, {}).add_wanted(no_columns_);
    scan_.want(no_columns_);
    scan_.only_read();
    scan_.show_unseen_changes();
  }

  // Adds to the batch until that is full or the table has ended.
  void fill(std::deque<Repair>& batch) {
    std::vector<std::string_view> changed;
    while (batch.size() < kBatchRows && !has_ended_) {
      const std::span<const txn::Entry> entries = scan_.next(kBatchRows);
      has_ended_ = entries.empty();
      progress_.add(entries.size());
      changed.clear();
      for (const txn::Entry& entry : entries | std::views::filter(txn::Scan::is_unseen_change)) {
        changed.push_back(entry.key);
      }
      before_.read(changed);
      after_.read(changed);
      for (std::size_t i = 0; i < changed.size(); ++i) {
        if (std::vector<OwnedEntry> built = before_.entries_of(i); built != after_.entries_of(i)) {
          batch.push_back({std::string(changed[i]), std::move(built)});
        }
      }
    }
  }

 private:
  runtime::Progress progress_;
  tree::Wanted no_columns_;
  txn::Scan scan_;
  IndexedRows before_;
  IndexedRows after_;
  bool has_ended_ = false;
};

// Takes the repairs that it makes off the batch. Only the first row is waited for, so that it does
// not wait while it holds up others.
void make_repairs(Edit& edit, const catalog::Catalog& catalog, catalog::Relation index,
                  std::deque<Repair>& batch) {
  txn::Transaction& transaction = edit.transaction();
  const Table& table = *index.table;
  exec::ShapeCompiler compiler(catalog, edit.context().functions);
  catalog::IndexEntries entries(table, *index.index, compiler);
  catalog::UnfinishedIndex unfinished(transaction, table, entries);
  catalog::RowReader reader(table, index.index->uses);
  const txn::View view = transaction.newest_view();
  std::vector<types::Value> row(table.columns.size());
  std::string stored;
  std::string buffer;
  Arena arena;
  std::size_t entries_done = 0;
  for (auto policy = txn::WaitPolicy::kWait; !batch.empty() && entries_done < kBatchEntries;
       policy = txn::WaitPolicy::kSkipLocked) {
    const Repair& repair = batch.front();
    const txn::Outcome outcome =
        transaction.lock(view, table.tree, repair.row_key, txn::LockMode::kShare, policy,
                         txn::Basis::kNewest, stored);
    if (outcome == txn::Outcome::kBusy) {
      return;
    }
    entries_done += repair.built.size();
    for (const std::string& key : std::views::keys(repair.built)) {
      unfinished.remove_if_stale(key);
    }
    if (outcome == txn::Outcome::kDone) {
      arena.reset();
      reader.read_row({repair.row_key, stored}, transaction, arena, row);
      entries.for_each_entry(row, repair.row_key, arena, buffer, [&](const txn::Entry& entry) {
        ++entries_done;
        if (!unfinished.put(entry)) {
          throw catalog::Violations(catalog, table, edit.context().functions)
              .existing_duplicate(*index.index, entries.parts_of(row, arena));
        }
      });
    }
    batch.pop_front();
  }
}

// Nothing if a rewrite or a truncation has given the index a new tree, which is complete.
std::optional<catalog::Relation> find_unfinished(const catalog::Catalog& catalog,
                                                 const Index& built) {
  const catalog::Relation relation = catalog.find_relation(built.oid);
  if (!relation) {
    throw dropped_meanwhile();
  }
  return relation.index->tree == built.tree ? std::optional(relation) : std::nullopt;
}

void repair(Edit& edit, const Snapshot& first, const Table& table, const Index& built) {
  const Snapshot second(edit);
  const auto published = find_unfinished(*second.catalog, built);
  if (!published) {
    return;
  }
  RepairFinder finder(edit, first, table, built, second, *published);
  std::deque<Repair> batch;
  for (finder.fill(batch); !batch.empty(); finder.fill(batch)) {
    schedule_point("ddl.concurrent_index.before_repairs");
    edit.transaction().lock_table(table.oid, txn::TableLock::kWrite);
    const CatalogPtr newest = edit.catalog();
    const auto index = find_unfinished(*newest, built);
    if (!index) {
      break;
    }
    make_repairs(edit, *newest, *index, batch);
    next_transaction(edit, true);
  }
}

void publish_for_writers(Edit& edit, const Table& built_from, const Index& index) {
  std::optional<Table> table = edit.lock(built_from.oid);
  const auto unchanged = [&](ColumnPosition position) {
    const Column& was = built_from.columns[position];
    return table->columns[position].name == was.name && table->columns[position].type == was.type;
  };
  edit.confirm_names();
  if (!table || table->tree != built_from.tree || table->schema != built_from.schema ||
      !std::ranges::all_of(index.uses, unchanged) ||
      !std::ranges::all_of(index.included, unchanged)) {
    throw catalog::outdated_shape(built_from.name);
  }
  table->indexes.push_back(index);
  edit.save(*table);
}

void publish_for_readers(Edit& edit, Oid table, Oid index) {
  std::optional<Table> shape = edit.lock(table);
  if (!shape || shape->find_index(index) == nullptr) {
    throw dropped_meanwhile();
  }
  index_of(*shape, index).readable = true;
  edit.save(*shape);
}

// The writer that made the build time out is likely still there. Each try obeys lock_timeout, so
// that other writers are held up no longer than they would have been, but only the session's end
// gives up.
std::optional<Table> lock_to_withdraw(Edit& edit, Oid table) {
  for (;;) {
    next_transaction(edit, false);
    try {
      return edit.lock(table);
    } catch (const SqlError& error) {
      if (error.ends_session ||
          (error.state != sqlstate::kLockNotAvailable && error.state != sqlstate::kQueryCanceled &&
           error.state != sqlstate::kDeadlockDetected)) {
        throw;
      }
    }
    schedule_point("ddl.concurrent_index.withdrawal_waits");
    runtime::sleep_for(kWithdrawalPause);
  }
}

void withdraw(Edit& edit, Oid table, Oid index) {
  std::optional<Table> shape = lock_to_withdraw(edit, table);
  if (shape && shape->find_index(index) != nullptr) {
    edit.transaction().drop_tree(shape->find_index(index)->tree);
    std::erase_if(shape->indexes, [&](const Index& each) { return each.oid == index; });
    edit.save(*shape);
  }
  next_transaction(edit, true);
}

}  // namespace

void create_index_concurrently(Edit& edit, const ast::CreateIndex& statement) {
  next_transaction(edit, true);
  const Snapshot first(edit);
  const Table& table = edit.resolve_table(*first.catalog, statement.table);
  if (table.kind != TableKind::kTable) {
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a table", table.name);
  }
  if (table.partitioning) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "cannot create index on partitioned table \"{}\" concurrently", table.name)
        .with_hint(
            "Create it on each partition concurrently, and then on this table, which takes those "
            "over.");
  }
  edit.require(Demand::kOwnership, {&table}, *first.catalog);
  edit.require_create_in(table.schema);
  std::optional<Index> index = plan_index(edit, table, statement);
  if (!index) {
    return;
  }
  index->readable = false;
  build_index(edit, first.view, table, *index);
  publish_for_writers(edit, table, *index);
  next_transaction(edit, true);

  // A fiber must not wait inside a catch block, so the error is carried out of it.
  std::optional<SqlError> failure;
  try {
    repair(edit, first, table, *index);
    next_transaction(edit, true);
    publish_for_readers(edit, table.oid, index->oid);
    edit.context().commit();
    return;
  } catch (const SqlError& error) {
    failure = error;
  }
  if (!failure->ends_session) {
    withdraw(edit, table.oid, index->oid);
  }
  throw *std::move(failure);
}

}  // namespace baton::sql::ddl
