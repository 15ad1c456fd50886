#include <algorithm>

#include "catalog/change_recorder.h"
#include "catalog/partitions.h"
#include "catalog/stored_texts.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/field_users.h"
#include "sql/ddl/inherited_actions.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/policies.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/temporary_meanings.h"
#include "sql/ddl/triggers.h"
#include "sql/ddl/views.h"
#include "sql/parse/parse.h"
#include "sql/parse/print.h"

namespace baton::sql::ddl {
namespace {

// Gives the shapes that these views must have. All are worked out before any is saved, because
// until the renamed object is saved too, a rewritten view cannot be bound.
std::vector<Table> renamed_views(Edit& edit, const std::vector<Oid>& oids,
                                 const Renaming& renaming) {
  std::vector<Table> views;
  for (const Oid oid : oids) {
    if (std::optional<Table> view = edit.lock(oid)) {
      if (view->is_temporary()) {
        require_same_meanings(*view, *edit.catalog(), edit.context().session.temporary());
      }
      view->view_sql = rename_in_view(*view, renaming, *edit.catalog());
      views.push_back(*std::move(view));
    }
  }
  return views;
}

void update_views(Edit& edit, const std::vector<Oid>& oids, const Renaming& renaming) {
  for (Table& view : renamed_views(edit, oids, renaming)) {
    edit.save(view);
  }
}

void rename_schema(Edit& edit, const ast::Rename& statement) {
  std::optional<catalog::Schema> schema = edit.lock_schema(statement.name.name);
  if (!schema) {
    throw no_such_schema(statement.name.name);
  }
  require_create_on_database(edit);
  if (!edit.try_claim_schema_name(statement.new_name)) {
    throw duplicate_schema(statement.new_name);
  }
  // Locking the members keeps out a new view that would name them by the old schema.
  std::vector<Oid> views;
  const CatalogPtr newest = edit.catalog();
  for (const Oid member : tables_in(*newest, schema->oid)) {
    if (edit.lock(member)) {
      require_no_policy_names(*edit.catalog(), member);
      std::ranges::copy(views_using(*edit.catalog(), member), std::back_inserter(views));
    }
  }
  for (const types::EnumType& type : newest->enums()) {
    if (type.schema == schema->oid && lock_enum(edit, type.oid)) {
      revise_published_users(edit, type.oid);
    }
  }
  std::ranges::sort(views);
  views.erase(std::unique(views.begin(), views.end()), views.end());
  update_views(edit, views, {.name = statement.new_name, .schema = schema->oid});
  schema->name = statement.new_name;
  edit.save(*schema);
  for (const Oid member : tables_in(*newest, schema->oid)) {
    if (std::optional<Table> shape = edit.lock(member)) {
      edit.save(*shape);  // Its new revision fails a view that was bound before the lock.
      revise_published_partitions(edit, *shape);
    }
  }
}

void rename_relation(Edit& edit, Locked& target, const std::string& name) {
  Table& table = target.table;
  edit.require_create_in(table.schema);
  edit.claim(table.schema, name);
  if (target.index == catalog::kNoOid) {
    update_views(edit, views_using(*edit.catalog(), table.oid),
                 {.relation = table.oid, .name = name});
    table.name = name;
    return;
  }
  Index& index = index_of(table, target.index);
  if (index.constraint != catalog::IndexConstraint::kNone) {
    require_new_constraint_name(table, name);
  }
  index.name = name;
}

void rename_column(Edit& edit, Table& table, const std::string& from, const std::string& to) {
  const std::optional<ColumnPosition> position = table.find_column(from);
  if (!position) {
    throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", from);
  }
  if (table.find_column(to)) {
    throw duplicate_column(table, to);
  }
  require_free_name(edit, table, to);
  const Renaming renaming{.relation = table.oid, .column = position, .name = to};
  edit.will_rename_field(table);
  rename_in_triggers(edit, table, renaming);
  const std::vector<Oid> users = edit.lock_listed(
      [&](const catalog::Catalog& newest) { return views_naming_columns(newest, table.oid); });
  std::vector<Table> views = renamed_views(edit, users, renaming);
  const CatalogPtr before = edit.catalog();
  Table renamed = table;
  renamed.columns[*position].name = to;
  require_fields_hold(*before, renamed);  // A text that reads a rewritten view could not be bound.
  for (Table& view : views) {
    if (view.oid == table.oid) {
      table.view_sql = view.view_sql;
    } else {
      edit.save(view);
    }
  }
  for (const catalog::StoredText& text : catalog::stored_texts(table)) {
    if (!text.is_query() && text.kind != catalog::StoredText::Kind::kTrigger) {
      const_cast<std::string&>(*text.sql) =
          to_sql(*parse_expression(*text.sql),
                 [&](const std::string& name) { return name == from ? to : name; });
    }
  }
  table.columns[*position].name = to;
  save_new_column_names(edit, table, *before, renaming);
  catalog::record_column_name(edit.transaction(), *edit.catalog(), table, to, from);
  for (const Oid oid : catalog::partitions_of(table)) {
    Table partition = edit.lock(oid).value();
    rename_column(edit, partition, from, to);
  }
}

void rename_constraint(Edit& edit, Table& table, const std::string& from, const std::string& to) {
  std::string* name = find_constraint_name(table, from);
  if (name == nullptr) {
    throw SqlError(sqlstate::kUndefinedObject, R"(constraint "{}" for table "{}" does not exist)",
                   from, table.name);
  }
  if (std::ranges::any_of(table.indexes, [&](const Index& index) { return &index.name == name; })) {
    edit.claim(table.schema, to);
  }
  require_new_constraint_name(table, to);
  const bool is_check = std::ranges::count(table.checks, from, &catalog::Check::name) != 0;
  *name = to;
  for (const Oid oid : is_check ? catalog::partitions_of(table) : std::vector<Oid>()) {
    Table partition = edit.lock(oid).value();
    rename_constraint(edit, partition, from, to);
    edit.save(partition);
  }
}

// Columns and checks are matched with a parent's by name.
void require_renamable_in_tree(const catalog::Catalog& catalog, const Table& table,
                               const ast::Rename& statement) {
  const auto has_it = [&](const Table& each) {
    return statement.part == ast::ObjectPart::kColumn
               ? each.find_column(statement.old_name).has_value()
               : std::ranges::count(each.checks, statement.old_name, &catalog::Check::name) != 0;
  };
  if (table.partition_of != catalog::kNoOid && has_it(catalog.table(table.partition_of))) {
    throw SqlError(sqlstate::kInvalidTableDefinition, "cannot rename \"{}\", which is inherited",
                   statement.old_name);
  }
  if (statement.name.only && has_it(table) && !catalog::partitions_of(table).empty()) {
    throw must_reach_partitions();
  }
}

void move_to_schema(Edit& edit, Table table, Oid schema) {
  if (!views_using(*edit.catalog(), table.oid).empty()) {
    throw unsupported("SET SCHEMA on a relation that a view uses");
  }
  edit.claim(schema, table.name);
  for (const Index& index : table.indexes) {
    edit.claim(schema, index.name);
  }
  table.schema = schema;
  edit.save(table);
  for (const Oid sequence : lock_owned_sequences(edit, table.oid)) {
    move_to_schema(edit, edit.lock(sequence).value(), schema);
  }
}

}  // namespace

void set_schema(Edit& edit, const ast::SetSchema& statement) {
  const std::optional<Locked> target = edit.lock(statement.name, statement.if_exists);
  if (!target) {
    return;
  }
  if (statement.kind != ast::ObjectKind::kTable || target->index != catalog::kNoOid) {
    require_kind(*target, statement.kind);
  }
  if (target->table.sequence.owner_table != catalog::kNoOid) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "cannot move an owned sequence into another schema");
  }
  if (target->table.is_temporary()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot move objects out of a temporary schema");
  }
  const Oid schema = edit.schema_for({statement.schema, target->table.name});
  if (schema != target->table.schema) {
    move_to_schema(edit, target->table, schema);
  }
}

void rename(Edit& edit, const ast::Rename& statement) {
  if (statement.kind == ast::ObjectKind::kSchema) {
    rename_schema(edit, statement);
    return;
  }
  std::optional<Locked> target = edit.lock(statement.name, statement.if_exists);
  if (!target) {
    return;
  }
  const bool of_view = !target->table.view_sql.empty();
  if (statement.kind != ast::ObjectKind::kTable ||
      (statement.part != ast::ObjectPart::kObject && !of_view)) {
    require_kind(*target, statement.kind);
  }
  if (statement.part != ast::ObjectPart::kObject) {
    require_renamable_in_tree(*edit.catalog(), target->table, statement);
  }
  if (statement.part == ast::ObjectPart::kObject) {
    rename_relation(edit, *target, statement.new_name);
  } else if (statement.part == ast::ObjectPart::kColumn) {
    rename_column(edit, target->table, statement.old_name, statement.new_name);
  } else {
    rename_constraint(edit, target->table, statement.old_name, statement.new_name);
  }
  edit.save(target->table);
}

}  // namespace baton::sql::ddl
