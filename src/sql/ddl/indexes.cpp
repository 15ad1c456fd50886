#include "sql/ddl/indexes.h"

#include <algorithm>

#include "catalog/column_set.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "sql/ddl/inheritance.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/row_order.h"
#include "sql/ddl/storage_options.h"
#include "sql/ddl/table_data.h"
#include "sql/parse/parse.h"
#include "types/ordering.h"
#include "types/range.h"

namespace baton::sql::ddl {
namespace {

// Sets the part's type and nullability, and adds the columns that it reads to `uses`.
void resolve_part(Edit& edit, const Table& table, catalog::IndexPart& part, const ast::Expr* expr,
                  std::vector<ColumnPosition>& uses) {
  if (part.column) {
    const Index* primary = table.primary_key();
    part.type = table.columns[*part.column].type;
    part.nullable = primary == nullptr || !catalog::contains(primary->uses, *part.column);
    catalog::merge_columns(uses, {&*part.column, 1});
  } else {
    ExpressionDefinition definition = edit.define(*expr, ExpressionUse::kIndexKey, table);
    part.type = definition.type;
    part.expression_sql = std::move(definition.sql);
    catalog::merge_columns(uses, definition.columns);
  }
}

types::TokenKind tokens_for(types::TypeId type, std::string_view operator_class) {
  using enum types::TokenKind;
  const bool is_json = type == types::TypeId::kJsonb;
  for (const types::TokenKind named : {kJsonPaths, kTrigrams}) {
    if (operator_class == operator_class_for(named)) {
      const bool fits = named == kJsonPaths
                            ? is_json
                            : type == types::TypeId::kText || type == types::TypeId::kVarchar;
      return fits ? named
                  : throw SqlError(sqlstate::kDatatypeMismatch,
                                   "operator class \"{}\" does not accept data type {}",
                                   operator_class, types::format_type(type));
    }
  }
  return is_json ? kJson : types::is_array(type) ? kElements : kWhole;
}

void choose_operator_class(catalog::IndexPart& part, bool inverted, std::string_view written) {
  if (types::find_ordering(part.type.id) == nullptr) {
    throw SqlError(sqlstate::kUndefinedObject,
                   "data type {} has no default operator class for access method \"{}\"",
                   types::format_type(part.type.id), inverted ? "gin" : "btree");
  }
  if (const types::TokenKind tokens = tokens_for(part.type.id, written); inverted) {
    part.tokens = tokens;
  } else if (!operator_class_for(tokens).empty()) {
    throw SqlError(sqlstate::kUndefinedObject,
                   R"(operator class "{}" does not exist for access method "btree")", written);
  }
}

// `((a))` is the column itself.
std::string_view column_name(const ast::IndexKey& key) {
  const ast::ColumnRef* reference = key.expr ? key.expr->as<ast::ColumnRef>() : nullptr;
  return reference != nullptr && reference->path.size() == 1 && !reference->star
             ? reference->path.front()
             : key.column;
}

std::string_view key_name(const ast::IndexKey& key, const catalog::Catalog& catalog) {
  if (!column_name(key).empty()) {
    return column_name(key);
  }
  const ast::FunctionCall* call = key.expr->as<ast::FunctionCall>();
  if (call == nullptr) {
    return "expr";
  }
  const catalog::Routine* stored =
      catalog.find_routine(catalog::stored_oid(call->name.name, catalog::kRoutineNamePrefix));
  return stored != nullptr ? stored->name : call->name.name;
}

}  // namespace

std::string_view operator_class_for(types::TokenKind tokens) {
  return tokens == types::TokenKind::kJsonPaths  ? "jsonb_path_ops"
         : tokens == types::TokenKind::kTrigrams ? "gin_trgm_ops"
                                                 : "";
}

Index define_index(Edit& edit, const Table& table, std::span<const ast::IndexKey> keys,
                   const ast::Names& included, const ast::ExprPtr& predicate, bool inverted) {
  if (keys.size() + included.size() > catalog::kMaxIndexParts) {
    throw SqlError(sqlstate::kTooManyColumns, "cannot use more than {} columns in an index",
                   catalog::kMaxIndexParts);
  }
  Index index;
  for (const ast::IndexKey& key : keys) {
    catalog::IndexPart part{.descending = key.descending, .nulls_first = key.nulls_first};
    if (const std::string_view name = column_name(key); !name.empty()) {
      part.column = table.find_column(name);
      if (!part.column) {
        throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", name);
      }
    }
    resolve_part(edit, table, part, key.expr.get(), index.uses);
    choose_operator_class(part, inverted, key.operator_class);
    index.parts.push_back(std::move(part));
  }
  for (const std::string& name : included) {
    index.included.push_back(require_column(table, name));
  }
  if (predicate) {
    ExpressionDefinition definition =
        edit.define(*predicate, ExpressionUse::kIndexPredicate, table);
    index.predicate_sql = std::move(definition.sql);
    catalog::merge_columns(index.uses, definition.columns);
  }
  index.oid = edit.new_oid();
  return index;
}

std::string keys_name(std::span<const ast::IndexKey> keys, const ast::Names& included,
                      const catalog::Catalog& catalog) {
  std::string name;
  for (const ast::IndexKey& key : keys) {
    name += name.empty() ? "" : "_";
    name += key_name(key, catalog);
  }
  for (const std::string& column : included) {
    name += "_" + column;
  }
  return name;
}

void require_range_to_overlap(const Index& index) {
  if (index.excludes_overlaps && !types::is_range(index.parts.back().type.id)) {
    throw unsupported("&& on anything but a range in an exclusion constraint");
  }
}

void refresh_index_parts(Edit& edit, Table& table) {
  for (Index& index : table.indexes) {
    for (catalog::IndexPart& part : index.parts) {
      const ast::ExprPtr expr = part.column ? nullptr : parse_expression(part.expression_sql);
      resolve_part(edit, table, part, expr.get(), index.uses);
      choose_operator_class(part, index.is_inverted(), operator_class_for(part.tokens));
    }
    require_range_to_overlap(index);
    if (index.is_partial()) {
      edit.define(*parse_expression(index.predicate_sql), ExpressionUse::kIndexPredicate, table);
    }
  }
}

std::optional<Index> plan_index(Edit& edit, const Table& table, const ast::CreateIndex& statement) {
  const auto has_order = [](const ast::IndexKey& key) { return key.descending || key.nulls_first; };
  if (statement.inverted && (statement.unique || !statement.included.empty() ||
                             std::ranges::any_of(statement.keys, has_order))) {
    throw unsupported("UNIQUE, INCLUDE or an order in a \"gin\" index");
  }
  Index index = define_index(edit, table, statement.keys, statement.included, statement.where,
                             statement.inverted);
  index.nulls_distinct = statement.nulls_distinct;
  index.unique = statement.unique;
  set_options(index.options, statement.storage);
  index.name = statement.name;
  if (index.name.empty()) {
    index.name =
        edit.claim_new_name(table.schema, table.name,
                            keys_name(statement.keys, statement.included, *edit.catalog()), "idx");
  } else if (!edit.claim(table.schema, index.name, statement.if_not_exists)) {
    return std::nullopt;
  }
  return index;
}

void create_index(Edit& edit, const ast::CreateIndex& statement) {
  Locked locked = edit.lock(statement.table, false).value();
  require_kind(locked, locked.table.is_materialized() ? ast::ObjectKind::kMaterializedView
                                                      : ast::ObjectKind::kTable);
  Table& table = locked.table;
  edit.require_create_in(table.schema);
  edit.require_no_deferred_checks(table, "CREATE INDEX");
  if (std::optional<Index> index = plan_index(edit, table, statement)) {
    build_index(edit, table, *index);
    index->readable =
        index->readable && (!statement.table.only || catalog::partitions_of(table).empty());
    table.indexes.push_back(*std::move(index));
    choose_row_order_for(edit, table, table.indexes.back());
    require_keys_within_partitions(table);
    edit.save(table);
    pass_down(edit, table.oid);
  }
}

}  // namespace baton::sql::ddl
