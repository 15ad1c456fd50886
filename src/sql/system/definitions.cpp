#include "sql/system/definitions.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "catalog/extensions.h"
#include "sql/bind/definition.h"
#include "sql/bind/shown_expression.h"
#include "sql/ddl/indexes.h"
#include "sql/parse/parse.h"
#include "types/io.h"

namespace baton::sql::system {
namespace {

using catalog::KeyAction;
using types::quote_identifier;

std::string column_list(const catalog::Table& table,
                        std::span<const catalog::ColumnPosition> columns) {
  std::vector<std::string> names;
  for (const catalog::ColumnPosition position : columns) {
    names.push_back(quote_identifier(table.columns[position].name));
  }
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string include_clause(const catalog::Table& table, const catalog::Index* index) {
  return index != nullptr && !index->included.empty()
             ? " INCLUDE " + column_list(table, index->included)
             : "";
}

std::string_view nulls_clause(const catalog::Index* index) {
  return index != nullptr && !index->nulls_distinct ? " NULLS NOT DISTINCT" : "";
}

std::string with_clause(std::span<const std::string> options) {
  std::vector<std::string> items;
  for (const std::string_view option : options) {
    const std::size_t equals = option.find('=');
    items.push_back(fmt::format("{}={}", quote_identifier(option.substr(0, equals)),
                                types::quote_literal(option.substr(equals + 1))));
  }
  return items.empty() ? "" : fmt::format(" WITH ({})", fmt::join(items, ", "));
}

std::string action_clause(std::string_view event, KeyAction action) {
  switch (action) {
    case KeyAction::kRestrict:
      return fmt::format(" ON {} RESTRICT", event);
    case KeyAction::kCascade:
      return fmt::format(" ON {} CASCADE", event);
    case KeyAction::kSetNull:
      return fmt::format(" ON {} SET NULL", event);
    case KeyAction::kSetDefault:
      return fmt::format(" ON {} SET DEFAULT", event);
    default:
      return "";
  }
}

// Whether it is printed inside parentheses that it needs only as part of another expression.
bool is_wrapped(const ast::Expr& expr) {
  return expr.as<ast::Operator>() || expr.as<ast::ArrayComparison>() || expr.as<ast::Logical>() ||
         expr.as<ast::IsTest>() || expr.as<ast::IsDistinct>() || expr.as<ast::InList>() ||
         expr.as<ast::Between>();
}

}  // namespace

std::vector<catalog::IndexPart> listed_parts(catalog::Relation index) {
  std::vector<catalog::IndexPart> parts = index.index->parts;
  for (const catalog::ColumnPosition position : index.index->included) {
    parts.push_back({.column = position, .type = index.table->columns[position].type});
  }
  return parts;
}

// Several are shown as a row, so that the text is still one expression.
std::string index_expressions(const catalog::Index& index) {
  std::vector<std::string_view> expressions;
  for (const catalog::IndexPart& part : index.parts) {
    if (!part.column) {
      expressions.push_back(part.expression_sql);
    }
  }
  const std::string list = fmt::to_string(fmt::join(expressions, ", "));
  return expressions.size() > 1 ? "ROW(" + list + ")" : list;
}

std::string Definitions::expression(std::string_view sql, const catalog::Table* table) const {
  return show_expression(sql, table, catalog_, path_, pretty_);
}

std::string Definitions::trigger_condition(std::string_view sql) const {
  const std::string text = display_expression(sql, catalog_, path_);
  return pretty_ && is_wrapped(*parse_expression(text)) ? text.substr(1, text.size() - 2) : text;
}

std::string Definitions::qualified_name(const catalog::Table& table) const {
  return quote_identifier(catalog_.schema_name(table.schema)) + "." + quote_identifier(table.name);
}

std::string Definitions::index_part(const catalog::Table& table,
                                    const catalog::IndexPart& part) const {
  if (part.column) {
    return quote_identifier(table.columns[*part.column].name);
  }
  const std::string text = expression(part.expression_sql, &table);
  const ast::ExprPtr parsed = parse_expression(text);
  return parsed->as<ast::FunctionCall>() || parsed->as<ast::SpecialCall>() ? text
                                                                           : "(" + text + ")";
}

std::string Definitions::index(catalog::Relation index) const {
  const catalog::Index& shape = *index.index;
  std::vector<std::string> parts;
  for (const catalog::IndexPart& part : shape.parts) {
    parts.push_back(index_part(*index.table, part) + (part.descending ? " DESC" : ""));
    if (const std::string_view name = ddl::operator_class_for(part.tokens); !name.empty()) {
      const catalog::Schema* home = part.tokens == types::TokenKind::kTrigrams
                                        ? catalog::schema_with_extension(catalog_, "pg_trgm")
                                        : nullptr;
      const bool is_hidden = home != nullptr && std::ranges::count(path_, home->name) == 0;
      parts.back() +=
          fmt::format(" {}{}", is_hidden ? quote_identifier(home->name) + "." : "", name);
    }
    if (part.nulls_first != part.descending) {
      parts.back() += part.nulls_first ? " NULLS FIRST" : " NULLS LAST";
    }
  }
  return fmt::format(
      "CREATE {}INDEX {} ON {}{} USING {} ({}){}{}{}{}",
      shape.is_declared_unique() ? "UNIQUE " : "", quote_identifier(shape.name),
      index.table->partitioning ? "ONLY " : "",
      pretty_ ? regclass_name({index.table}, catalog_, path_) : qualified_name(*index.table),
      shape.is_inverted()       ? "gin"
      : shape.excludes_overlaps ? "gist"
                                : "btree",
      fmt::join(parts, ", "), include_clause(*index.table, &shape), nulls_clause(&shape),
      with_clause(shape.options),
      shape.is_partial() ? " WHERE " + expression(shape.predicate_sql, index.table) : "");
}

std::string Definitions::constraint(const Constraint& constraint) const {
  if (const catalog::Index* index = constraint.index; index != nullptr && index->is_exclusion()) {
    std::vector<std::string> parts;
    parts.reserve(index->parts.size());
    for (const catalog::IndexPart& part : index->parts) {
      parts.push_back(index_part(*constraint.table, part));
    }
    return fmt::format(
        "EXCLUDE USING {} ({} WITH {}){}", index->excludes_overlaps ? "gist" : "btree",
        fmt::join(parts, " WITH =, "), index->excludes_overlaps ? "&&" : "=",
        index->is_partial() ? " WHERE (" + expression(index->predicate_sql, constraint.table) + ")"
                            : "");
  }
  return fmt::format(
      "{}{} {}{}{}{}{}{}", constraint_keyword(constraint), nulls_clause(constraint.index),
      constraint.check != nullptr ? "(" + expression(constraint.check->sql, constraint.table) + ")"
                                  : column_list(*constraint.table, constraint.columns),
      include_clause(*constraint.table, constraint.index),
      constraint.foreign_key != nullptr ? foreign_key(*constraint.foreign_key) : "",
      constraint.is_deferrable() ? " DEFERRABLE" : "",
      constraint.is_deferred() ? " INITIALLY DEFERRED" : "",
      constraint.validated ? "" : " NOT VALID");
}

std::string Definitions::foreign_key(const catalog::ForeignKey& key) const {
  const catalog::Table& parent = catalog_.table(key.parent);
  return fmt::format(" REFERENCES {}{}{}{}{}", regclass_name({&parent}, catalog_, path_),
                     column_list(parent, key.parent_columns), key.match_full ? " MATCH FULL" : "",
                     action_clause("UPDATE", key.on_update),
                     action_clause("DELETE", key.on_delete));
}

// The text has to give the view's column names, which need not be its query's.
std::string Definitions::view(const catalog::Table& view) const {
  const std::string text = display_view(view.view_sql, catalog_, path_);
  const std::vector<bound::OutputColumn> output = describe_view(view, catalog_);
  if (std::ranges::equal(output, view.columns, {}, &bound::OutputColumn::name,
                         &catalog::Column::name)) {
    return fmt::format(" {};", text);
  }
  return fmt::format(" SELECT * FROM ({}) AS {} {};", text, quote_identifier(view.name),
                     column_list(view, view.live_columns()));
}

}  // namespace baton::sql::system
