#include "sql/ddl/constraints.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/column_set.h"
#include "runtime/task.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/generated.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/row_order.h"
#include "sql/ddl/storage_options.h"
#include "sql/ddl/table_data.h"
#include "sql/parse/parse.h"
#include "types/ordering.h"

namespace baton::sql::ddl {
namespace {

using catalog::ForeignKey;
using catalog::IndexConstraint;
using catalog::KeyAction;
using Kind = ast::Constraint::Kind;

catalog::Timing timing_of(ast::Timing timing) { return static_cast<catalog::Timing>(timing); }

void set_timing(Index& index, ast::Timing timing) {
  index.timing = timing_of(timing);
  index.unique = !index.is_deferrable();
}

std::string constraint_name(Table& table, const ast::Constraint& constraint,
                            std::string_view columns, std::string_view label) {
  if (!constraint.name.empty()) {
    require_new_constraint_name(table, constraint.name);
    return constraint.name;
  }
  return make_name(table.name, columns, label, [&](const std::string& name) {
    runtime::yield_point();
    return find_constraint_name(table, name) == nullptr;
  });
}

std::vector<ast::IndexKey> index_keys(const Table& table, const ast::Constraint& constraint) {
  std::vector<ast::IndexKey> keys;
  for (const std::string& column : constraint.columns) {
    if (!table.find_column(column)) {
      throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" named in key does not exist",
                     column)
          .at(constraint.offset);
    }
    if (std::ranges::count(constraint.columns, column) > 1) {
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" appears twice in {} constraint",
                     column, constraint.kind == Kind::kPrimaryKey ? "primary key" : "unique")
          .at(constraint.offset);
    }
    keys.push_back({.column = column});
  }
  return keys;
}

bool is_same_key(const Index& left, const Index& right) {
  return left.uses == right.uses && left.included == right.included &&
         left.nulls_distinct == right.nulls_distinct && left.timing == right.timing;
}

void name_key(Edit& edit, Table& table, Index& index, const std::string& name) {
  edit.claim(table.schema, name);
  require_new_constraint_name(table, name);
  index.name = name;
}

// Nothing if CREATE TABLE declares the same key twice.
std::optional<Index> define_key(Edit& edit, Table& table, const ast::Constraint& constraint) {
  const bool primary = constraint.kind == Kind::kPrimaryKey;
  const std::vector<ast::IndexKey> keys = index_keys(table, constraint);
  Index index = define_index(edit, table, keys, constraint.included, nullptr);
  set_timing(index, constraint.timing);
  index.nulls_distinct = constraint.nulls_distinct;
  set_options(index.options, constraint.storage);
  if (!constraint.name.empty()) {
    name_key(edit, table, index, constraint.name);
    return index;
  }
  if (!has_storage(table) && std::ranges::any_of(table.indexes, [&](const Index& other) {
        return is_same_key(index, other);
      })) {
    return std::nullopt;
  }
  index.name = make_name(
      table.name, primary ? "" : keys_name(keys, constraint.included, *edit.catalog()),
      primary ? "pkey" : "key", [&](const std::string& name) {
        return find_constraint_name(table, name) == nullptr && edit.try_claim(table.schema, name);
      });
  return index;
}

SqlError deferrable_parent(const Table& parent, std::string_view key) {
  return {sqlstate::kObjectNotInPrerequisiteState,
          "cannot use a deferrable {} for referenced table \"{}\"", key, parent.name};
}

bool is_referenced(Edit& edit, const Table& table, const Index& index) {
  const CatalogPtr newest = edit.catalog();
  return std::ranges::any_of(table.referenced_by, [&](Oid oid) {
    const Table& child = oid == table.oid ? table : newest->table(oid);
    return std::ranges::count(child.foreign_keys, index.oid, &ForeignKey::parent_index) != 0;
  });
}

// Takes the index that USING INDEX names out of the table.
Index adopt_index(Edit& edit, Table& table, const ast::Constraint& constraint) {
  const auto found = std::ranges::find(table.indexes, constraint.index, &Index::name);
  if (found == table.indexes.end()) {
    throw SqlError(sqlstate::kUndefinedObject, "index \"{}\" does not exist", constraint.index);
  }
  if (found->constraint != IndexConstraint::kNone || !found->readable) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "index \"{}\" is {}", found->name,
                   found->readable ? "already associated with a constraint" : "not valid");
  }
  const auto is_plain = [](const catalog::IndexPart& part) {
    return part.column && !part.descending && !part.nulls_first;
  };
  if (!found->unique || found->is_partial() || found->uses.size() != found->parts.size() ||
      !std::ranges::all_of(found->parts, is_plain)) {
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a unique index of plain columns",
                   found->name)
        .with_detail("Cannot create a primary key or unique constraint using such an index.");
  }
  Index index = std::move(*found);
  table.indexes.erase(found);
  set_timing(index, constraint.timing);
  if (index.is_deferrable() && is_referenced(edit, table, index)) {
    throw deferrable_parent(table, "unique constraint");
  }
  if (constraint.name.empty() || constraint.name == index.name) {
    require_new_constraint_name(table, index.name);
  } else {
    name_key(edit, table, index, constraint.name);
  }
  return index;
}

void add_key(Edit& edit, Table& table, const ast::Constraint& constraint) {
  const bool primary = constraint.kind == Kind::kPrimaryKey;
  if (primary && table.declared_primary_key() != nullptr) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "multiple primary keys for table \"{}\" are not allowed", table.name)
        .at(constraint.offset);
  }
  const Table old = table;
  const bool adopts = !constraint.index.empty();
  if (adopts && table.partitioning) {
    throw unsupported("ADD CONSTRAINT ... USING INDEX on a partitioned table");
  }
  std::optional<Index> index =
      adopts ? adopt_index(edit, table, constraint) : define_key(edit, table, constraint);
  if (!index) {
    return;
  }
  const bool holds_rows = primary && !index->is_deferrable() && !keeps_order_of_insertion(table) &&
                          !(edit.context().as_stored && has_storage(table)) &&
                          !should_keep_loaded_order(edit, table, *index);
  index->constraint = holds_rows ? IndexConstraint::kPrimaryKey : IndexConstraint::kUnique;
  index->named_primary = primary && !holds_rows;
  index->constraint_oid = edit.new_oid();
  if (!holds_rows) {
    for (const ColumnPosition position :
         primary ? catalog::Columns(index->uses) : catalog::Columns()) {
      // A restore may have computed NULLs there, and sets NOT NULL afterwards if it can.
      if (!edit.context().as_stored || !table.columns[position].is_generated()) {
        set_not_null(edit, table, position, true);
      }
    }
    if (!adopts) {
      build_index(edit, table, *index);
    }
    table.indexes.push_back(*std::move(index));
    return;
  }
  for (const ColumnPosition position : index->uses) {
    table.columns[position].not_null = true;
  }
  table.indexes.insert(table.indexes.begin(), *std::move(index));
  refresh_index_parts(edit, table);
  rewrite_table(edit, old, table);
}

void add_exclusion(Edit& edit, Table& table, const ast::Constraint& constraint) {
  if (table.partitioning) {
    throw unsupported("an exclusion constraint on a partitioned table");
  }
  Index index = define_index(edit, table, constraint.excluded, {}, constraint.check);
  index.constraint = IndexConstraint::kExclusion;
  index.constraint_oid = edit.new_oid();
  index.excludes_overlaps = constraint.excludes_overlaps;
  require_range_to_overlap(index);
  if (constraint.name.empty()) {
    index.name = edit.claim_new_name(table.schema, table.name,
                                     keys_name(constraint.excluded, {}, *edit.catalog()), "excl");
  } else {
    name_key(edit, table, index, constraint.name);
  }
  build_index(edit, table, index);
  table.indexes.push_back(std::move(index));
}

void add_check(Edit& edit, Table& table, const ast::Constraint& constraint) {
  ExpressionDefinition definition = edit.define(*constraint.check, ExpressionUse::kCheck, table);
  const std::string column = definition.columns.size() == 1 && !table.is_type()
                                 ? table.columns[definition.columns.front()].name
                                 : "";
  catalog::Check check{.oid = edit.new_oid(),
                       .name = constraint_name(table, constraint, column, "check"),
                       .sql = std::move(definition.sql),
                       .uses = std::move(definition.columns),
                       .validated = !constraint.not_valid || !has_storage(table),
                       .immutable = definition.volatility == types::Volatility::kImmutable};
  if (check.validated) {
    validate_check(edit, table, check);
  }
  table.checks.push_back(std::move(check));
}

std::vector<ColumnPosition> foreign_key_columns(const Table& table, const ast::Names& names) {
  std::vector<ColumnPosition> columns;
  for (const std::string& name : names) {
    const std::optional<ColumnPosition> position = table.find_column(name);
    if (!position) {
      throw SqlError(sqlstate::kUndefinedColumn,
                     "column \"{}\" referenced in foreign key constraint does not exist", name);
    }
    if (catalog::contains(columns, *position)) {
      throw SqlError(sqlstate::kInvalidForeignKey,
                     "a foreign key must not list column \"{}\" twice", name);
    }
    columns.push_back(*position);
  }
  return columns;
}

void resolve_parent(const Edit& edit, ForeignKey& key, const Table& parent,
                    const ast::Names& names) {
  key.parent = parent.oid;
  if (names.empty()) {
    const Index* primary = parent.declared_primary_key();
    if (primary == nullptr || (parent.partitioning && !primary->readable)) {
      throw SqlError(sqlstate::kUndefinedObject,
                     "there is no primary key for referenced table \"{}\"", parent.name);
    }
    if (primary->is_deferrable()) {
      throw deferrable_parent(parent, "primary key");
    }
    key.parent_columns = primary->uses;
    key.parent_index = primary->oid;
    return;
  }
  key.parent_columns = foreign_key_columns(parent, names);
  auto found = std::ranges::find_if(parent.indexes, [&](const Index& index) {
    return index.unique && index.has_every_key() && !index.is_partial() &&
           index.parts.size() == key.parent_columns.size() &&
           std::ranges::is_permutation(index.uses, key.parent_columns) &&
           std::ranges::all_of(index.parts,
                               [](const auto& part) { return part.column.has_value(); });
  });
  if (found == parent.indexes.end()) {
    found = std::ranges::find_if(parent.indexes, [&](const Index& index) {
      return index.is_deferrable() && std::ranges::is_permutation(index.uses, key.parent_columns);
    });
    if (found == parent.indexes.end()) {
      throw SqlError(
          sqlstate::kInvalidForeignKey,
          "there is no unique constraint matching given keys for referenced table \"{}\"",
          parent.name);
    }
    if (!edit.context().is_of_restore) {  // Release 0.2.0 let a referenced key become deferrable.
      throw deferrable_parent(parent, "unique constraint");
    }
  }
  key.parent_index = found->oid;
}

// A child's value is encoded as the parent's key, so both types must order alike.
void require_matching_types(const Table& child, const Table& parent, const ForeignKey& key) {
  if (key.columns.size() != key.parent_columns.size()) {
    throw SqlError(sqlstate::kInvalidForeignKey,
                   "number of referencing and referenced columns for foreign key disagree");
  }
  for (std::size_t i = 0; i < key.columns.size(); ++i) {
    const Column& from = child.columns[key.columns[i]];
    const Column& to = parent.columns[key.parent_columns[i]];
    const bool same_family =
        from.type.id == to.type.id ||
        (types::is_integer(from.type.id) && types::is_integer(to.type.id)) ||
        (types::is_collatable(from.type.id) && types::is_collatable(to.type.id));
    if (!same_family || types::find_ordering(from.type.id) != types::find_ordering(to.type.id)) {
      throw SqlError(sqlstate::kDatatypeMismatch,
                     "foreign key constraint \"{}\" cannot be implemented", key.name)
          .with_detail(fmt::format(
              R"(Key columns "{}" and "{}" are of incompatible types: {} and {}.)", from.name,
              to.name, types::format_type(from.type.id), types::format_type(to.type.id)));
    }
  }
}

KeyAction action_of(ast::Constraint::Action action) {
  switch (action) {
    case ast::Constraint::Action::kRestrict:
      return KeyAction::kRestrict;
    case ast::Constraint::Action::kCascade:
      return KeyAction::kCascade;
    case ast::Constraint::Action::kSetNull:
      return KeyAction::kSetNull;
    case ast::Constraint::Action::kSetDefault:
      return KeyAction::kSetDefault;
    default:
      return KeyAction::kNoAction;
  }
}

void add_foreign_key(Edit& edit, Table& table, const ast::Constraint& constraint) {
  Table other = edit.lock_table(constraint.referenced_table, Demand::kReferences);
  Table& parent = other.oid == table.oid ? table : other;
  if (parent.is_temporary() != table.is_temporary()) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "constraints on {0} tables may reference only {0} tables",
                   table.is_temporary() ? "temporary" : "permanent");
  }
  if (table.partitioning && constraint.not_valid) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "cannot add NOT VALID foreign key on partitioned table \"{}\"", table.name);
  }
  if (parent.partitioning) {
    edit.lock_family(parent.oid);
  }
  ForeignKey key{.oid = edit.new_oid(),
                 .name = constraint_name(
                     table, constraint, fmt::to_string(fmt::join(constraint.columns, "_")), "fkey"),
                 .columns = foreign_key_columns(table, constraint.columns),
                 .on_update = action_of(constraint.on_update),
                 .on_delete = action_of(constraint.on_delete),
                 .match_full = constraint.match_full,
                 .timing = timing_of(constraint.timing),
                 .validated = !constraint.not_valid};
  require_settable(table, key);
  resolve_parent(edit, key, parent, constraint.referenced_columns);
  edit.authority(*edit.catalog())
      .require(
          {&parent, catalog::kReferences, {key.parent_columns.begin(), key.parent_columns.end()}});
  require_matching_types(table, parent, key);
  if (key.validated) {
    validate_foreign_key(edit, table, key);
  }
  table.foreign_keys.push_back(std::move(key));
  if (std::ranges::find(parent.referenced_by, table.oid) == parent.referenced_by.end()) {
    parent.referenced_by.push_back(table.oid);
  }
  if (&parent != &table) {
    edit.save(parent);
  }
}

void revalidate(Edit& edit, const Table& child, const ForeignKey& key, bool regardless = false) {
  require_matching_types(child, edit.lock(key.parent).value(), key);
  if (key.validated || regardless) {
    validate_foreign_key(edit, child, key);
  }
}

}  // namespace

void add_constraint(Edit& edit, Table& table, const ast::Constraint& constraint) {
  if (constraint.kind == Kind::kCheck) {
    add_check(edit, table, constraint);
  } else if (constraint.kind == Kind::kForeignKey) {
    add_foreign_key(edit, table, constraint);
  } else if (constraint.kind == Kind::kExclusion) {
    add_exclusion(edit, table, constraint);
  } else {
    add_key(edit, table, constraint);
  }
}

void validate_constraint(Edit& edit, Table& table, std::string_view name) {
  const auto check = std::ranges::find(table.checks, name, &catalog::Check::name);
  const auto key = std::ranges::find(table.foreign_keys, name, &ForeignKey::name);
  if (check != table.checks.end()) {
    check->validated = true;
    validate_check(edit, table, *check);
  } else if (key != table.foreign_keys.end()) {
    key->validated = true;
    revalidate(edit, table, *key);
  } else if (find_constraint_name(table, name) != nullptr) {
    throw SqlError(sqlstate::kWrongObjectType,
                   R"(constraint "{}" of relation "{}" is not a foreign key or check constraint)",
                   name, table.name);
  } else {
    throw no_such_constraint(table, name);
  }
}

void alter_constraint(Table& table, const ast::alter::SetTiming& action) {
  const auto key = std::ranges::find(table.foreign_keys, action.constraint, &ForeignKey::name);
  if (key != table.foreign_keys.end()) {
    key->timing = timing_of(action.timing);
  } else if (find_constraint_name(table, action.constraint) != nullptr) {
    throw SqlError(sqlstate::kWrongObjectType,
                   R"(constraint "{}" of relation "{}" is not a foreign key constraint)",
                   action.constraint, table.name);
  } else {
    throw no_such_constraint(table, action.constraint);
  }
}

void refresh_checks(Edit& edit, Table& table) {
  for (catalog::Check& check : table.checks) {
    check.immutable =
        edit.define(*parse_expression(check.sql), ExpressionUse::kCheck, table).volatility ==
        types::Volatility::kImmutable;
  }
}

void revalidate_constraints(Edit& edit, const Table& table, catalog::Columns columns,
                            bool all_keys) {
  for (const catalog::Check& check : table.checks) {
    if (check.validated && catalog::overlap(check.uses, columns)) {
      validate_check(edit, table, check);
    }
  }
  for (const ForeignKey& key : table.foreign_keys) {
    if (catalog::overlap(key.columns, columns)) {
      revalidate(edit, table, key, all_keys);
    }
  }
  for (const Oid oid : table.referenced_by) {
    const Table child = edit.lock(oid).value();
    for (const ForeignKey& key : child.foreign_keys) {
      if (key.parent == table.oid && catalog::overlap(key.parent_columns, columns)) {
        revalidate(edit, child, key, all_keys);
      }
    }
  }
}

std::string* find_constraint_name(Table& table, std::string_view name) {
  for (Index& index : table.indexes) {
    if (index.constraint != IndexConstraint::kNone && index.name == name) {
      return &index.name;
    }
  }
  if (const auto check = std::ranges::find(table.checks, name, &catalog::Check::name);
      check != table.checks.end()) {
    return &check->name;
  }
  const auto key = std::ranges::find(table.foreign_keys, name, &ForeignKey::name);
  return key != table.foreign_keys.end() ? &key->name : nullptr;
}

void require_new_constraint_name(Table& table, std::string_view name) {
  if (find_constraint_name(table, name) != nullptr) {
    throw SqlError(sqlstate::kDuplicateObject,
                   R"(constraint "{}" for relation "{}" already exists)", name, table.name);
  }
}

SqlError no_such_constraint(const Table& table, std::string_view name) {
  return {sqlstate::kUndefinedObject, R"(constraint "{}" of relation "{}" does not exist)", name,
          table.name};
}

}  // namespace baton::sql::ddl
