#include "sql/ddl/enums.h"

#include <algorithm>

#include "catalog/change_recorder.h"
#include "catalog/named_objects.h"
#include "catalog/routine_reach.h"
#include "catalog/shape_rows.h"
#include "catalog/stored_texts.h"
#include "sql/bind/enum_names.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/dropper.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/source_changes.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_data.h"

namespace baton::sql::ddl {
namespace {

using types::EnumLabel;
using types::EnumType;
using EnumChange = ast::AlterEnum::Kind;

constexpr std::size_t kMaxLabels = 5000;

SqlError duplicate_type(std::string_view name) {
  return {sqlstate::kDuplicateObject, "type \"{}\" already exists", name};
}

SqlError no_such_type(const ast::QualifiedName& name) {
  return {sqlstate::kUndefinedObject, "type \"{}\" does not exist", display_name(name)};
}

void save(Edit& edit, const EnumType& type) { catalog::write_shape(edit.context().session, type); }

// The transaction will go on to use what it saves, together with its snapshot's other shapes.
void require_in_snapshot(Edit& edit, const EnumType& type) {
  if (!edit.has_fixed_snapshot()) {
    return;
  }
  const EnumType* seen = edit.context().session.snapshot_catalog()->find_enum(type.oid);
  const auto keeps_name = [&](const types::EnumLabel& label) {
    const auto now = std::ranges::find(type.labels, label.oid, &types::EnumLabel::oid);
    return now != type.labels.end() && now->text == label.text;
  };
  if (seen == nullptr || seen->schema != type.schema || seen->name != type.name ||
      !std::ranges::all_of(seen->labels, keeps_name)) {
    throw catalog::outdated_shape(type.name);
  }
  edit.require_schema_in_snapshot(type.schema);
}

// In PostgreSQL each table and view is a type as well, so they share their names with enums.
void claim_name(Edit& edit, Oid schema, const std::string& name) {
  if (name.starts_with(types::kEnumNamePrefix)) {
    throw SqlError(sqlstate::kReservedName, "type name \"{}\" is reserved", name);
  }
  edit.lock_name(schema, name);
  const CatalogPtr newest = edit.catalog();
  const catalog::Relation relation = newest->find_relation(schema, name);
  if (newest->find_enum(schema, name) != nullptr ||
      (relation && relation.index == nullptr && relation.table->kind != TableKind::kSequence)) {
    throw duplicate_type(name);
  }
}

// Locks what the name means once the lock is granted. Throws 42501 unless the role owns it.
std::optional<EnumType> try_lock(Edit& edit, const ast::QualifiedName& name, Demand demand) {
  for (;;) {
    const CatalogPtr newest = edit.catalog();
    const EnumType* type =
        newest->find_enum(name.schema, name.name, edit.context().facts.search_path());
    if (type == nullptr) {
      return std::nullopt;
    }
    const catalog::Authority& actor = edit.authority(*newest);
    actor.require(*newest->find_schema(type->schema), catalog::kUsage);
    if (!actor.owns(type->oid) && (demand == Demand::kOwnership || !actor.owns(type->schema))) {
      throw catalog::not_the_owner("type", name.name);
    }
    std::optional<EnumType> locked = lock_enum(edit, type->oid);
    if (locked && locked->name == type->name && locked->schema == type->schema) {
      return locked;
    }
  }
}

std::vector<EnumLabel>::iterator find_label(EnumType& type, const std::string& text) {
  const auto found = std::ranges::find(type.labels, text, &EnumLabel::text);
  if (found == type.labels.end()) {
    throw SqlError(sqlstate::kInvalidParameterValue, "\"{}\" is not an existing enum label", text);
  }
  return found;
}

// Nothing if the label can be added.
std::optional<SqlError> clash_of(const EnumType& type, const std::string& text) {
  if (text.size() > catalog::kMaxNameBytes) {
    throw SqlError(sqlstate::kInvalidName, "invalid enum label \"{}\"", text)
        .with_detail(fmt::format("Labels must be {} bytes or less.", catalog::kMaxNameBytes));
  }
  if (std::ranges::count(type.labels, text, &EnumLabel::text) == 0) {
    return std::nullopt;
  }
  return SqlError(sqlstate::kDuplicateObject, "enum label \"{}\" already exists", text);
}

void insert_label(Edit& edit, EnumType& type, std::vector<EnumLabel>::iterator next,
                  const std::string& text) {
  if (type.labels.size() == kMaxLabels) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "an enum can have at most {} labels",
                   kMaxLabels);
  }
  std::string rank = types::rank_between(next == type.labels.begin() ? "" : (next - 1)->rank,
                                         next == type.labels.end() ? "" : next->rank);
  type.labels.insert(next, {edit.new_oid(), text, std::move(rank)});
}

void add_label(Edit& edit, EnumType& type, const ast::AlterEnum& statement) {
  if (std::optional<SqlError> clash = clash_of(type, statement.text)) {
    edit.skip_or_throw(statement.if_not_exists, *std::move(clash));
    return;
  }
  insert_label(edit, type,
               statement.label ? find_label(type, *statement.label) + (statement.before ? 0 : 1)
                               : type.labels.end(),
               statement.text);
}

// A composite literal is stored as it was written. This errs towards finding the label in one.
void require_in_no_literal(const catalog::Catalog& catalog, Oid type, std::string_view label) {
  const std::string_view unescaped = label.substr(0, label.find_first_of("'\"\\"));
  const auto may_have_it = [&](const catalog::StoredText& text) {
    const std::string& sql = *text.sql;
    return sql.find(unescaped, sql.find('(', sql.find('\''))) != std::string_view::npos;
  };
  for (const Oid oid : catalog.users_of(type)) {
    const Table* user = catalog.find_table(oid);
    const catalog::Routine* routine = catalog.find_routine(oid);
    if (catalog.find_table(type) != nullptr &&
        ((user != nullptr && std::ranges::any_of(catalog::stored_texts(*user), may_have_it)) ||
         (routine != nullptr &&
          std::ranges::any_of(catalog::stored_texts(*routine), may_have_it)))) {
      throw unsupported("renaming a label that a stored composite literal may have")
          .with_hint("Write that value as ROW(...) first.");
    }
    if (user != nullptr && user->is_type()) {
      require_in_no_literal(catalog, oid, label);
    }
  }
}

void rename_label(EnumType& type, const ast::AlterEnum& statement) {
  EnumLabel& label = *find_label(type, *statement.label);
  if (std::optional<SqlError> clash = clash_of(type, statement.text)) {
    throw *std::move(clash);
  }
  label.text = statement.text;
}

// A stored record has its fields' names and types in it, so those must never change.
void require_fit_for_column(Edit& edit, const catalog::Catalog& catalog, const Table& table,
                            types::Type type) {
  const Table* rows =
      types::holds_rows(type.id) ? catalog.find_table(types::object_of(type.id)) : nullptr;
  if (rows == nullptr) {
    return;
  }
  if (rows->oid == table.oid) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "composite type {} cannot be made a member of itself", table.name);
  }
  if (rows->kind != TableKind::kComposite && has_storage(table)) {
    throw unsupported("a table's column of another table's row type");
  }
  for (const ColumnPosition position : rows->live_columns()) {
    require_fit_for_column(edit, catalog, table, rows->columns[position].type);
  }
}

bool has_in_a_composite(const catalog::Catalog& catalog, const Table& table, Oid type) {
  return std::ranges::any_of(table.live_columns(), [&](ColumnPosition position) {
    const types::TypeId id = table.columns[position].type.id;
    const Table* rows = types::holds_rows(id) ? catalog.find_table(types::object_of(id)) : nullptr;
    return rows != nullptr ? has_in_a_composite(catalog, *rows, type)
                           : types::object_of(id) == type;
  });
}

bool are_fields_relied_on(const catalog::Catalog& catalog, Oid type) {
  return std::ranges::any_of(catalog.users_of(type), [&](Oid oid) {
    if (const catalog::Routine* routine = catalog.find_routine(oid)) {
      return std::ranges::any_of(routine->parameters, [&](const catalog::RoutineParameter& each) {
        const bool has_fields = each.default_sql.find('(') != std::string::npos;  // NULL has none.
        return has_fields && (types::object_of(each.type.id) == type ||
                              std::ranges::count(catalog::objects_in(each.default_sql), type) != 0);
      });
    }
    const Table* user = catalog.find_table(oid);
    return user != nullptr &&
           (user->kind != TableKind::kComposite || are_fields_relied_on(catalog, oid));
  });
}

// A composite type is a relation, so its changes are a relation's.
bool is_composite(const Edit& edit, const ast::QualifiedName& name) {
  const CatalogPtr newest = edit.catalog();
  return types::is_row_type(find_enum_type(name, *newest, edit.context().facts.search_path()));
}

void alter_composite(Edit& edit, const ast::AlterEnum& statement) {
  constexpr auto kType = ast::ObjectKind::kType;
  if (statement.kind == EnumChange::kRename) {
    rename(edit, {.kind = kType, .name = statement.name, .new_name = statement.text});
  } else if (statement.kind == EnumChange::kSetSchema) {
    set_schema(edit, {.kind = kType, .name = statement.name, .schema = statement.text});
  } else if (statement.kind == EnumChange::kSetOwner) {
    alter_table(edit, {.kind = kType,
                       .name = statement.name,
                       .actions = {ast::alter::SetOwner{statement.owner}}});
  } else if (statement.kind == EnumChange::kComment) {
    comment(edit, {.kind = kType, .name = statement.name, .text = statement.text});
  } else {
    throw SqlError(sqlstate::kWrongObjectType, "{} is not an enum", statement.name.name);
  }
}

}  // namespace

void create_enum(Edit& edit, const ast::CreateEnum& statement) {
  EnumType type{.schema = edit.schema_for(statement.name), .name = statement.name.name};
  claim_name(edit, type.schema, type.name);
  type.oid = edit.new_oid();
  if (!types::is_enum(type.id())) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "no OIDs are left for types");
  }
  for (const std::string& text : statement.labels) {
    if (std::optional<SqlError> clash = clash_of(type, text)) {
      clash->state = sqlstate::kUniqueViolation;
      throw *std::move(clash);
    }
    insert_label(edit, type, type.labels.end(), text);
  }
  save(edit, type);
  create_access(edit, type);
}

Table new_type(Edit& edit, const ast::QualifiedName& name, TableKind kind) {
  Table type{.schema = edit.schema_for(name), .name = name.name, .kind = kind};
  claim_name(edit, type.schema, type.name);
  edit.claim(type.schema, type.name);
  type.oid = edit.new_oid();
  return type;
}

bool alter_attribute(Edit& edit, Oid composite, const ast::alter::Action& action) {
  Table type = edit.lock(composite).value();
  if (const auto* dropped = std::get_if<ast::alter::DropColumn>(&action)) {
    if (!dropped->if_exists || type.find_column(dropped->column)) {
      Dropper(edit, dropped->cascade).drop_column(composite, require_column(type, dropped->column));
    }
    return true;
  }
  if (const auto* added = std::get_if<ast::alter::AddColumn>(&action)) {
    append_column(edit, type, added->column.name, resolve_type(edit, added->column.type));
  } else if (const auto* changed = std::get_if<ast::alter::SetType>(&action)) {
    Table checked;
    append_column(edit, checked, changed->column, resolve_type(edit, changed->type));
    type.columns[require_column(type, changed->column)].type = checked.columns[0].type;
  } else {
    return false;
  }
  edit.save(type);
  return true;
}

void create_composite(Edit& edit, const ast::CreateComposite& statement) {
  Table type = new_type(edit, statement.name, TableKind::kComposite);
  for (const ast::ColumnDefinition& column : statement.columns) {
    append_column(edit, type, column.name, resolve_type(edit, column.type));
  }
  edit.save(type);
}

void alter_enum(Edit& edit, const ast::AlterEnum& statement) {
  if (is_composite(edit, statement.name)) {
    return alter_composite(edit, statement);
  }
  std::optional<EnumType> type = try_lock(edit, statement.name, Demand::kOwnership);
  if (!type) {
    throw no_such_type(statement.name);
  }
  if (statement.kind == EnumChange::kAddLabel) {
    add_label(edit, *type, statement);
  } else if (statement.kind == EnumChange::kRenameLabel) {
    rename_label(*type, statement);
    require_in_no_literal(*edit.catalog(), type->oid, *statement.label);
  } else if (statement.kind == EnumChange::kRename) {
    edit.require_create_in(type->schema);
    claim_name(edit, type->schema, statement.text);
    type->name = statement.text;
  } else if (statement.kind == EnumChange::kSetSchema) {
    const Oid schema = edit.schema_for({statement.text, type->name});
    if (std::exchange(type->schema, schema) != schema) {
      claim_name(edit, schema, type->name);
    }
  } else if (statement.kind == EnumChange::kSetOwner) {
    change_owner(edit, *type, find_role(edit, statement.owner));
  } else {
    type->comment = statement.text;
  }
  if (statement.kind == EnumChange::kRenameLabel || statement.kind == EnumChange::kRename ||
      statement.kind == EnumChange::kSetSchema) {
    revise_published_users(edit, type->oid);
  }
  if (statement.kind == EnumChange::kRenameLabel) {
    for (const CatalogPtr newest = edit.catalog();
         const catalog::TablePtr& table : newest->tables()) {
      if (!table->listings.empty() && has_in_a_composite(*newest, *table, type->oid)) {
        log_renamed_label(edit, *table, *type, *statement.label, statement.text);
      }
    }
  }
  save(edit, *type);
}

void revise_published_users(Edit& edit, Oid type) {
  std::vector<Oid> users = relations_where(*edit.catalog(), [&](const Table& table) {
    return !table.listings.empty() &&
           (std::ranges::count(catalog::objects_used_by(table), type) != 0 ||
            has_in_a_composite(*edit.catalog(), table, type));
  });
  edit.lock_together(users);
  for (const Oid oid : users) {
    if (std::optional<Table> table = edit.lock(oid)) {
      edit.save(*table);
    }
  }
}

void drop_enums(Edit& edit, const ast::DropEnum& statement) {
  Dropper dropper(edit, statement.cascade);
  for (const ast::QualifiedName& name : statement.names) {
    if (is_composite(edit, name)) {
      drop(edit, {ast::ObjectKind::kType, {name}, statement.if_exists, statement.cascade});
    } else if (const auto type = try_lock(edit, name, Demand::kOwnershipOfItOrSchema)) {
      dropper.drop_enum(type->oid);
    } else {
      edit.skip_or_throw(statement.if_exists, no_such_type(name));
    }
  }
}

std::optional<EnumType> lock_enum(Edit& edit, Oid oid) {
  edit.transaction().lock_table(oid, txn::TableLock::kExclusive);
  const CatalogPtr newest = edit.catalog();
  const EnumType* type = newest->find_enum(oid);
  if (type != nullptr) {
    require_in_snapshot(edit, *type);
  }
  return type != nullptr ? std::optional(*type) : std::nullopt;
}

void rely_on_objects(Edit& edit, const Table& table) {
  const CatalogPtr before = edit.catalog();
  if (table.kind != TableKind::kSequence && before->find_enum(table.schema, table.name)) {
    throw duplicate_type(table.name);
  }
  for (const Column& column : table.columns) {
    if (!column.dropped) {
      require_fit_for_column(edit, *before, table, column.type);
    }
  }
  const Table* saved = before->find_table(table.oid);
  const auto is_same_field = [](const Column& a, const Column& b) {
    return a.name == b.name && a.type == b.type;
  };
  if (saved != nullptr && table.kind == TableKind::kComposite &&
      !std::ranges::equal(saved->columns, table.columns, is_same_field) &&
      are_fields_relied_on(*before, table.oid)) {
    throw unsupported("changing the fields of a type that a table, view or default uses");
  }
  rely_on_objects(edit, catalog::objects_used_by(table),
                  saved != nullptr ? catalog::objects_used_by(*saved) : std::vector<Oid>());
}

void rely_on_objects(Edit& edit, const std::vector<Oid>& objects, const std::vector<Oid>& known) {
  for (const Oid oid : objects) {
    edit.hold(oid);
    const CatalogPtr newest = edit.catalog();
    edit.require_in_every_release(newest->find_table(oid));
    if (newest->find_enum(oid) == nullptr && newest->find_routine(oid) == nullptr &&
        newest->find_table(oid) == nullptr && std::ranges::count(known, oid) == 0) {
      throw SqlError(sqlstate::kUndefinedObject, "type or function {} was concurrently dropped",
                     oid);
    }
  }
  if (!edit.has_fixed_snapshot()) {
    return;
  }
  for (const CatalogPtr newest = edit.catalog();
       const Oid oid : catalog::objects_reached(*newest, objects)) {
    if (const EnumType* type = newest->find_enum(oid)) {
      require_in_snapshot(edit, *type);
    } else if (const catalog::Routine* routine = newest->find_routine(oid)) {
      ddl::require_in_snapshot(edit, *routine);
    } else if (const Table* relation = newest->find_table(oid)) {
      edit.require_same_in_snapshot(*relation);
    }
  }
}

types::Type resolve_type(const Edit& edit, const ast::TypeName& name) {
  const CatalogPtr newest = edit.catalog();
  require_may_name(edit.authority(*newest), name.name.schema, *newest);
  return sql::resolve_type(name, *newest, edit.context().facts.search_path());
}

}  // namespace baton::sql::ddl
