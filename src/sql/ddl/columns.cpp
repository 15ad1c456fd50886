#include "sql/ddl/columns.h"

#include <algorithm>
#include <array>
#include "catalog/side_entry.h"
#include "txn/store.h"
#include "types/scan.h"

#include "base/forms.h"
#include "catalog/change_format.h"
#include "catalog/column_set.h"
#include "catalog/system_columns.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/table_data.h"
#include "sql/parse/parse.h"

namespace baton::sql::ddl {
namespace {

using catalog::Identity;
using types::Type;
using types::TypeId;

std::optional<TypeId> serial_type(const ast::TypeName& type) {
  constexpr std::array<std::pair<std::string_view, TypeId>, 6> kSerials{{
      {"smallserial", TypeId::kInt2},
      {"serial2", TypeId::kInt2},
      {"serial", TypeId::kInt4},
      {"serial4", TypeId::kInt4},
      {"bigserial", TypeId::kInt8},
      {"serial8", TypeId::kInt8},
  }};
  for (const auto& [name, id] : kSerials) {
    if (type.name.schema.empty() && type.name.name == name) {
      if (type.is_array) {
        throw SqlError(sqlstate::kFeatureNotSupported, "array of serial is not implemented");
      }
      return id;
    }
  }
  return std::nullopt;
}

SqlError is_identity_error(const Table& table, const Column& column) {
  return {sqlstate::kSyntaxError, R"(column "{}" of relation "{}" is an identity column)",
          column.name, table.name};
}

}  // namespace

void require_storable(const std::string& column, Type type) {
  const TypeId element = types::element_of(type.id);
  const types::Category category =
      types::type_info(element != TypeId::kInvalid ? element : type.id).category;
  if (category == types::Category::kPseudo || category == types::Category::kUnknown) {
    throw SqlError(sqlstate::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}", column,
                   types::format_type(type));
  }
}

std::string next_value_sql(Oid sequence) {
  return fmt::format("nextval('{}'::regclass)", sequence);
}

void require_free_name(const Edit& edit, const Table& table, std::string_view column) {
  if (table.kind == TableKind::kTable && catalog::is_system_column(column) &&
      !edit.context().is_of_restore) {
    throw SqlError(sqlstate::kDuplicateColumn,
                   "column name \"{}\" conflicts with a system column name", column);
  }
}

namespace {

// As a currency or a country is. Release 0.5.0 would look for it in the order of the columns.
bool is_short_code(const Edit& edit, Type type) {
  constexpr std::int32_t kTypmodOfNoLength = 4;
  constexpr std::int32_t kLongestCode = 8;
  return (type.id == TypeId::kBpchar || type.id == TypeId::kVarchar) && type.typmod > 0 &&
         type.typmod <= kTypmodOfNoLength + kLongestCode &&
         admits(edit.transaction().store().log().version(), NewForm::kSideEntries);
}

}  // namespace

ColumnPosition append_column(const Edit& edit, Table& table, const std::string& name, Type type,
                             bool is_copy) {
  if (!is_copy) {
    require_free_name(edit, table, name);
  }
  if (table.find_column(name)) {
    throw has_storage(table)
        ? duplicate_column(table, name)
        : SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
  }
  if (table.columns.size() >= catalog::kMaxColumns) {
    throw SqlError(sqlstate::kTooManyColumns, "tables can have at most {} columns",
                   catalog::kMaxColumns);
  }
  require_storable(name, type);
  table.columns.push_back({.name = name, .type = type, .stored_first = is_short_code(edit, type)});
  return table.columns.size() - 1;
}

ColumnPosition define_column(Edit& edit, Table& table, const ast::ColumnDefinition& definition,
                             bool is_copy) {
  const std::optional<TypeId> serial = serial_type(definition.type);
  const ColumnPosition position =
      append_column(edit, table, definition.name,
                    serial ? *serial : resolve_type(edit, definition.type), is_copy);
  if (int{serial.has_value()} + int{definition.identity.has_value()} +
          int{definition.default_value || definition.generated} >
      1) {
    throw SqlError(sqlstate::kSyntaxError, R"({} specified for column "{}" of table "{}")",
                   definition.identity ? "both default and identity" : "multiple default values",
                   definition.name, table.name)
        .at(definition.offset);
  }
  table.columns[position].not_null = definition.not_null || serial || definition.identity;
  table.columns[position].storage = catalog::ColumnStorage{definition.storage};
  if (definition.identity) {
    add_identity(edit, table, position, *definition.identity);
  } else if (serial) {
    const Oid sequence = create_owned_sequence(edit, table, position, {});
    set_default(edit, table, position, parse_expression(next_value_sql(sequence)).get());
  } else {
    set_default(edit, table, position, definition.default_value.get());
  }
  return position;
}

void set_storage(Edit& edit, Table& table, ColumnPosition position, std::string_view storage) {
  using enum catalog::ColumnStorage;
  Column& column = table.columns[position];
  const auto is = [&](std::string_view word) { return types::equals_ignoring_case(storage, word); };
  if (!is("plain") && !is("main") && !is("external") && !is("extended") && !is("default")) {
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid storage type \"{}\"", storage);
  }
  if (types::type_info(column.type.id).length > 0) {
    if (!is("plain") && !is("default")) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "column data type {} can only have storage PLAIN",
                     types::format_type(column.type.declared()));
    }
    return;
  }
  column.storage = is("plain")      ? kPlain
                   : is("main")     ? kMain
                   : is("external") ? kExternal
                                    : kDefault;
  if (column.storage != kDefault &&
      !admits(edit.transaction().store().log().version(), NewForm::kSideEntries)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "SET STORAGE needs cluster version 6")
        .with_hint("Run `baton raise-version`.");
  }
}

void clear_default(Column& column) {
  column.default_sql.clear();
  column.default_uses.clear();
  column.default_oid = catalog::kNoOid;
}

void set_default(Edit& edit, Table& table, ColumnPosition position, const ast::Expr* expr) {
  Column& column = table.columns[position];
  if (column.identity != Identity::kNone) {
    throw is_identity_error(table, column);
  }
  if (column.is_generated()) {
    throw SqlError(sqlstate::kSyntaxError, R"(column "{}" of relation "{}" is a generated column)",
                   column.name, table.name);
  }
  clear_default(column);
  const ast::Literal* literal = expr != nullptr ? expr->as<ast::Literal>() : nullptr;
  // NULL is worth keeping only to override a domain's default.
  if (expr == nullptr || (literal != nullptr && literal->kind == ast::Literal::Kind::kNull &&
                          !types::is_row_type(column.type.domain))) {
    return;
  }
  ExpressionDefinition definition = edit.define(*expr, ExpressionUse::kDefault, table, &column);
  column.default_sql = std::move(definition.sql);
  column.default_uses = std::move(definition.relations);
  column.default_oid = edit.new_oid();
}

void set_not_null(Edit& edit, Table& table, ColumnPosition position, bool not_null) {
  Column& column = table.columns[position];
  const Index* primary = table.declared_primary_key();
  if (!not_null && column.identity != Identity::kNone) {
    throw is_identity_error(table, column);
  }
  if (!not_null && primary != nullptr && catalog::contains(primary->uses, position)) {
    throw SqlError(sqlstate::kInvalidTableDefinition, "column \"{}\" is in a primary key",
                   column.name);
  }
  const Index* identity = catalog::identity_index(table);
  if (!not_null && identity != nullptr && catalog::contains(identity->uses, position)) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "column \"{}\" is in index used as replica identity", column.name);
  }
  if (not_null && !column.not_null) {
    validate_not_null(edit, table, position);
  }
  column.not_null = not_null;
}

void add_identity(Edit& edit, Table& table, ColumnPosition position,
                  const ast::Identity& identity) {
  Column& column = table.columns[position];
  const auto refuse = [&](std::string_view reason) {
    return SqlError(sqlstate::kObjectNotInPrerequisiteState, R"(column "{}" of relation "{}" {})",
                    column.name, table.name, reason);
  };
  if (!column.not_null) {
    throw refuse("must be declared NOT NULL before identity can be added");
  }
  if (column.identity != Identity::kNone) {
    throw refuse("is already an identity column");
  }
  if (!column.default_sql.empty() || column.is_generated()) {
    throw refuse("already has a default value");
  }
  column.identity_sequence = create_owned_sequence(edit, table, position, identity.sequence);
  column.identity = identity.always ? Identity::kAlways : Identity::kByDefault;
}

}  // namespace baton::sql::ddl
