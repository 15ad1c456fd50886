// How a TableWriter updates and deletes rows.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "catalog/assigned_values.h"
#include "catalog/deferrable_key.h"
#include "catalog/misfit_index.h"
#include "catalog/postponed.h"
#include "catalog/table_writer_impl.h"
#include "catalog/unfinished_index.h"
#include "runtime/task.h"
#include "txn/store.h"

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

}  // namespace

TableWriter::Impl::Duties TableWriter::Impl::plan_update() {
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
  for (const Index* key : postponed_keys_) {
    if (overlap(key->uses, assigned_)) {
      require_upgraded(table_, *key);
    }
  }
  duties.may_move = primary_key_ != nullptr && touched(primary_key_->uses);
  duties.checks_bounds = bounds_ && touched(bounds_->columns());
  for (IndexEntries& index : indexes_) {
    if (touched(index.index().uses, duties.may_move)) {
      duties.indexes.push_back(&index);
    }
  }
  for (const ColumnPosition column : key_columns(table_)) {
    if (contains(assigned_, column)) {
      duties.keys.push_back(column);
    }
  }
  for (CompiledCheck& check : checks_) {
    if (touched(check.check->uses, !check.check->validated || !check.check->immutable)) {
      duties.checks.push_back(&check);
    }
  }
  for (ParentCheck& parent : parents_) {
    if (touched(parent.key().columns, duties.may_move && parent.follows_rows())) {
      duties.parents.push_back(&parent);
    }
  }
  for (ChildAction& child : children_) {
    if (touched(child.referenced())) {
      duties.children.push_back(&child);
    }
  }
  for (const ColumnPosition column : assigned_) {
    if (table_.columns[column].is_generated()) {
      touched(table_.columns[column].generated_uses, true);
    }
  }
  if (any) {
    duties.reader.emplace(table_, read);
  }
  return duties;
}

TableWriter::Impl::Duties TableWriter::Impl::plan_erase() {
  Duties duties;
  std::vector<ColumnPosition> read;
  for (const IndexEntries& index : indexes_) {
    merge_columns(read, index.index().uses);
  }
  for (const ChildAction& child : children_) {
    merge_columns(read, child.referenced());
  }
  if (!read.empty()) {
    duties.reader.emplace(table_, read);
  }
  return duties;
}

void TableWriter::Impl::assign(Row values) {
  after_ = before_;
  for (std::size_t i = 0; i < assigned_.size(); ++i) {
    after_[assigned_[i]] = values[i];
  }
}

// The caller gives only the first of the assigned columns, if others are computed from those.
Row TableWriter::Impl::add_generated_values(const WriteContext& context, Row values) {
  completed_.assign(values.begin(), values.end());
  completed_.resize(assigned_.size());
  assign(completed_);
  generated_.compute(assigned_, after_, context.arena);
  std::ranges::transform(assigned_, completed_.begin(),
                         [&](ColumnPosition column) { return after_[column]; });
  return completed_;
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
  if (context.admission != nullptr) [[unlikely]] {
    context.admission->admit(table_, whole_row(), context.arena);
  }
  if (update_->checks_bounds && !bounds_->passes(after_, context.arena)) {
    throw out_of_bounds(context, whole_row());
  }
  for (std::size_t i = 0; i < assigned_.size(); ++i) {
    if (values[i].is_null() && table_.refuses_null(assigned_[i])) [[unlikely]] {
      throw violations(context).null_in(assigned_[i], whole_row());
    }
    if (newer_rules_.apply(context)) [[unlikely]] {
      newer_rules_.require_kept(context, assigned_[i], values[i]);
    }
  }
  for (CompiledCheck* check : update_->checks) {
    if (!passes(*check, after_, context.arena)) {
      throw violations(context).failed_check(*check->check, whole_row());
    }
  }
}

std::optional<txn::Entry> TableWriter::Impl::old_entry_of(const WriteContext& context,
                                                          IndexEntries& index,
                                                          std::string_view row_key) {
  if (index.index().fault == IndexFault::kMisfits) [[unlikely]] {
    bool unused = false;
    return MisfitIndex::entry_of(index, before_, row_key, context.arena, old_entry_, unused);
  }
  return index.entry_of(before_, row_key, context.arena, old_entry_);
}

void TableWriter::Impl::erase_entry(const WriteContext& context, IndexEntries& index,
                                    const txn::Entry& entry) {
  txn::Transaction& transaction = context.transaction();
  const Index& shape = index.index();
  if (shape.is_deferrable() && DeferrableKey(context, table_, shape).erase_aside(entry)) {
    return;
  }
  if (shape.fault == IndexFault::kMisfits) {
    MisfitIndex(transaction, shape.tree).remove(entry);
  } else if (!shape.readable) {
    UnfinishedIndex(transaction, table_, index).remove(entry);
  } else if (transaction.erase(context.view, shape.tree, entry.key, Basis::kNewest, found_) !=
             Outcome::kDone) [[unlikely]] {
    throw SqlError(sqlstate::kIndexCorrupted, "index \"{}\" lacks the entry of a row", shape.name);
  }
}

Row TableWriter::Impl::prepare_update(const WriteContext& context, const txn::Entry& old,
                                      Row values, Basis basis, std::string_view earlier) {
  if (!update_) [[unlikely]] {
    update_.emplace(plan_update());
  }
  if (update_->reader) {
    update_->reader->read_row(old, source_for(context, basis), context.arena, before_);
    for_each_assigned(earlier,
                      [&](ColumnPosition column, Value value) { before_[column] = value; });
  }
  if (!generated_.empty()) {
    values = add_generated_values(context, values);
  } else if (update_->reader) {
    assign(values);
  }
  check_update(context, old, values, basis);
  return values;
}

std::optional<std::string> TableWriter::Impl::rehearse_update(const WriteContext& context,
                                                              const txn::Entry& old,
                                                              std::string_view earlier,
                                                              Row values) {
  if (!update_) {
    update_.emplace(plan_update());
  }
  const auto can_clash = [](const IndexEntries* entries) {
    const Index& index = entries->index();
    return index.is_declared_unique() || index.is_exclusion();
  };
  const auto may_vary = [](const CompiledCheck* check) { return !check->check->immutable; };
  if (update_->may_move || !update_->parents.empty() || !update_->children.empty() ||
      std::ranges::any_of(update_->indexes, can_clash) ||
      std::ranges::any_of(update_->checks, may_vary)) {
    return std::nullopt;
  }
  values = prepare_update(context, old, values, Basis::kView, earlier);
  for (IndexEntries* index : update_->indexes) {
    index->for_each_entry(after_, old.key, context.arena, new_entry_, [](const txn::Entry&) {});
  }
  std::string packed(earlier);
  for (std::size_t i = 0; i < assigned_.size(); ++i) {
    add_assigned(assigned_[i], values[i], packed);
  }
  return packed;
}

Outcome TableWriter::Impl::update_row(const WriteContext& context, const txn::Entry& old,
                                      Row values, Basis basis, std::string& newest) {
  if (basis == Basis::kNewest && is_overtaken(context.view, old.key)) {
    return Outcome::kSelfModified;
  }
  values = prepare_update(context, old, values, basis);
  const std::string_view key = update_->may_move ? rows_.encoder().key(context, after_) : old.key;
  const LargeValueSource source = source_for(context, basis);
  const txn::Entry changed =
      has_triggered_row_
          ? encode_differences(context, old, source, key, values)
          : rows_.encoder().encode_changed(context, old, source, key, assigned_, values);
  const bool moves_own_row = update_->may_move && changed.key != old.key &&
                             std::ranges::any_of(update_->parents, &ParentCheck::follows_rows) &&
                             context.view.of(table_.tree).has_written(old.key);
  require_no_later_change(context.view, old.key);
  const Outcome outcome = write_update(context, old, changed, basis, newest);
  if (outcome == Outcome::kDone) {
    follow_update(context, old.key, changed.key, moves_own_row);
  }
  return outcome;
}

Outcome TableWriter::Impl::write_update(const WriteContext& context, const txn::Entry& old,
                                        const txn::Entry& changed, Basis basis,
                                        std::string& newest) {
  if (update_->may_move && changed.key != old.key) {
    const std::optional<Outcome> outcome = rows_.move(context, old, changed, basis, newest);
    if (!outcome) {
      throw duplicate_row(context, after_);
    }
    return *outcome;
  }
  // Changing a key has to wait for the transactions that rely on it.
  return rows_.update(context, old, changed, basis, newest,
                      differ(update_->keys, before_, after_) ? txn::LockMode::kUpdate
                                                             : txn::LockMode::kNoKeyUpdate);
}

// Writes only the difference, unless the row has moved.
void TableWriter::Impl::change_tokens(const WriteContext& context, IndexEntries& index,
                                      std::string_view old_key, std::string_view new_key) {
  const bool moves = old_key != new_key;
  if (!moves && !differ(index.index().uses, before_, after_)) {
    return;
  }
  const types::Tokens was = index.tokens_of(before_, context.arena);
  const types::Tokens now = index.tokens_of(after_, context.arena);
  for (const std::uint64_t token : was) {
    if (moves || !std::ranges::binary_search(now, token)) {
      erase_entry(context, index, index.entry_of(token, old_key, old_entry_));
    }
  }
  for (const std::uint64_t token : now) {
    if (moves || !std::ranges::binary_search(was, token)) {
      insert_entry(context, index, after_, index.entry_of(token, new_key, new_entry_));
    }
  }
}

void TableWriter::Impl::follow_update(const WriteContext& context, std::string_view old_key,
                                      std::string_view new_key, bool moves_own_row) {
  turn_ = context.session.deferred().new_turn();
  for (IndexEntries* index : update_->indexes) {
    if (index->index().is_inverted()) {
      change_tokens(context, *index, old_key, new_key);
      continue;
    }
    const auto was = old_entry_of(context, *index, old_key);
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
    if (was && now && was->key == now->key && old_key == new_key) {
      context.transaction().note_same_entry(index->index().tree, now->key);
    }
  }
  for (ParentCheck* parent : update_->parents) {
    if (differ(parent->key().columns, before_, after_) ||
        (moves_own_row && parent->follows_rows())) {
      parent->check(context, turn_, after_, new_key);
    }
  }
  for (ChildAction* child : update_->children) {
    if (child->takes_key(before_, after_)) {
      child->note(context, turn_, before_, after_);
    }
  }
}

Outcome TableWriter::Impl::erase_row(const WriteContext& context, const txn::Entry& old,
                                     Basis basis, std::string& newest, EntrySink* later,
                                     const Move* move) {
  if (basis == Basis::kNewest && is_overtaken(context.view, old.key)) {
    return Outcome::kSelfModified;
  }
  if (!erase_) [[unlikely]] {
    erase_.emplace(plan_erase());
  }
  generated_.compute({}, before_, context.arena);
  if (erase_->reader) {
    erase_->reader->read_row(old, source_for(context, basis), context.arena, before_);
  }
  require_no_later_change(context.view, old.key);
  const Outcome outcome =
      rows_.erase(context, old, basis, newest,
                  move != nullptr ? std::optional(kMovedToOtherPartition) : std::nullopt);
  if (outcome != Outcome::kDone) {
    return outcome;
  }
  const bool holds_back = later != nullptr && may_hold_back();
  for (std::size_t i = 0; i < indexes_.size(); ++i) {
    context.session.erasing_from = &indexes_[i].index();
    const absl::Cleanup end = [&] { context.session.erasing_from = nullptr; };
    const auto erase = [&](const txn::Entry& entry) {
      holds_back ? later->add(i + 1, entry) : erase_entry(context, indexes_[i], entry);
    };
    if (indexes_[i].index().is_inverted()) {
      indexes_[i].for_each_entry(before_, old.key, context.arena, old_entry_, erase);
    } else if (const auto entry = old_entry_of(context, indexes_[i], old.key)) {
      erase(*entry);
    }
  }
  turn_ = context.session.deferred().new_turn();
  for (ChildAction& child : children_) {
    // To a key whose table still has the row, a move is an update.
    if (move == nullptr || std::ranges::count(lineage_of(catalog_, move->destination),
                                              child.key().parent, &Table::oid) == 0) {
      child.note(context, turn_, before_, {});
    } else if (child.takes_key(before_, move->row)) {
      child.note(context, turn_, before_, move->row);
    }
  }
  return outcome;
}

void TableWriter::Impl::erase_entries(const WriteContext& context, std::size_t tree,
                                      std::span<const std::string_view> keys) {
  constexpr std::size_t kKeysBetweenYields = 32;
  IndexEntries& index = indexes_[tree - 1];
  for (std::size_t i = 0, prepared = 0; i < keys.size(); ++i) {
    if (i == prepared) {
      prepared += context.transaction().store().prepare_leaves(index.index().tree, keys.subspan(i));
    }
    if (i % kKeysBetweenYields == 0) {
      runtime::yield_point();
    }
    erase_entry(context, index, {keys[i], {}});
  }
}

}  // namespace baton::catalog
