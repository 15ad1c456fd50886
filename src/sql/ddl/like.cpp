#include "sql/ddl/like.h"

#include "sql/ddl/indexes.h"
#include "sql/parse/parse.h"

namespace baton::sql::ddl {
namespace {

ast::ExprPtr parsed_for_like(const std::string& sql) {
  return sql.empty() ? nullptr : parse_expression(sql);
}

ast::Names names_of(const Table& table, const std::vector<ColumnPosition>& columns) {
  ast::Names names;
  for (const ColumnPosition position : columns) {
    names.push_back(table.columns[position].name);
  }
  return names;
}

void expand(const catalog::Catalog& catalog, const Table& source, const ast::Like& like,
            ExpandedTable& into) {
  auto place = into.table.columns.begin() + like.position;
  for (const ColumnPosition position : source.live_columns()) {
    const Column& column = source.columns[position];
    place = into.table.columns.insert(place, copy_column(catalog, column, like)) + 1;
    if (like.comments && !column.comment.empty()) {
      into.comments.push_back(
          {.part = ast::ObjectPart::kColumn, .part_name = column.name, .text = column.comment});
    }
  }
  for (const catalog::Check& check : source.checks) {
    if (like.checks) {
      into.table.constraints.push_back({.name = check.name, .check = parsed_for_like(check.sql)});
    }
  }
  for (const Index& index : source.indexes) {
    if (like.indexes && (index.readable || index.fault != catalog::IndexFault::kNone)) {
      copy_index(source, index, into);
    }
  }
}

}  // namespace

ast::ColumnDefinition copy_column(const catalog::Catalog& catalog, const Column& column,
                                  const ast::Like& like) {
  const ast::ExprPtr cast = parse_expression("NULL::" + types::format_type(column.type.declared()));
  ast::ColumnDefinition copy{
      .name = column.name, .type = cast->as<ast::Cast>()->type, .not_null = column.not_null};
  if (column.type.typmod < 0) {
    copy.type.modifiers.clear();  // A bare "character" reads back as character(1).
  }
  if (like.defaults) {
    copy.default_value = parsed_for_like(column.default_sql);
  }
  if (like.storage) {
    copy.storage = raw(column.storage);
  }
  if (like.generated) {
    copy.generated = parsed_for_like(column.generated_sql);
  }
  if (like.identity && column.identity != catalog::Identity::kNone) {
    const catalog::Sequence& sequence = catalog.table(column.identity_sequence).sequence;
    copy.identity = {column.identity == catalog::Identity::kAlways,
                     {.increment = sequence.increment,
                      .min_value = sequence.min,
                      .max_value = sequence.max,
                      .start = sequence.start,
                      .cache = sequence.cache,
                      .cycle = sequence.cycle}};
  }
  return copy;
}

void copy_index(const Table& source, const Index& index, ExpandedTable& into) {
  ast::Options storage;
  for (const std::string& option : index.options) {
    const std::size_t equals = option.find('=');
    storage.push_back({option.substr(0, equals), option.substr(equals + 1)});
  }
  if (index.constraint != catalog::IndexConstraint::kNone && !index.is_exclusion()) {
    using Kind = ast::Constraint::Kind;
    into.table.constraints.push_back(
        {.kind = index.is_declared_primary() ? Kind::kPrimaryKey : Kind::kUnique,
         .columns = names_of(source, index.uses),
         .included = names_of(source, index.included),
         .nulls_distinct = index.nulls_distinct,
         .storage = storage,
         .timing = static_cast<ast::Timing>(index.timing)});
    return;
  }
  ast::CreateIndex copy{.unique = index.unique,
                        .included = names_of(source, index.included),
                        .nulls_distinct = index.nulls_distinct,
                        .where = parsed_for_like(index.predicate_sql),
                        .storage = storage,
                        .inverted = index.is_inverted()};
  for (const catalog::IndexPart& part : index.parts) {
    copy.keys.push_back({part.column ? source.columns[*part.column].name : "",
                         parsed_for_like(part.expression_sql), part.descending, part.nulls_first,
                         std::string(operator_class_for(part.tokens))});
  }
  if (index.is_exclusion()) {
    into.table.constraints.push_back({.kind = ast::Constraint::Kind::kExclusion,
                                      .check = copy.where,
                                      .excluded = copy.keys,
                                      .excludes_overlaps = index.excludes_overlaps});
    return;
  }
  into.indexes.push_back(std::move(copy));
}

ExpandedTable expand_likes(Edit& edit, const ast::CreateTable& statement) {
  ExpandedTable expanded{statement};
  expanded.table.likes.clear();
  // From the last, so that the positions of the others still hold.
  for (auto like = statement.likes.rbegin(); like != statement.likes.rend(); ++like) {
    const CatalogPtr newest = edit.catalog();
    const Table& source = edit.resolve_table(*newest, like->table);
    edit.authority(*newest).require(source, catalog::kSelect);
    edit.require_same_in_snapshot(source);
    expand(*newest, source, *like, expanded);
  }
  return expanded;
}

}  // namespace baton::sql::ddl
