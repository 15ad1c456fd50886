// How a TableWriter adds rows and their index entries.
#include <algorithm>

#include "base/check.h"
#include "catalog/deferrable_key.h"
#include "catalog/exclusion.h"
#include "catalog/postponed.h"
#include "catalog/table_writer_impl.h"
#include "catalog/unfinished_index.h"
#include "catalog/upserts.h"

namespace baton::catalog {
namespace {

SqlError stale_entry(const Index& index) {
  return {sqlstate::kIndexCorrupted, "index \"{}\" has an entry for a row that is gone",
          index.name};
}

}  // namespace

TableWriter::Impl::Row TableWriter::Impl::prepare_new_row(const WriteContext& context, Row row) {
  for (const Index* key : postponed_keys_) {
    if (!context.as_stored || key->fault != IndexFault::kPostponed) {  // A restore builds it later.
      require_upgraded(table_, *key);
    }
  }
  if (!generated_.empty() && !context.keeps_generated) {
    completed_.assign(row.begin(), row.end());
    generated_.compute(generated_.positions(), completed_, context.arena, context.as_stored);
    row = completed_;
  }
  if (context.admission != nullptr) [[unlikely]] {
    context.admission->admit(table_, row, context.arena);
  }
  if (newer_rules_.apply(context)) [[unlikely]] {
    newer_rules_.require_kept(context, row);
  }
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
  if (bounds_ && !bounds_->passes(row, context.arena)) [[unlikely]] {
    throw out_of_bounds(context, row);
  }
  turn_ = context.session.deferred().new_turn();
  return row;
}

SqlError TableWriter::Impl::duplicate_row(const WriteContext& context, Row row) {
  CHECK(primary_key_ != nullptr, "table {} was given a row number twice", table_.oid);
  IndexEntries primary(table_, *primary_key_, compiler_);
  return violations(context).duplicate(*primary_key_, primary.parts_of(row, context.arena));
}

void TableWriter::Impl::insert_row(const WriteContext& context, Row row, const txn::Entry& entry) {
  if (!rows_.start_insert(context, entry)) [[unlikely]] {
    throw duplicate_row(context, row);
  }
}

void TableWriter::Impl::insert_entry(const WriteContext& context, IndexEntries& index, Row row,
                                     std::string_view row_key) {
  index.for_each_entry(row, row_key, context.arena, new_entry_,
                       [&](const txn::Entry& entry) { insert_entry(context, index, row, entry); });
}

void TableWriter::Impl::insert_entry(const WriteContext& context, IndexEntries& index, Row row,
                                     const txn::Entry& entry) {
  const Index& shape = index.index();
  txn::Transaction& transaction = context.transaction();
  bool is_in = false;
  const auto insert = [&] {
    is_in = shape.has_every_key()
                ? transaction.insert(context.view, shape.tree, entry.key, entry.value)
                : UnfinishedIndex(transaction, table_, index).put(entry);
  };
  if (shape.is_exclusion()) [[unlikely]] {
    Exclusion(transaction, table_, index, violations(context)).admit(entry.key, row, insert);
  } else {
    insert();
  }
  if (is_in || insert_after_holder(context, table_, shape, entry)) [[likely]] {
    return;
  }
  if (shape.is_deferrable()) {
    return DeferrableKey(context, table_, shape)
        .set_aside(entry, turn_, set_aside_[&index - indexes_.data()]);
  }
  if (!shape.unique) {
    throw stale_entry(shape);
  }
  throw violations(context).duplicate(shape, index.parts_of(row, context.arena));
}

void TableWriter::Impl::finish_insert(const WriteContext& context, Row row,
                                      const txn::Entry& stored, bool row_key_is_unused) {
  rows_.finish_insert(context, stored, row_key_is_unused);
  for (ParentCheck& parent : parents_) {
    parent.check(context, turn_, row, stored.key);
  }
  if (triggers_) [[unlikely]] {
    for (const ColumnPosition column : generated_.positions()) {
      triggers_->new_row()[column] = row[column];
    }
    triggers_->fire_after(context, turn_);
  }
}

void TableWriter::Impl::insert(const WriteContext& context, Row row) {
  if (triggers_ && !fire_before_insert(context, row)) [[unlikely]] {
    return;
  }
  row = prepare_new_row(context, row);
  const txn::Entry stored = encode_new(context, row);
  write_row(context, row, stored);
}

void TableWriter::Impl::write_row(const WriteContext& context, Row row, const txn::Entry& stored) {
  insert_row(context, row, stored);
  const bool is_unused = context.transaction().found_key_unused();
  for (IndexEntries& index : indexes_) {
    insert_new_rows_entry(context, index, row, stored.key, is_unused);
  }
  finish_insert(context, row, stored, is_unused);
}

void TableWriter::Impl::insert_new_rows_entry(const WriteContext& context, IndexEntries& index,
                                              Row row, std::string_view row_key,
                                              bool row_key_is_unused) {
  const Index& shape = index.index();
  if (!row_key_is_unused || !shape.readable || shape.unique || shape.is_deferrable() ||
      shape.is_exclusion()) {
    return insert_entry(context, index, row, row_key);
  }
  index.for_each_entry(row, row_key, context.arena, new_entry_, [&](const txn::Entry& entry) {
    if (!context.transaction().insert_unused(context.view, shape.tree, entry)) {
      throw stale_entry(shape);
    }
  });
}

bool TableWriter::Impl::try_append(const WriteContext& context, BatchEncoder& encoder,
                                   std::span<const types::Argument> columns, std::size_t rows) {
  if (!may_hold_back() || !table_.indexes.empty() || !generated_.empty() || !checks_.empty() ||
      !parents_.empty() || bounds_ || rows_.is_published() || context.admission != nullptr ||
      newer_rules_.apply(context)) {
    return false;
  }
  for (const ColumnPosition column : required_) {
    for (std::size_t row = 0; row < rows; ++row) {
      if (columns[column][row].is_null()) {
        return false;
      }
    }
  }
  const std::span<const txn::Entry> entries = encoder.encode(context, columns, rows);
  std::size_t written = 0;
  rows_.insert_all(context, entries, written);
  CHECK(written == entries.size(), "table {} was given a row number twice", table_.oid);
  return !entries.empty();
}

void TableWriter::Impl::insert_later(const WriteContext& context, Row row, EntrySink& later) {
  if (triggers_) [[unlikely]] {
    return insert(context, row);
  }
  row = prepare_new_row(context, row);
  const txn::Entry stored = encode_new(context, row);
  if (!may_hold_back() || rows_.encoder().large_values().has_chunks()) [[unlikely]] {
    return write_row(context, row, stored);
  }
  later.add(0, rows_.encoder().joined());
  for (std::size_t i = 0; i < indexes_.size(); ++i) {
    indexes_[i].for_each_entry(row, stored.key, context.arena, new_entry_,
                               [&](const txn::Entry& entry) { later.add(i + 1, entry); });
  }
  for (ParentCheck& parent : parents_) {
    parent.check(context, turn_, row, stored.key);
  }
}

void TableWriter::Impl::write_entries(const WriteContext& context, std::size_t tree,
                                      std::span<const txn::Entry> entries, std::size_t& written) {
  txn::Store& store = context.transaction().store();
  const std::uint64_t misses = store.page_misses();
  if (std::exchange(misses_seen_, misses) == misses) {
    return write_prepared(context, tree, entries, written);
  }
  std::vector<std::string_view> keys(entries.size());
  std::ranges::transform(entries, keys.begin(), &txn::Entry::key);
  const TreeId id = tree == 0 ? table_.tree : indexes_[tree - 1].index().tree;
  for (std::size_t first = 0; first < entries.size();) {
    const std::size_t count = store.prepare_leaves(id, std::span(keys).subspan(first));
    write_prepared(context, tree, entries.subspan(first, count), written);
    first += count;
  }
}

void TableWriter::Impl::write_prepared(const WriteContext& context, std::size_t tree,
                                       std::span<const txn::Entry> entries, std::size_t& written) {
  if (tree == 0) {
    if (const std::size_t count = rows_.insert_all(context, entries, written);
        count < entries.size()) {
      throw duplicate(context, tree, entries[count]);
    }
    return;
  }
  const Index& index = indexes_[tree - 1].index();
  while (!entries.empty()) {
    std::size_t count = context.transaction().insert_run(context.view, index.tree, entries);
    if (count == 0) {
      if (!insert_after_holder(context, table_, index, entries.front())) {
        throw duplicate(context, tree, entries.front());
      }
      count = 1;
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
    context.transaction().newest_view().of(table_.tree).read(entry.value, found_);
    stored = {entry.value, found_};
  }
  RowReader(table_, index.uses).read_row(stored, context.transaction(), context.arena, after_);
  IndexEntries entries(table_, index, compiler_);
  return violations(context).duplicate(index, entries.parts_of(after_, context.arena));
}

// Inserts the row's entry in a unique index, or gives the key of the row that has it already. A
// key with a distinct NULL conflicts with none, and is left out: its entry is told apart by the
// primary key, so it could only clash over that.
std::optional<std::string_view> TableWriter::Impl::claim(const WriteContext& context,
                                                         const Index& arbiter, Row row,
                                                         const txn::Entry& stored) {
  std::optional<txn::Entry> entry = stored;
  if (!arbiter.is_primary()) {
    const auto index = std::ranges::find(indexes_, arbiter.oid,
                                         [](const IndexEntries& each) { return each.index().oid; });
    entry = index->entry_of(row, stored.key, context.arena, new_entry_);
    entry = index->had_distinct_null() ? std::nullopt : entry;
  }
  txn::Transaction& transaction = context.transaction();
  while (entry && !insert_in_turn(context, table_, arbiter, *entry, assigned_)) {
    if (arbiter.is_primary()) {
      return stored.key;
    }
    if (transaction.newest_view().of(arbiter.tree).read(entry->key, found_)) {
      return found_;
    }
    runtime::yield_point();
  }
  return std::nullopt;
}

bool TableWriter::Impl::try_insert(const WriteContext& context, Row row,
                                   std::span<const Index* const> arbiters,
                                   std::string& conflicting_row_key, bool is_retry) {
  if (triggers_ && is_retry) [[unlikely]] {
    triggers_->repeat_insert(row);
  } else if (triggers_ && !fire_before_insert(context, row)) [[unlikely]] {
    return true;
  }
  row = prepare_new_row(context, row);
  const txn::Entry stored = encode_new(context, row);
  const txn::Savepoint start = context.transaction().savepoint();
  bool is_unused = false;
  for (const Index* arbiter : arbiters) {
    if (arbiter->is_deferrable()) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     "ON CONFLICT does not support deferrable unique constraints as arbiters")
          .with_hint("Name the columns of a key that is not deferrable.");
    }
    if (const auto holder = claim(context, *arbiter, row, stored)) {
      conflicting_row_key = *holder;
      if (arbiter != arbiters.front()) {
        context.transaction().rollback_to(start, txn::Rollback::kInternal);
      }
      return false;
    }
    is_unused |= arbiter == primary_key_ && context.transaction().found_key_unused();
  }
  const auto claimed = [&](const Index* index) {
    return std::ranges::find(arbiters, index) != arbiters.end();
  };
  if (!claimed(primary_key_)) {
    insert_row(context, row, stored);
    is_unused = context.transaction().found_key_unused();
  }
  for (IndexEntries& index : indexes_) {
    if (!claimed(&index.index()) || index.had_distinct_null()) {
      insert_new_rows_entry(context, index, row, stored.key, is_unused);
    }
  }
  finish_insert(context, row, stored, is_unused);
  return true;
}

}  // namespace baton::catalog
