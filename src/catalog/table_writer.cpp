#include "catalog/table_writer.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/check.h"
#include "catalog/change_recorder.h"
#include "catalog/child_action.h"
#include "catalog/column_set.h"
#include "catalog/index_entries.h"
#include "catalog/parent_check.h"
#include "catalog/row_encoder.h"
#include "catalog/row_reader.h"
#include "catalog/unfinished_index.h"
#include "catalog/violations.h"

namespace baton::catalog {
namespace {

using txn::Basis;
using txn::Outcome;
using types::Value;
using Row = std::span<const Value>;

bool differ(Columns columns, Row before, Row after) {
  return std::ranges::any_of(
      columns, [&](ColumnPosition column) { return !before[column].identical(after[column]); });
}

LargeValueSource source_for(const WriteContext& context, Basis basis) {
  return basis == Basis::kView ? LargeValueSource(context.view)
                               : LargeValueSource(context.transaction());
}

SqlError stale_entry(const Index& index) {
  return {sqlstate::kIndexCorrupted, "index \"{}\" has an entry for a row that is gone",
          index.name};
}

// Not while an index is being built, nor if a row may be the parent of a later one.
bool can_hold_back(const Table& table) {
  return std::ranges::all_of(table.indexes, &Index::readable) &&
         std::ranges::count(table.foreign_keys, table.oid, &ForeignKey::parent) == 0;
}

struct CompiledCheck {
  const Check* check;
  std::unique_ptr<RowExpression> expression;  // Compiled when first run.
};

// The indexes and constraints that one kind of change has to keep, and the columns that they read.
struct Duties {
  std::vector<IndexEntries*> indexes;
  std::vector<CompiledCheck*> checks;
  std::vector<ParentCheck*> parents;
  std::vector<ChildAction*> children;
  bool may_move = false;            // The primary key is assigned.
  std::optional<RowReader> reader;  // Nothing if they read no column.
};

}  // namespace

class TableWriter::Impl {
 public:
  Impl(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler, Columns assigned);

  void insert(const WriteContext& context, Row row);
  void insert_later(const WriteContext& context, Row row, EntrySink& later);
  void write_entries(const WriteContext& context, std::size_t tree,
                     std::span<const txn::Entry> entries, std::size_t& written);
  bool try_insert(const WriteContext& context, Row row, std::span<const Index* const> arbiters,
                  std::string& conflicting_row_key);
  Outcome update(const WriteContext& context, const txn::Entry& old, Row values, Basis basis,
                 std::string& newest);
  Outcome erase(const WriteContext& context, const txn::Entry& old, Basis basis,
                std::string& newest);
  void finish(const WriteContext& context, int depth);
  void abandon();

 private:
  Violations violations(const WriteContext& context) const {
    return {catalog_, table_, context.printing};
  }
  Duties plan_update();
  Duties plan_erase();

  void check_new_row(const WriteContext& context, Row row);
  bool passes(CompiledCheck& check, Row row, Arena& arena);
  void check_update(const WriteContext& context, const txn::Entry& old, Row values, Basis basis);
  void assign(Row values);

  void write_row(const WriteContext& context, Row row, const txn::Entry& stored);
  SqlError duplicate(const WriteContext& context, std::size_t tree, const txn::Entry& entry);
  void insert_row(const WriteContext& context, Row row, const txn::Entry& entry);
  void insert_entry(const WriteContext& context, IndexEntries& index, Row row,
                    std::string_view row_key);
  void insert_entry(const WriteContext& context, IndexEntries& index, Row row,
                    const txn::Entry& entry);
  void erase_entry(const WriteContext& context, IndexEntries& index, const txn::Entry& entry);
  void finish_insert(const WriteContext& context, Row row, const txn::Entry& stored);
  std::optional<std::string_view> claim(const WriteContext& context, const Index& arbiter, Row row,
                                        const txn::Entry& stored);
  Outcome write_update(const WriteContext& context, const txn::Entry& old,
                       const txn::Entry& changed, Basis basis, std::string& newest);
  void follow_update(const WriteContext& context, std::string_view old_key,
                     std::string_view new_key);

  const Catalog& catalog_;
  const Table& table_;
  ExpressionCompiler& compiler_;
  const std::vector<ColumnPosition> assigned_;
  const Index* primary_key_;
  const bool can_hold_back_ = can_hold_back(table_);
  RowEncoder encoder_;
  std::unique_ptr<ChangeRecorder> recorder_;  // Null unless the table is published.
  std::vector<ColumnPosition> required_;
  std::vector<IndexEntries> indexes_;  // The secondary ones.
  std::vector<CompiledCheck> checks_;
  std::vector<ParentCheck> parents_;
  std::vector<ChildAction> children_;
  bool children_interfere_ = false;
  std::uint64_t changed_rows_ = 0;  // By this statement.
  std::optional<Duties> update_;
  std::optional<Duties> erase_;

  std::vector<Value> before_;
  std::vector<Value> after_;
  std::string old_entry_;
  std::string new_entry_;
  std::string found_;
};

TableWriter::Impl::Impl(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler,
                        Columns assigned)
    : catalog_(catalog),
      table_(table),
      compiler_(compiler),
      assigned_(assigned.begin(), assigned.end()),
      primary_key_(table.primary_key()),
      encoder_(table),
      recorder_(table.listings.empty() ? nullptr
                                       : std::make_unique<ChangeRecorder>(catalog, table)),
      before_(table.columns.size()),
      after_(table.columns.size()) {
  for (std::size_t position = 0; position < table.columns.size(); ++position) {
    if (table.columns[position].not_null) {
      required_.push_back(position);
    }
  }
  for (const Index& index : table.indexes) {
    if (!index.is_primary()) {
      indexes_.emplace_back(table, index, compiler);
    }
  }
  for (const Check& check : table.checks) {
    checks_.push_back({&check, nullptr});
  }
  std::ranges::sort(checks_, {}, [](const CompiledCheck& each) { return each.check->name; });
  for (const ForeignKey& key : table.foreign_keys) {
    parents_.emplace_back(catalog, table, key);
  }
  for (const Oid oid : table.referenced_by) {
    const Table& child = catalog.table(oid);
    for (const ForeignKey& key : child.foreign_keys) {
      if (key.parent == table.oid) {
        const ChildAction& added = children_.emplace_back(catalog, child, key, compiler);
        children_interfere_ |= std::ranges::any_of(
            children_, [&](const ChildAction& other) { return added.interferes_with(other); });
      }
    }
  }
}

Duties TableWriter::Impl::plan_update() {
  Duties duties;
  std::vector<ColumnPosition> read;
  bool any = false;
  const auto touched = [&](Columns columns, bool regardless = false) {
    if (!regardless && !overlap(columns, assigned_)) {
      return false;
    }
    merge_columns(read, columns);
    any = true;
    return true;
  };
  duties.may_move = primary_key_ != nullptr && touched(primary_key_->uses);
  for (IndexEntries& index : indexes_) {
    if (touched(index.index().uses, duties.may_move)) {
      duties.indexes.push_back(&index);
    }
  }
  for (CompiledCheck& check : checks_) {
    if (touched(check.check->uses, !check.check->validated)) {
      duties.checks.push_back(&check);
    }
  }
  for (ParentCheck& parent : parents_) {
    if (touched(parent.key().columns)) {
      duties.parents.push_back(&parent);
    }
  }
  for (ChildAction& child : children_) {
    if (touched(child.key().parent_columns)) {
      duties.children.push_back(&child);
    }
  }
  if (any) {
    duties.reader.emplace(table_, read);
  }
  return duties;
}

Duties TableWriter::Impl::plan_erase() {
  Duties duties;
  std::vector<ColumnPosition> read;
  for (const IndexEntries& index : indexes_) {
    merge_columns(read, index.index().uses);
  }
  for (const ChildAction& child : children_) {
    merge_columns(read, child.key().parent_columns);
  }
  if (!read.empty()) {
    duties.reader.emplace(table_, read);
  }
  return duties;
}

bool TableWriter::Impl::passes(CompiledCheck& check, Row row, Arena& arena) {
  if (!check.expression) {
    check.expression = compiler_.compile(table_, check.check->sql, types::TypeId::kBool);
  }
  const Value result = check.expression->evaluate(row, arena);
  return result.is_null() || result.as_bool();
}

void TableWriter::Impl::check_new_row(const WriteContext& context, Row row) {
  for (const ColumnPosition column : required_) {
    if (row[column].is_null()) [[unlikely]] {
      throw violations(context).null_in(column, row);
    }
  }
  for (CompiledCheck& check : checks_) {
    if (!passes(check, row, context.arena)) {
      throw violations(context).failed_check(*check.check, row);
    }
  }
}

void TableWriter::Impl::assign(Row values) {
  after_ = before_;
  for (std::size_t i = 0; i < assigned_.size(); ++i) {
    after_[assigned_[i]] = values[i];
  }
}

void TableWriter::Impl::check_update(const WriteContext& context, const txn::Entry& old, Row values,
                                     Basis basis) {
  // An error shows the whole row, which an update does not otherwise decode.
  const auto whole_row = [&]() -> Row {
    RowReader(table_, table_.live_columns())
        .read_row(old, source_for(context, basis), context.arena, before_);
    assign(values);
    return after_;
  };
  for (std::size_t i = 0; i < assigned_.size(); ++i) {
    if (values[i].is_null() && table_.columns[assigned_[i]].not_null) [[unlikely]] {
      throw violations(context).null_in(assigned_[i], whole_row());
    }
  }
  for (CompiledCheck* check : update_->checks) {
    if (!passes(*check, after_, context.arena)) {
      throw violations(context).failed_check(*check->check, whole_row());
    }
  }
}

void TableWriter::Impl::insert_row(const WriteContext& context, Row row, const txn::Entry& entry) {
  if (context.transaction().insert(context.view, table_.tree, entry.key, entry.value)) [[likely]] {
    return;
  }
  CHECK(primary_key_ != nullptr, "table {} was given a row number twice", table_.oid);
  IndexEntries primary(table_, *primary_key_, compiler_);
  throw violations(context).duplicate(*primary_key_, primary.parts_of(row, context.arena));
}

void TableWriter::Impl::insert_entry(const WriteContext& context, IndexEntries& index, Row row,
                                     std::string_view row_key) {
  if (const auto entry = index.entry_of(row, row_key, context.arena, new_entry_)) {
    insert_entry(context, index, row, *entry);
  }
}

void TableWriter::Impl::insert_entry(const WriteContext& context, IndexEntries& index, Row row,
                                     const txn::Entry& entry) {
  const Index& shape = index.index();
  txn::Transaction& transaction = context.transaction();
  if (shape.readable ? transaction.insert(context.view, shape.tree, entry.key, entry.value)
                     : UnfinishedIndex(transaction, table_, index).put(entry)) [[likely]] {
    return;
  }
  if (!shape.unique) {
    throw stale_entry(shape);
  }
  throw violations(context).duplicate(shape, index.parts_of(row, context.arena));
}

void TableWriter::Impl::erase_entry(const WriteContext& context, IndexEntries& index,
                                    const txn::Entry& entry) {
  txn::Transaction& transaction = context.transaction();
  const Index& shape = index.index();
  if (!shape.readable) {
    UnfinishedIndex(transaction, table_, index).remove(entry);
  } else if (transaction.erase(context.view, shape.tree, entry.key, Basis::kNewest, found_) !=
             Outcome::kDone) [[unlikely]] {
    throw SqlError(sqlstate::kIndexCorrupted, "index \"{}\" lacks the entry of a row", shape.name);
  }
}

void TableWriter::Impl::finish_insert(const WriteContext& context, Row row,
                                      const txn::Entry& stored) {
  if (recorder_) {
    recorder_->insert(context, stored, encoder_.added());
  }
  encoder_.write_large_values(context);
  for (ParentCheck& parent : parents_) {
    parent.check(context, row);
  }
}

void TableWriter::Impl::insert(const WriteContext& context, Row row) {
  check_new_row(context, row);
  const txn::Entry stored{encoder_.key(context, row), encoder_.encode(context, row)};
  write_row(context, row, stored);
}

void TableWriter::Impl::write_row(const WriteContext& context, Row row, const txn::Entry& stored) {
  insert_row(context, row, stored);
  for (IndexEntries& index : indexes_) {
    insert_entry(context, index, row, stored.key);
  }
  finish_insert(context, row, stored);
}

void TableWriter::Impl::insert_later(const WriteContext& context, Row row, EntrySink& later) {
  check_new_row(context, row);
  const txn::Entry stored{encoder_.key(context, row), encoder_.encode(context, row)};
  if (!can_hold_back_ || !encoder_.added().empty()) [[unlikely]] {
    return write_row(context, row, stored);
  }
  later.add(0, stored);
  for (std::size_t i = 0; i < indexes_.size(); ++i) {
    if (const auto entry = indexes_[i].entry_of(row, stored.key, context.arena, new_entry_)) {
      later.add(i + 1, *entry);
    }
  }
  for (ParentCheck& parent : parents_) {
    parent.check(context, row);
  }
}

void TableWriter::Impl::write_entries(const WriteContext& context, std::size_t tree,
                                      std::span<const txn::Entry> entries, std::size_t& written) {
  const TreeId id = tree == 0 ? table_.tree : indexes_[tree - 1].index().tree;
  while (!entries.empty()) {
    const std::size_t count = context.transaction().insert_run(context.view, id, entries);
    if (count == 0) {
      throw duplicate(context, tree, entries.front());
    }
    for (std::size_t i = 0; tree == 0 && recorder_ && i < count; ++i) {
      recorder_->insert(context, entries[i], {});
    }
    entries = entries.subspan(count);
    written += count;
  }
}

SqlError TableWriter::Impl::duplicate(const WriteContext& context, std::size_t tree,
                                      const txn::Entry& entry) {
  CHECK(tree != 0 || primary_key_ != nullptr, "table {} was given a row number twice", table_.oid);
  const Index& index = tree == 0 ? *primary_key_ : indexes_[tree - 1].index();
  if (!index.unique) {
    return stale_entry(index);
  }
  txn::Entry stored = entry;
  if (tree != 0) {
    context.transaction().newest_view().read(table_.tree, entry.value, found_);
    stored = {entry.value, found_};
  }
  RowReader(table_, index.uses).read_row(stored, context.transaction(), context.arena, after_);
  IndexEntries entries(table_, index, compiler_);
  return violations(context).duplicate(index, entries.parts_of(after_, context.arena));
}

// Inserts the row's entry in a unique index, or gives the key of the row that has it already.
std::optional<std::string_view> TableWriter::Impl::claim(const WriteContext& context,
                                                         const Index& arbiter, Row row,
                                                         const txn::Entry& stored) {
  std::optional<txn::Entry> entry = stored;
  if (!arbiter.is_primary()) {
    const auto index = std::ranges::find(indexes_, arbiter.oid,
                                         [](const IndexEntries& each) { return each.index().oid; });
    entry = index->entry_of(row, stored.key, context.arena, new_entry_);
  }
  txn::Transaction& transaction = context.transaction();
  while (entry && !transaction.insert(context.view, arbiter.tree, entry->key, entry->value)) {
    if (arbiter.is_primary()) {
      return stored.key;
    }
    if (transaction.newest_view().read(arbiter.tree, entry->key, found_)) {
      return found_;
    }
    runtime::yield_point();
  }
  return std::nullopt;
}

bool TableWriter::Impl::try_insert(const WriteContext& context, Row row,
                                   std::span<const Index* const> arbiters,
                                   std::string& conflicting_row_key) {
  check_new_row(context, row);
  const txn::Entry stored{encoder_.key(context, row), encoder_.encode(context, row)};
  const txn::Savepoint start = context.transaction().savepoint();
  for (const Index* arbiter : arbiters) {
    if (const auto holder = claim(context, *arbiter, row, stored)) {
      conflicting_row_key = *holder;
      if (arbiter != arbiters.front()) {
        context.transaction().rollback_to(start);
      }
      return false;
    }
  }
  const auto claimed = [&](const Index* index) {
    return std::ranges::find(arbiters, index) != arbiters.end();
  };
  if (!claimed(primary_key_)) {
    insert_row(context, row, stored);
  }
  for (IndexEntries& index : indexes_) {
    if (!claimed(&index.index())) {
      insert_entry(context, index, row, stored.key);
    }
  }
  finish_insert(context, row, stored);
  return true;
}

Outcome TableWriter::Impl::update(const WriteContext& context, const txn::Entry& old, Row values,
                                  Basis basis, std::string& newest) {
  if (!update_) [[unlikely]] {
    update_.emplace(plan_update());
  }
  if (update_->reader) {
    update_->reader->read_row(old, source_for(context, basis), context.arena, before_);
    assign(values);
  }
  check_update(context, old, values, basis);
  const txn::Entry changed{update_->may_move ? encoder_.key(context, after_) : old.key,
                           encoder_.encode_changed(context, old, assigned_, values)};
  const Outcome outcome = write_update(context, old, changed, basis, newest);
  if (outcome == Outcome::kDone) {
    if (recorder_) {
      recorder_->update(context, old, source_for(context, basis), changed, encoder_.added());
    }
    encoder_.write_large_values(context);
    follow_update(context, old.key, changed.key);
  }
  return outcome;
}

Outcome TableWriter::Impl::write_update(const WriteContext& context, const txn::Entry& old,
                                        const txn::Entry& changed, Basis basis,
                                        std::string& newest) {
  txn::Transaction& transaction = context.transaction();
  if (update_->may_move && changed.key != old.key) {
    const Outcome outcome =
        transaction.erase(context.view, table_.tree, old.key, basis, newest, changed.key);
    if (outcome == Outcome::kDone) {
      insert_row(context, after_, changed);
    }
    return outcome;
  }
  // Changing a referenced key has to wait for the transactions that rely on it.
  if (std::ranges::any_of(update_->children, [&](const ChildAction* child) {
        return child->takes_key(before_, after_);
      })) {
    const Outcome outcome =
        transaction.lock(context.view, table_.tree, old.key, txn::LockMode::kUpdate,
                         txn::WaitPolicy::kWait, basis, newest);
    if (outcome != Outcome::kDone) {
      return outcome;
    }
  }
  return transaction.update(context.view, table_.tree, old.key, changed.value, basis, newest);
}

void TableWriter::Impl::follow_update(const WriteContext& context, std::string_view old_key,
                                      std::string_view new_key) {
  for (IndexEntries* index : update_->indexes) {
    const auto was = index->entry_of(before_, old_key, context.arena, old_entry_);
    const auto now = index->entry_of(after_, new_key, context.arena, new_entry_);
    if (was && now && old_entry_ == new_entry_) {
      continue;
    }
    if (was) {
      erase_entry(context, *index, *was);
    }
    if (now) {
      insert_entry(context, *index, after_, *now);
    }
  }
  for (ParentCheck* parent : update_->parents) {
    if (differ(parent->key().columns, before_, after_)) {
      parent->check(context, after_);
    }
  }
  ++changed_rows_;
  for (ChildAction* child : update_->children) {
    if (child->takes_key(before_, after_)) {
      child->note(changed_rows_, before_, after_);
    }
  }
}

Outcome TableWriter::Impl::erase(const WriteContext& context, const txn::Entry& old, Basis basis,
                                 std::string& newest) {
  if (!erase_) [[unlikely]] {
    erase_.emplace(plan_erase());
  }
  if (erase_->reader) {
    erase_->reader->read_row(old, source_for(context, basis), context.arena, before_);
  }
  const Outcome outcome =
      context.transaction().erase(context.view, table_.tree, old.key, basis, newest);
  if (outcome != Outcome::kDone) {
    return outcome;
  }
  if (recorder_) {
    recorder_->erase(context, old, source_for(context, basis));
  }
  encoder_.discard(old.value);
  encoder_.write_large_values(context);
  for (IndexEntries& index : indexes_) {
    if (const auto entry = index.entry_of(before_, old.key, context.arena, old_entry_)) {
      erase_entry(context, index, *entry);
    }
  }
  ++changed_rows_;
  for (ChildAction& child : children_) {
    child.note(changed_rows_, before_, {});
  }
  return outcome;
}

void TableWriter::Impl::finish(const WriteContext& context, int depth) {
  // Each key takes all the rows at once, unless the outcome could tell that from PostgreSQL's
  // order.
  const std::uint64_t rows = std::exchange(changed_rows_, 0);
  for (std::uint64_t row = 1; children_interfere_ && row <= rows; ++row) {
    for (ChildAction& child : children_) {
      child.act_through(context, row);
    }
  }
  for (ChildAction& child : children_) {
    child.finish(context, depth);
  }
  for (ParentCheck& parent : parents_) {
    parent.finish(context);
  }
}

void TableWriter::Impl::abandon() {
  changed_rows_ = 0;
  std::ranges::for_each(children_, &ChildAction::abandon);
  std::ranges::for_each(parents_, &ParentCheck::abandon);
}

TableWriter::TableWriter(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler,
                         Columns assigned)
    : impl_(std::make_unique<Impl>(catalog, table, compiler, assigned)) {}
TableWriter::TableWriter(TableWriter&&) noexcept = default;
TableWriter::~TableWriter() = default;

void TableWriter::insert(const WriteContext& context, Row row) { impl_->insert(context, row); }

void TableWriter::insert_later(const WriteContext& context, Row row, EntrySink& later) {
  impl_->insert_later(context, row, later);
}

void TableWriter::write_entries(const WriteContext& context, std::size_t tree,
                                std::span<const txn::Entry> entries, std::size_t& written) {
  impl_->write_entries(context, tree, entries, written);
}

bool TableWriter::try_insert(const WriteContext& context, Row row,
                             std::span<const Index* const> arbiters,
                             std::string& conflicting_row_key) {
  return impl_->try_insert(context, row, arbiters, conflicting_row_key);
}

Outcome TableWriter::update(const WriteContext& context, const txn::Entry& old, Row values,
                            Basis basis, std::string& newest) {
  return impl_->update(context, old, values, basis, newest);
}

Outcome TableWriter::erase(const WriteContext& context, const txn::Entry& old, Basis basis,
                           std::string& newest) {
  return impl_->erase(context, old, basis, newest);
}

void TableWriter::finish(const WriteContext& context, int depth) { impl_->finish(context, depth); }

void TableWriter::abandon() { impl_->abandon(); }

}  // namespace baton::catalog
