#include "sql/bind/names.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "catalog/system_columns.h"
#include "sql/bind/coerce.h"
#include "sql/bind/containers.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/field_uses.h"
#include "sql/bind/grouping.h"
#include "sql/bind/routine_call.h"
#include "sql/bind/syntax_functions.h"
#include "types/absent.h"
#include "types/io.h"

namespace baton::sql::binding {
namespace {

using types::quote_identifier;

struct FoundEntry {
  Scope* owner = nullptr;
  RangeEntry* entry = nullptr;
};

SqlError invalid_reference(SqlState state, std::string_view table) {
  return {state, "invalid reference to FROM-clause entry for table \"{}\"", table};
}

void check_lateral(const RangeEntry& entry) {
  if (entry.lateral_forbidden) {
    throw invalid_reference(sqlstate::kInvalidColumnReference, entry.name)
        .with_detail("The combining JOIN type must be INNER or LEFT for a LATERAL reference.");
  }
}

bool has_name(const Binder& binder, const RangeEntry& entry, std::string_view schema,
              std::string_view name) {
  return entry.name_visible && entry.name == name &&
         (schema.empty() || (entry.table != nullptr && !entry.aliased &&
                             binder.catalog.schema_name(entry.table->schema) == schema));
}

FoundEntry find_entry(Scope& scope, std::string_view schema, std::string_view name) {
  for (Scope* level = &scope; level != nullptr; level = level->parent) {
    RangeEntry* found = nullptr;
    for (RangeEntry& entry : level->visible_entries()) {
      if (has_name(scope.binder, entry, schema, name) && std::exchange(found, &entry) != nullptr) {
        throw SqlError(sqlstate::kAmbiguousAlias, "table reference \"{}\" is ambiguous", name);
      }
    }
    if (found != nullptr) {
      return {level, found};
    }
  }
  return {};
}

SqlError missing_entry(const Scope& scope, std::string_view name) {
  for (const Scope* level = &scope; level != nullptr; level = level->parent) {
    for (const RangeEntry& entry : level->entries) {
      if (entry.name == name) {
        return invalid_reference(sqlstate::kUndefinedTable, name)
            .with_hint(fmt::format("There is an entry for table \"{}\", but it cannot be "
                                   "referenced from this part of the query.",
                                   name));
      }
      if (entry.table != nullptr && entry.table->name == name) {
        return invalid_reference(sqlstate::kUndefinedTable, name)
            .with_hint(
                fmt::format("Perhaps you meant to reference the table alias \"{}\".", entry.name));
      }
    }
  }
  return {sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", name};
}

// `path` is [schema.]table.
FoundEntry require_entry(Scope& scope, std::span<const std::string> path) {
  if (path.size() > 2) {
    throw unsupported("a name that includes the database");
  }
  const FoundEntry found =
      find_entry(scope, path.size() == 2 ? path.front() : std::string_view(), path.back());
  if (found.entry == nullptr) {
    throw missing_entry(scope, path.back());
  }
  check_lateral(*found.entry);
  return found;
}

// `found` is a match from an earlier entry, or null.
ScopeColumn* find_in_entry(RangeEntry& entry, std::string_view name, ScopeColumn* found) {
  for (ScopeColumn& column : entry.columns) {
    if (column.name == name) {
      if (std::exchange(found, &column) != nullptr) {
        throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
      }
      check_lateral(entry);
    }
  }
  return found;
}

ScopeColumn* find_in_level(Scope& level, std::string_view name) {
  ScopeColumn* found = nullptr;
  for (RangeEntry& entry : level.visible_entries()) {
    if (entry.columns_visible) {
      found = find_in_entry(entry, name, found);
    }
  }
  return found;
}

// A value of the owner's rows, as `user` reads it. A subquery reads the owner's groups instead, and
// the value as a whole may be a key of those.
ExprPtr seen_from(Scope& user, Scope& owner, ExprPtr value, int offset) {
  if (&user != &owner) {
    if (owner.above_grouping()) {
      value = read_group_from_subquery(owner, value, offset);
    }
    user.note_outer_value(*value);
  }
  return value;
}

NamedValue use_column(Scope& user, Scope& owner, ScopeColumn& column, int offset) {
  ++owner.column_uses;
  record_use(owner, column);
  owner.need_to_read(column);
  if (owner.above_grouping() && column.used_at < 0) {
    column.used_at = offset;
  }
  return {column.name, seen_from(user, owner, owner.value_of(column), offset), column.origin};
}

// A column for a value that is computed from it, which seen_from() then takes.
NamedValue use_as_part(const FoundEntry& found, ScopeColumn& column, int offset) {
  return use_column(*found.owner, *found.owner, column, offset);
}

// How a stored view names the column, so that columns added later cannot make it ambiguous.
std::string stored_name(Scope& user, Scope& owner, const ScopeColumn& column) {
  const RangeEntry& source = owner.entries[column.source];
  std::string name = quote_identifier(
      is_being_renamed(owner, column) ? owner.binder.recording->renaming.name : column.name);
  if (!source.name_visible || find_entry(user, {}, source.name).entry != &source) {
    return name;
  }
  return fmt::format("{}.{}", quote_identifier(source.name), name);
}

bool records_view(const Scope& scope) {
  return scope.binder.recording != nullptr && scope.binder.recording->for_view;
}

NamedValue use_named_column(Scope& user, Scope& owner, ScopeColumn& column, const ast::Expr& expr) {
  if (records_view(user)) {
    user.binder.recording->substitutions[&expr] = stored_name(user, owner, column);
  }
  return use_column(user, owner, column, expr.offset);
}

// Makes a value that stands for a whole row NULL where an outer join found no row.
ExprPtr null_if_unmatched(const FoundEntry& found, ExprPtr value, int offset) {
  if (!found.entry->nullable) {
    return value;
  }
  const Type type = value->type;
  return if_else(is_null(use_as_part(found, *found.entry->witness(), offset).expr),
                 null_constant(type), std::move(value));
}

// Stored text of one table has no qualifiers, so that the table can be renamed.
void refuse_row_in_stored_expression(const Scope& scope) {
  if (scope.binder.recording != nullptr && !records_view(scope)) {
    throw unsupported("a whole-row reference in a check, default or index");
  }
}

NamedValue whole_row(Scope& user, const FoundEntry& found, int offset) {
  refuse_row_in_stored_expression(user);
  std::vector<NamedValue> fields;
  fields.reserve(found.entry->columns.size());
  const std::vector<RecordField>* named = user.binder.fields_of(found.entry->row_type);
  Recording* recording = user.binder.recording;
  const Override unrecorded(user.binder.recording,
                            recording && recording->follows_columns ? nullptr : recording);
  for (ScopeColumn& column : found.entry->columns) {
    if (named == nullptr) {
      refuse_renaming(*found.owner, column);
    }
    fields.push_back(use_as_part(found, column, offset));
    if (const catalog::Table* table = found.entry->table) {
      fields.back().name = table->columns[column.origin.number - 1].name;  // Not its alias.
    } else if (named != nullptr) {
      const RecordField field = (*named)[fields.size() - 1];
      fields.back().name = field.name;
      if (found.entry->may_not_fit_row_type) {
        fields.back().expr =
            coerce(user.binder, fields.back().expr, field.type, CastContext::kAssignment);
      }
    }
  }
  if (found.entry->scalar) {
    fields.front().expr = seen_from(user, *found.owner, fields.front().expr, offset);
    return fields.front();
  }
  ExprPtr row = make_record(user.binder, fields);
  if (const catalog::Table* table = found.entry->table;
      table && table->oid >= catalog::kFirstUserOid) {
    row = make_expr(row->node, types::row_type_of(table->oid), row->args);
  } else if (found.entry->row_type != TypeId::kInvalid) {
    row = make_expr(row->node, found.entry->row_type, row->args);
  }
  return {found.entry->name,
          seen_from(user, *found.owner, null_if_unmatched(found, std::move(row), offset), offset)};
}

// Release 0.4.0 split a function's composite columns, so its definitions name their fields.
std::optional<NamedValue> split_field(Scope& user, const FoundEntry& found, std::string_view name,
                                      int offset) {
  Binder& binder = user.binder;
  if (found.entry->kind != RangeEntry::Kind::kFunction || !binder.binds_a_definition()) {
    return std::nullopt;
  }
  for (ScopeColumn& column : found.entry->columns) {
    const std::vector<RecordField>* fields = binder.fields_of(binder.statement.type_of(column.id));
    if (fields != nullptr && std::ranges::count(*fields, name, &RecordField::name) != 0) {
      return {
          {name, select_field(binder, use_column(user, *found.owner, column, offset).expr, name)}};
    }
  }
  return std::nullopt;
}

std::optional<NamedValue> system_column(Scope& user, const FoundEntry& found, std::string_view name,
                                        int offset) {
  const catalog::Table* table = found.entry->table;
  if (table == nullptr || table->kind == catalog::TableKind::kView) {
    return std::nullopt;
  }
  std::optional<ScopeColumn>& row = found.entry->row;
  const auto need_whole_row = [&] {
    std::ranges::for_each(found.entry->columns,
                          [&](const ScopeColumn& column) { found.owner->need_to_read(column); });
  };
  const auto named = [&](ExprPtr value) {
    return NamedValue{name, seen_from(user, *found.owner, std::move(value), offset)};
  };
  const auto of_row = [&](const types::Function& function, TypeId type) {
    return named(make_expr(bound::Call{&function}, type, {use_as_part(found, *row, offset).expr}));
  };
  if (name == "xmax" && row && row->name == name) {
    need_whole_row();
    return NamedValue{name, row->merged};
  }
  if (name == "ctid" && row && table->kind == catalog::TableKind::kTable &&
      found.owner->clause.name != "RETURNING") {
    need_whole_row();
    user.binder.statement.hashes_rows = true;
    return of_row(syntax_functions().version_of_row, TypeId::kTid);
  }
  if (name != "tableoid" && catalog::is_system_column(name)) {
    throw unsupported(fmt::format("system column \"{}\"", name));
  }
  if (name != "tableoid") {
    return std::nullopt;
  }
  if (!user.binder.binds_a_definition()) {
    need_whole_row();
  }
  if (table->partitioning) {
    if (!found.entry->row || found.owner->clause.name == "RETURNING") {
      throw unsupported("tableoid of a partitioned table outside a query's rows");
    }
    return of_row(syntax_functions().table_of_row, TypeId::kOid);
  }
  const ExprPtr oid = int_constant(table->oid, TypeId::kOid);
  // It reads the row, so that it must be grouped as any column must.
  if (row && row->name == name && table->kind == catalog::TableKind::kTable &&
      found.owner->clause.name != "RETURNING" && !user.binder.binds_a_definition()) {
    return named(
        if_else(is_null(use_as_part(found, *row, offset).expr), null_constant(TypeId::kOid), oid));
  }
  return named(null_if_unmatched(found, oid, offset));
}

void refuse_absent_column(const RangeEntry& entry, std::string_view name) {
  if (entry.table != nullptr && entry.table->kind == catalog::TableKind::kSystem &&
      types::is_absent_column(entry.table->name, name)) {
    throw unsupported(fmt::format("column {} of system table {}", name, entry.table->name));
  }
}

NamedValue bind_unqualified(Scope& scope, const ast::Expr& expr, const std::string& name) {
  for (Scope* level = &scope; level != nullptr; level = level->parent) {
    if (ScopeColumn* column = find_in_level(*level, name)) {
      return use_named_column(scope, *level, *column, expr);
    }
    for (RangeEntry& entry : level->visible_entries()) {
      if (entry.columns_visible) {
        if (auto value = system_column(scope, {level, &entry}, name, expr.offset)) {
          return *value;
        }
      }
    }
  }
  if (const FoundEntry found = find_entry(scope, {}, name); found.entry != nullptr) {
    check_lateral(*found.entry);
    return whole_row(scope, found, expr.offset);
  }
  for (Scope* level = &scope; level != nullptr; level = level->parent) {
    for (const RangeEntry& entry : level->visible_entries()) {
      refuse_absent_column(entry, name);
    }
  }
  throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", name);
}

// A view keeps the fields that a row has now. Any other text needs them to stay the same.
void record_star(Scope& scope, const ast::Expr& star, TypeId type,
                 std::span<const NamedValue> fields) {
  Recording* recording = scope.binder.recording;
  if (recording == nullptr || recording->follows_columns || !types::is_row_type(type)) {
    return;
  }
  record_filled_row(scope.binder, type);
  if (recording->for_view && !fields.empty()) {
    const std::string row =
        to_sql(*star.as<ast::FieldSelection>()->argument, recording->substitutions);
    std::vector<std::string> selections;
    for (const NamedValue& field : fields) {
      selections.push_back(fmt::format("({}).{}", row, quote_identifier(field.name)));
    }
    recording->substitutions[&star] = fmt::to_string(fmt::join(selections, ", "));
  }
}

std::vector<NamedValue> expand_entries(Scope& scope, const ast::Expr& star,
                                       std::span<const std::string> path) {
  refuse_row_in_stored_expression(scope);
  std::vector<NamedValue> values;
  std::vector<std::string> stored_names;
  const auto expand = [&](Scope& owner, RangeEntry& entry) {
    for (ScopeColumn& column : entry.columns) {
      values.push_back(use_column(scope, owner, column, star.offset));
      if (records_view(scope)) {
        stored_names.push_back(stored_name(scope, owner, column));
      }
    }
  };
  if (!path.empty()) {
    const FoundEntry found = require_entry(scope, path);
    expand(*found.owner, *found.entry);
  } else if (scope.entries.empty()) {
    throw SqlError(sqlstate::kSyntaxError, "SELECT * with no tables specified is not valid");
  } else {
    for (RangeEntry& entry : scope.visible_entries()) {
      if (entry.columns_visible) {
        expand(scope, entry);
      }
    }
  }
  if (records_view(scope)) {
    scope.binder.recording->substitutions[&star] = fmt::to_string(fmt::join(stored_names, ", "));
  }
  return values;
}

// The entry whose whole row the field is taken from, if there is one.
FoundEntry find_row(Scope& scope, const ast::FieldSelection& selection) {
  const auto* row = selection.argument->as<ast::ColumnRef>();
  if (row == nullptr || row->path.size() != 1) {
    return {};
  }
  for (Scope* level = &scope; level != nullptr && !row->star; level = level->parent) {
    if (has_column(*level, row->path.front())) {
      return {};
    }
  }
  const FoundEntry found = find_entry(scope, {}, row->path.front());
  return found.entry != nullptr && !found.entry->scalar ? found : FoundEntry();
}

bool names_column(Scope& scope, std::span<const std::string> path, bool star) {
  if (path.size() > 1 || star) {
    RangeEntry* entry =
        path.size() == (star ? 1 : 2) ? find_entry(scope, {}, path[0]).entry : nullptr;
    return entry != nullptr && (star || find_in_entry(*entry, path[1], nullptr) != nullptr);
  }
  for (Scope* level = &scope; level != nullptr; level = level->parent) {
    if (has_column(*level, path[0])) {
      return true;
    }
  }
  return find_entry(scope, {}, path[0]).entry != nullptr;
}

ExprPtr variable_named(Scope& scope, const ast::ColumnRef& name) {
  return scope.binder.variables != nullptr && scope.binder.variables->has(name.path)
             ? bind_variable(scope.binder, name.path, names_column(scope, name.path, name.star))
             : nullptr;
}

}  // namespace

NamedValue bind_column(Scope& scope, const ast::Expr& reference) {
  const ast::ColumnRef& column = *reference.as<ast::ColumnRef>();
  const std::span<const std::string> path = column.path;
  if (ExprPtr variable = variable_named(scope, column)) {
    return {path.back(), std::move(variable)};
  }
  if (column.star) {
    return whole_row(scope, require_entry(scope, path), reference.offset);
  }
  if (path.size() == 1) {
    return bind_unqualified(scope, reference, path.front());
  }
  const FoundEntry found = require_entry(scope, path.first(path.size() - 1));
  if (ScopeColumn* match = find_in_entry(*found.entry, path.back(), nullptr)) {
    return use_named_column(scope, *found.owner, *match, reference);
  }
  if (auto value = system_column(scope, found, path.back(), reference.offset)) {
    return *value;
  }
  if (auto value = split_field(scope, found, path.back(), reference.offset)) {
    return *value;
  }
  refuse_absent_column(*found.entry, path.back());
  throw SqlError(sqlstate::kUndefinedColumn, "column {}.{} does not exist", found.entry->name,
                 path.back());
}

ExprPtr bind_column_of_row(Scope& scope, const ast::FieldSelection& selection) {
  const FoundEntry found = find_row(scope, selection);
  ScopeColumn* column =
      found.entry != nullptr ? find_in_entry(*found.entry, selection.name, nullptr) : nullptr;
  if (column == nullptr) {
    return nullptr;
  }
  refuse_row_in_stored_expression(scope);
  if (is_being_renamed(*found.owner, *column)) {
    record_new_name(scope.binder, selection);
  }
  return use_column(scope, *found.owner, *column, selection.argument->offset).expr;
}

std::optional<std::vector<NamedValue>> expand_star(Scope& scope, const ast::Expr& expr) {
  return located(expr.offset, [&]() -> std::optional<std::vector<NamedValue>> {
    if (const auto* column = expr.as<ast::ColumnRef>(); column && column->star) {
      const ExprPtr variable = variable_named(scope, *column);
      return variable ? record_fields(scope.binder, variable)
                      : expand_entries(scope, expr, column->path);
    }
    if (const auto* field = expr.as<ast::FieldSelection>(); field && field->name.empty()) {
      const ExprPtr row = bind_expr(scope, *field->argument);
      record_field_uses(scope.binder, row->type.id);
      std::vector<NamedValue> fields = record_fields(scope.binder, row);
      const RangeEntry* entry = find_row(scope, *field).entry;
      for (std::size_t i = 0; entry != nullptr && i < fields.size(); ++i) {
        fields[i].name = entry->columns[i].name;
      }
      record_star(scope, expr, row->type.id, fields);
      return fields;
    }
    return std::nullopt;
  });
}

bool has_column(Scope& scope, std::string_view name) {
  return find_in_level(scope, name) != nullptr;
}

void record_use(Scope& scope, const ScopeColumn& column) {
  Recording* recording = scope.binder.recording;
  if (recording == nullptr || column.source >= scope.entries.size()) {
    return;
  }
  const RangeEntry& source = scope.entries[column.source];
  if (source.table == nullptr) {
    const auto field = std::ranges::find(source.columns, column.id, &ScopeColumn::id);
    record_field_uses(scope.binder, source.row_type, field - source.columns.begin(), 1);
  } else if (column.origin.number > 0) {
    recording->uses[column.origin.table].insert(column.origin.number - 1);
  }
}

bool is_being_renamed(const Scope& scope, const ScopeColumn& column) {
  const Recording* recording = scope.binder.recording;
  const RangeEntry& source = scope.entries[column.source];
  if (const auto place = renamed_field(scope.binder, source.row_type, column.name)) {
    return *place >= source.aliased_columns && source.columns[*place].id == column.id;
  }
  const catalog::Table* table = source.table;
  // A column alias hides the change, and does not point into the catalog.
  return recording != nullptr && table != nullptr && recording->renaming.relation == table->oid &&
         recording->renaming.column == column.origin.number - 1 &&
         column.name.data() == table->columns[column.origin.number - 1].name.data();
}

void refuse_renaming(const Scope& scope, const ScopeColumn& column) {
  if (is_being_renamed(scope, column)) {
    throw unsupported(
        "renaming a column that a view uses in USING, in a whole row or under a join's alias");
  }
}

}  // namespace baton::sql::binding
