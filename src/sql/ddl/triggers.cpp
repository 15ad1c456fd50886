#include "sql/ddl/triggers.h"

#include <algorithm>
#include <bit>

#include "catalog/column_set.h"
#include "catalog/partitions.h"
#include "sql/bind/routine_names.h"
#include "sql/bind/trigger_condition.h"
#include "sql/ddl/field_users.h"
#include "sql/ddl/inheritance.h"
#include "sql/parse/parse.h"
#include "types/absent.h"

namespace baton::sql::ddl {
namespace {

using catalog::Trigger;

SqlError no_such_trigger(const Table& table, std::string_view name) {
  return {sqlstate::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)", name,
          table.name};
}

SqlError duplicate_trigger(const Table& table, std::string_view name) {
  return {sqlstate::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)", name,
          table.name};
}

SqlError bad_trigger(std::string_view message) {
  return {sqlstate::kInvalidObjectDefinition, "{}", message};
}

Trigger& require_trigger(Table& table, std::string_view name) {
  const auto found = std::ranges::find(table.triggers, name, &Trigger::name);
  if (found == table.triggers.end()) {
    throw no_such_trigger(table, name);
  }
  return *found;
}

Oid trigger_function(Edit& edit, const ast::QualifiedName& name) {
  const CatalogPtr newest = edit.catalog();
  const catalog::SearchPath path = edit.context().facts.search_path();
  const ast::RoutineName wanted{ast::RoutineKind::kFunction, name,
                                std::vector<ast::ParameterType>()};
  const catalog::Routine* routine = find_routine(wanted, *newest, path);
  if (routine == nullptr && types::is_absent_name(wanted.name.name)) {
    throw unsupported(fmt::format("function {}", wanted.name.name));
  }
  if (routine == nullptr) {
    throw no_such_routine(wanted, *newest, path);
  }
  const catalog::Authority& actor = edit.authority(*newest);
  actor.require(*newest->find_schema(routine->schema), catalog::kUsage);
  actor.require_execute(*routine);
  if (routine->result.id != types::TypeId::kTrigger) {
    throw bad_trigger(fmt::format("function {} must return type trigger", routine->name));
  }
  return routine->oid;
}

void check_transition_tables(const Trigger& trigger) {
  if (trigger.old_table.empty() && trigger.new_table.empty()) {
    return;
  }
  if (trigger.before) {
    throw bad_trigger("transition table name can only be specified for an AFTER trigger");
  }
  if (trigger.events == catalog::kTruncateChange || std::popcount(trigger.events) > 1 ||
      !trigger.columns.empty()) {
    throw unsupported("a transition table for TRUNCATE, several events or a list of columns");
  }
  if ((!trigger.old_table.empty() && trigger.events == catalog::kInsertChange) ||
      (!trigger.new_table.empty() && trigger.events == catalog::kDeleteChange)) {
    throw bad_trigger("an INSERT trigger has no OLD TABLE, and a DELETE trigger no NEW TABLE");
  }
  if (trigger.old_table == trigger.new_table) {
    throw bad_trigger("OLD TABLE name and NEW TABLE name cannot be the same");
  }
}

void define_condition(Edit& edit, const Table& table, Trigger& trigger, const ast::Expr& when) {
  const CatalogPtr newest = edit.catalog();
  ConditionDefinition condition = define_trigger_condition(when, table, edit.binding(*newest));
  rely_on_fields(edit, {catalog::StoredText::Kind::kTrigger, &condition.sql}, table, *newest);
  if (!trigger.for_each_row && (condition.reads_old || condition.reads_new)) {
    throw bad_trigger("statement trigger's WHEN condition cannot reference column values");
  }
  if (condition.reads_old && (trigger.events & catalog::kInsertChange) != 0) {
    throw bad_trigger("INSERT trigger's WHEN condition cannot reference OLD values");
  }
  if (condition.reads_new && (trigger.events & catalog::kDeleteChange) != 0) {
    throw bad_trigger("DELETE trigger's WHEN condition cannot reference NEW values");
  }
  if (condition.reads_new_generated && trigger.before && !edit.context().is_of_restore) {
    throw bad_trigger("BEFORE trigger's WHEN condition cannot reference NEW generated columns");
  }
  trigger.when_sql = std::move(condition.sql);
  catalog::merge_columns(trigger.uses, condition.columns);
}

// Otherwise a partition's copy stays on or off whatever becomes of its model.
void reset_copies(Edit& edit, const Table& table, const Trigger& model) {
  for (const Oid oid : catalog::partitions_of(table)) {
    Table partition = edit.lock(oid).value();
    if (const auto copy = std::ranges::find(partition.triggers, model.oid, &Trigger::inherits);
        copy != partition.triggers.end()) {
      copy->state = model.state;
      edit.save(partition);
      reset_copies(edit, partition, *copy);
    }
  }
}

void save_in_order(Edit& edit, Table& table) {
  std::ranges::sort(table.triggers, {}, &Trigger::name);
  edit.save(table);
  pass_down(edit, table.oid);
}

}  // namespace

void require_fit_for_partitions(const Trigger& trigger) {
  if (trigger.for_each_row && (!trigger.old_table.empty() || !trigger.new_table.empty())) {
    throw unsupported("a row trigger with a transition table, on a partition or its table");
  }
}

void create_trigger(Edit& edit, const ast::CreateTrigger& statement) {
  Locked target = *edit.lock(statement.table, false, Demand::kTrigger);
  if (target.table.kind == TableKind::kView && !statement.for_each_row && !statement.on_truncate) {
    throw unsupported("a trigger on a view");
  }
  require_kind(target, ast::ObjectKind::kTable);
  Table& table = target.table;
  Trigger trigger{.name = statement.name,
                  .routine = trigger_function(edit, statement.function),
                  .before = statement.before,
                  .for_each_row = statement.for_each_row,
                  .events = static_cast<catalog::ChangeKinds>(
                      (statement.on_insert ? catalog::kInsertChange : 0) |
                      (statement.on_update ? catalog::kUpdateChange : 0) |
                      (statement.on_delete ? catalog::kDeleteChange : 0) |
                      (statement.on_truncate ? catalog::kTruncateChange : 0)),
                  .arguments = statement.arguments,
                  .old_table = statement.old_table,
                  .new_table = statement.new_table,
                  .constraint_oid = statement.is_constraint ? edit.new_oid() : catalog::kNoOid,
                  .timing = static_cast<catalog::Timing>(statement.timing)};
  if (table.is_materialized()) {
    throw SqlError(sqlstate::kWrongObjectType, "relation \"{}\" cannot have triggers", table.name);
  }
  if (statement.on_truncate && statement.for_each_row) {
    throw unsupported("a TRUNCATE FOR EACH ROW trigger");
  }
  if (table.partitioning || table.partition_of != catalog::kNoOid) {
    require_fit_for_partitions(trigger);
  }
  if (const CatalogPtr newest = edit.catalog(); trigger.for_each_row) {
    for (const Table* member : catalog::family_of(*newest, table)) {
      edit.authority(*newest).require(*member, catalog::kTrigger);
    }
  }
  for (const std::string& name : statement.columns) {
    if (catalog::contains(trigger.columns, require_column(table, name))) {
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
    trigger.columns.push_back(require_column(table, name));
  }
  catalog::merge_columns(trigger.uses, trigger.columns);
  check_transition_tables(trigger);
  if (statement.when) {
    define_condition(edit, table, trigger, *statement.when);
  }
  const auto same = std::ranges::find(table.triggers, trigger.name, &Trigger::name);
  if (same == table.triggers.end()) {
    trigger.oid = edit.new_oid();
    table.triggers.push_back(std::move(trigger));
  } else if (statement.replace && same->inherits == catalog::kNoOid &&
             same->constraint_oid == catalog::kNoOid && !statement.is_constraint) {
    trigger.oid = same->oid;
    trigger.comment = same->comment;
    *same = std::move(trigger);
    reset_copies(edit, table, *same);
  } else {
    throw duplicate_trigger(table, trigger.name);
  }
  save_in_order(edit, table);
}

void alter_trigger(Edit& edit, const ast::AlterTrigger& statement) {
  Table table = edit.lock_table(statement.table);
  Trigger& trigger = require_trigger(table, statement.name);
  if (statement.renames && trigger.inherits != catalog::kNoOid) {
    throw unsupported("renaming a partition's copy of a trigger");
  }
  if (statement.renames && statement.text != trigger.name &&
      std::ranges::count(table.triggers, statement.text, &Trigger::name) != 0) {
    throw duplicate_trigger(table, statement.text);
  }
  (statement.renames ? trigger.name : trigger.comment) = statement.text;
  save_in_order(edit, table);
}

void drop_trigger(Edit& edit, const ast::DropTrigger& statement) {
  std::optional<Locked> target = edit.lock(statement.table, statement.if_exists);
  if (!target) {
    return;
  }
  Table& table = target->table;
  const auto found = std::ranges::find(table.triggers, statement.name, &Trigger::name);
  if (found == table.triggers.end()) {
    return edit.skip_or_throw(statement.if_exists, no_such_trigger(table, statement.name));
  }
  if (found->inherits != catalog::kNoOid) {
    throw SqlError(sqlstate::kDependentObjectsStillExist,
                   "cannot drop trigger {} on table {} because that of its parent requires it",
                   found->name, table.name);
  }
  table.triggers.erase(found);
  save_in_order(edit, table);
}

void enable_triggers(Table& table, const ast::alter::EnableTrigger& action) {
  if (action.includes_foreign_keys && action.state == 'D' &&
      (!table.foreign_keys.empty() || !table.referenced_by.empty())) {
    throw unsupported("disabling the checks of a foreign key")
        .with_hint("Use DISABLE TRIGGER USER.");
  }
  for (Trigger& trigger : action.name.empty()
                              ? std::span(table.triggers)
                              : std::span(&require_trigger(table, action.name), 1)) {
    trigger.state = action.state;
  }
}

void inherit_triggers(Edit& edit, const Table& parent, Table& partition) {
  std::erase_if(partition.triggers, [&](const Trigger& each) {
    const Trigger* model = parent.find_trigger(each.inherits);
    return each.inherits != catalog::kNoOid && (model == nullptr || !model->for_each_row);
  });
  for (Trigger copy : parent.triggers) {
    if (!copy.for_each_row) {
      continue;
    }
    auto own = std::ranges::find(partition.triggers, copy.oid, &Trigger::inherits);
    if (own == partition.triggers.end()) {
      const Oid constraint =
          copy.constraint_oid != catalog::kNoOid ? edit.new_oid() : catalog::kNoOid;
      own = partition.triggers.insert(
          own, {.oid = edit.new_oid(), .constraint_oid = constraint, .state = copy.state});
    }
    copy.inherits = std::exchange(copy.oid, own->oid);
    std::tie(copy.constraint_oid, copy.state, copy.comment) =
        std::tie(own->constraint_oid, own->state, own->comment);
    copy.columns = catalog::positions_in(partition, parent, copy.columns);
    copy.uses = catalog::positions_in(partition, parent, copy.uses);
    std::ranges::sort(copy.uses);
    *own = copy;
    if (std::ranges::count(partition.triggers, copy.name, &Trigger::name) > 1) {
      throw duplicate_trigger(partition, copy.name);
    }
  }
  std::ranges::sort(partition.triggers, {}, &Trigger::name);
}

void rename_in_triggers(Edit& edit, Table& table, const Renaming& renaming) {
  const CatalogPtr newest = edit.catalog();
  for (Trigger& trigger : table.triggers) {
    if (!trigger.when_sql.empty()) {
      trigger.when_sql = define_trigger_condition(*parse_expression(trigger.when_sql), table,
                                                  {*newest, {}, edit.context().functions}, renaming)
                             .sql;
    }
  }
}

}  // namespace baton::sql::ddl
