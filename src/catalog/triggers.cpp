#include "catalog/triggers.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "catalog/action_owners.h"
#include "catalog/generated_columns.h"
#include "catalog/partitions.h"

namespace baton::catalog {
namespace {

// A row's triggers fire in the order of their names, and PostgreSQL's foreign keys have this one.
constexpr std::string_view kNameOfKeyTriggers = "RI_ConstraintTrigger_";

bool watches(const Table& table, const Trigger& trigger, ChangeKind kind, Columns assigned) {
  return trigger.is_enabled() && (trigger.events & kind) != 0 &&
         (kind != kUpdateChange || trigger.columns.empty() ||
          overlap(trigger.columns, with_generated(table, assigned)));
}

Session::AsOwner as_role_for(const Trigger& trigger, const WriteContext& context) {
  return {context.session, context.action != nullptr ? context.action->for_trigger(trigger)
                                                     : context.session.acting_for()};
}

}  // namespace

void refuse_later_change(const txn::View& view, const Table& table, std::string_view key) {
  if (view.of(table.tree).has_later_change(key)) {
    throw SqlError(SqlState{"27000"},
                   "tuple to be updated or deleted was already modified by an operation triggered "
                   "by the current command")
        .with_hint(
            "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to "
            "other rows.");
  }
}

bool has_trigger_before_update(const Table& table) {
  return std::ranges::any_of(table.triggers, [](const Trigger& trigger) {
    return trigger.is_enabled() && trigger.before && trigger.for_each_row &&
           (trigger.events & kUpdateChange) != 0;
  });
}

std::vector<ColumnPosition> changeable_columns(const Table& table, Columns assigned) {
  return has_trigger_before_update(table) && !assigned.empty() ? table.live_columns()
                                                               : with_generated(table, assigned);
}

void begin_statement_triggers(TriggerHost& host, const Table& table, ChangeKind kind,
                              Columns assigned, const types::Context& context) {
  for (const Trigger& trigger : table.triggers) {
    Arena arena;
    if (!trigger.for_each_row && watches(table, trigger, kind, assigned) &&
        (trigger.when_sql.empty() ||
         host.compile_condition(table, trigger, context)->evaluate({}, arena).is_true())) {
      host.note_statement(trigger, {table, kind});
    }
  }
}

RowTriggers::RowTriggers(const Table& table, const Table& target, Columns assigned)
    : table_(table),
      target_(target),
      own_columns_(positions_in(table, target, target_columns_)),
      width_(table.columns.size()),
      assigned_(assigned.begin(), assigned.end()),
      reader_(table, table.live_columns()),
      rows_(2 * width_) {
  count_as_assigned(assigned);
  for (const Trigger& trigger : target.triggers) {
    if (trigger.is_enabled() && (!trigger.old_table.empty() || !trigger.new_table.empty())) {
      in_transition_tables_ |= trigger.events;
      after_ |= trigger.events;
    }
  }
  for (const Trigger& trigger : table.triggers) {
    const ChangeKinds events = trigger.is_enabled() ? trigger.events : 0;
    if (trigger.for_each_row) {
      candidates_.push_back({&trigger, nullptr});
      (trigger.before ? before_ : after_) |= events;
    }
  }
}

void RowTriggers::begin(const WriteContext& context, ChangeKind kind) {
  const Session::AsOwner as_owner(context.session, context.action != nullptr
                                                       ? context.action->for_code_of(target_)
                                                       : context.session.acting_for());
  begin_statement_triggers(context.session.triggers(), target_, kind,
                           positions_in(target_, table_, named_), context.printing);
}

void RowTriggers::start_insert(std::span<const types::Value> row) {
  inserted_.reset();
  repeat_insert(row);
}

void RowTriggers::repeat_insert(std::span<const types::Value> row) {
  kind_ = kInsertChange;
  std::ranges::copy(row, new_row().begin());
}

void RowTriggers::start_update(const txn::Entry& old, LargeValueSource source,
                               std::span<const types::Value> values) {
  start_erase(old, source);
  kind_ = kUpdateChange;
  std::ranges::copy(old_row(), new_row().begin());
  for (std::size_t i = 0; i < assigned_.size(); ++i) {
    new_row()[assigned_[i]] = values[i];
  }
}

void RowTriggers::start_erase(const txn::Entry& old, LargeValueSource source) {
  kind_ = kDeleteChange;
  changed_.reset();
  reader_.read_row(old, source, changed_, std::span(rows_).first(width_));
}

TriggerEvent RowTriggers::event() {
  using Row = std::span<const types::Value>;
  return {table_, kind_, kind_ == kInsertChange ? Row() : old_row(),
          has_new_row() ? Row(new_row()) : Row()};
}

bool RowTriggers::applies(Candidate& candidate, bool before, const WriteContext& context) {
  const Trigger& trigger = *candidate.trigger;
  if (trigger.before != before || !watches(table_, trigger, kind_, named_)) {
    return false;
  }
  if (!candidate.condition && !trigger.when_sql.empty()) {
    candidate.condition =
        context.session.triggers().compile_condition(table_, trigger, context.printing);
  }
  return !candidate.condition || candidate.condition->evaluate(rows_, context.arena).is_true();
}

bool RowTriggers::fire_before(const WriteContext& context) {
  // In NEW, a generated column is unchanged for a condition, and NULL for a function.
  const auto set_generated = [&](bool as_before) {
    for (std::size_t position = 0; position < width_ && runs_before(kind_); ++position) {
      if (table_.columns[position].is_generated() && !context.keeps_generated) {
        new_row()[position] = as_before ? rows_[position] : types::Value::null();
      }
    }
  };
  return std::ranges::all_of(candidates_, [&](Candidate& candidate) {
    const Session::AsOwner as_owner = as_role_for(*candidate.trigger, context);
    set_generated(kind_ == kUpdateChange);
    const bool fires = applies(candidate, true, context);
    set_generated(false);
    return !fires ||
           context.session.triggers().run_before(*candidate.trigger, event(), new_row(),
                                                 kind_ == kInsertChange ? inserted_ : changed_);
  });
}

void RowTriggers::add_to_transition_tables(const WriteContext& context, ChangeKind kind) {
  const auto in_target = [&](std::span<const types::Value> own) {
    absl::InlinedVector<types::Value, 16> row(own.empty() ? 0 : target_.columns.size());
    for (std::size_t i = 0; i < own_columns_.size() && !own.empty(); ++i) {
      row[target_columns_[i]] = own[own_columns_[i]];
    }
    return row;
  };
  context.session.triggers().add_to_transition_tables(
      {target_, kind, in_target(event().old_row), in_target(event().new_row)});
}

void RowTriggers::fire_after(const WriteContext& context, std::uint64_t turn) {
  if (const ChangeKind kind = context.moves_row ? kUpdateChange : kind_;
      (in_transition_tables_ & kind) != 0) {
    add_to_transition_tables(context, kind);
  }
  for (Candidate& candidate : candidates_) {
    const Session::AsOwner as_owner = as_role_for(*candidate.trigger, context);
    if (applies(candidate, false, context)) {
      const bool follows_keys = candidate.trigger->name > kNameOfKeyTriggers;
      context.session.triggers().queue_after(*candidate.trigger, event(),
                                             follows_keys ? turn + 1 : turn);
    }
  }
}

}  // namespace baton::catalog
