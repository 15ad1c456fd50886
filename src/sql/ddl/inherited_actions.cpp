#include "sql/ddl/inherited_actions.h"

#include "catalog/partitions.h"
#include "sql/bound/walk.h"
#include "sql/ddl/inheritance.h"
#include "sql/ddl/like.h"
#include "sql/ddl/partitions.h"

namespace baton::sql::ddl {
namespace {

template <typename... Kinds>
bool is_any_of(const ast::alter::Action& action) {
  return (std::holds_alternative<Kinds>(action) || ...);
}

void require_allowed_in_partition(const catalog::Catalog& catalog, const Table& table,
                                  const ast::alter::Action& action) {
  namespace alter = ast::alter;
  const Table& parent = catalog.table(table.partition_of);
  const auto refuse_if = [](bool is_inherited, std::string_view change, std::string_view name) {
    if (is_inherited) {
      throw SqlError(sqlstate::kInvalidTableDefinition, "cannot {} \"{}\"", change, name);
    }
  };
  const auto has = [&](const std::string& column) { return table.find_column(column).has_value(); };
  std::visit(bound::Overloaded{
                 [](const alter::AddColumn&) {
                   throw SqlError(sqlstate::kWrongObjectType, "cannot add column to a partition");
                 },
                 [&](const alter::DropColumn& each) {
                   refuse_if(has(each.column), "drop inherited column", each.column);
                 },
                 [&](const alter::SetType& each) {
                   refuse_if(has(each.column), "alter inherited column", each.column);
                 },
                 [&](const alter::DropExpression& each) {
                   refuse_if(has(each.column), "drop generation expression from inherited column",
                             each.column);
                 },
                 [&](const alter::SetNotNull& each) {
                   refuse_if(!each.not_null && has(each.column) &&
                                 parent.columns[*parent.find_column(each.column)].not_null,
                             "drop NOT NULL of inherited column", each.column);
                 },
                 [&](const alter::DropConstraint& each) {
                   refuse_if(is_inherited_constraint(catalog, table, each.name),
                             "drop inherited constraint", each.name);
                 },
                 [&](const alter::SetTiming& each) {
                   refuse_if(is_inherited_constraint(catalog, table, each.constraint),
                             "alter inherited constraint", each.constraint);
                 },
                 [](const auto&) {}},
             action);
}

// A foreign key would be checked while only some of the partitions had the new type.
void require_retypable(const catalog::Catalog& catalog, const Table& table,
                       const std::string& name) {
  for (const Table* each : catalog::family_of(catalog, table)) {
    const ColumnPosition column = require_column(*each, name);
    require_outside_partition_key(*each, column, "alter");
    for (const Oid child : each->referenced_by) {
      for (const catalog::ForeignKey& key : catalog.table(child).foreign_keys) {
        if (each->partitioning && key.parent == each->oid &&
            catalog::contains(key.parent_columns, column)) {
          throw unsupported(
              "altering the type of a partitioned table's column that a foreign key refers to");
        }
      }
    }
  }
}

bool needs_partitions(const ast::alter::Action& action) {
  namespace alter = ast::alter;
  using Kind = ast::Constraint::Kind;
  const auto* added = std::get_if<alter::AddConstraint>(&action);
  const auto* nullability = std::get_if<alter::SetNotNull>(&action);
  if (added != nullptr && added->constraint.kind == Kind::kForeignKey) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "cannot use ONLY for foreign key on partitioned table");
  }
  return (added != nullptr && added->constraint.kind == Kind::kCheck) ||
         (nullability != nullptr && !nullability->not_null) ||
         is_any_of<alter::AddColumn, alter::DropColumn, alter::SetType, alter::DropExpression,
                   alter::DropConstraint, alter::ValidateConstraint, alter::SetTiming>(action);
}

// Null unless the action drops a column's default, NOT NULL or expression.
const std::string* column_that_loses_a_part(const ast::alter::Action& action) {
  namespace alter = ast::alter;
  using Name = const std::string*;
  return std::visit(
      bound::Overloaded{
          [](const alter::SetDefault& each) { return each.value ? nullptr : &each.column; },
          [](const alter::SetNotNull& each) { return each.not_null ? nullptr : &each.column; },
          [](const alter::DropExpression& each) { return &each.column; },
          [](const auto&) { return Name(); }},
      action);
}

}  // namespace

SqlError must_reach_partitions() {
  return SqlError(sqlstate::kInvalidTableDefinition,
                  "the change must be made to the partitions too")
      .with_hint("Do not specify the ONLY keyword.");
}

void require_allowed_in_tree(const catalog::Catalog& catalog, const Table& table,
                             const ast::AlterTable& statement) {
  const bool has_partitions = !catalog::partitions_of(table).empty();
  for (const ast::alter::Action& action : statement.actions) {
    if (table.partition_of != catalog::kNoOid) {
      require_allowed_in_partition(catalog, table, action);
    }
    if (has_partitions && statement.name.only && needs_partitions(action)) {
      throw must_reach_partitions();
    }
    if (const auto* retyped = std::get_if<ast::alter::SetType>(&action);
        retyped && table.partitioning) {
      require_retypable(catalog, table, retyped->column);
    }
    if (const auto* added = std::get_if<ast::alter::AddColumn>(&action);
        added && added->column.identity && has_partitions) {
      throw SqlError(sqlstate::kInvalidTableDefinition,
                     "cannot recursively add identity column to table that has child tables");
    }
  }
}

std::vector<ast::alter::Action> inherited_actions(const catalog::Catalog& catalog,
                                                  const Table& before,
                                                  std::span<const Column> columns,
                                                  std::span<const ast::alter::Action> actions) {
  namespace alter = ast::alter;
  const Table& now = catalog.table(before.oid);
  std::vector<alter::Action> inherited;
  for (const Column& added : columns.subspan(before.columns.size())) {
    inherited.emplace_back(
        alter::AddColumn{copy_column(catalog, added, {.defaults = true, .generated = true})});
  }
  std::ranges::copy_if(actions, std::back_inserter(inherited), [&](const alter::Action& action) {
    // The partitions have lost such a column already.
    const std::string* name = column_that_loses_a_part(action);
    const auto position = name != nullptr ? before.find_column(*name) : std::nullopt;
    return is_any_of<alter::SetType, alter::SetDefault, alter::SetNotNull, alter::DropExpression,
                     alter::SetColumnStorage>(action) &&
           !(position && columns[*position].dropped);
  });
  for (const alter::Action& action : actions) {
    const auto* switched = std::get_if<alter::EnableTrigger>(&action);
    for (const catalog::Trigger& trigger : now.triggers) {
      if (switched != nullptr && trigger.for_each_row &&
          (switched->name.empty() || switched->name == trigger.name)) {
        inherited.emplace_back(alter::EnableTrigger{trigger.name, switched->state});
      }
    }
  }
  const Index* primary = now.declared_primary_key();
  const bool is_new = primary != nullptr && before.find_index(primary->oid) == nullptr;
  for (const ColumnPosition key : is_new ? catalog::Columns(primary->uses) : catalog::Columns()) {
    inherited.emplace_back(alter::SetNotNull{now.columns[key].name});
  }
  return inherited;
}

void follow_key_timings(Edit& edit, Oid table) {
  const CatalogPtr newest = edit.catalog();
  const Table& parent = newest->table(table);
  for (const Oid oid : catalog::partitions_of(parent)) {
    Table partition = edit.lock(oid).value();
    bool has_changed = false;
    for (catalog::ForeignKey& key : partition.foreign_keys) {
      const auto model =
          std::ranges::find(parent.foreign_keys, key.inherits, &catalog::ForeignKey::oid);
      has_changed |= model != parent.foreign_keys.end() &&
                     std::exchange(key.timing, model->timing) != model->timing;
    }
    if (has_changed) {
      edit.save(partition);
      follow_key_timings(edit, oid);
    }
  }
}

}  // namespace baton::sql::ddl
