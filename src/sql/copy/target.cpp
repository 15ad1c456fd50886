#include "sql/copy/target.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/generated_columns.h"

namespace baton::sql::copy {

Target resolve_target(const ast::Copy& copy, const Options& options,
                      const catalog::Catalog& catalog, catalog::SearchPath search_path) {
  using catalog::TableKind;
  const catalog::Table& table =
      catalog.resolve_table(copy.table.schema, copy.table.name, search_path);
  if (table.kind != TableKind::kTable && (copy.from || table.kind != TableKind::kSystem)) {
    const std::string_view kind = table.kind == TableKind::kView       ? "view"
                                  : table.kind == TableKind::kSequence ? "sequence"
                                                                       : "system table";
    throw SqlError(sqlstate::kWrongObjectType, "cannot copy {} {} \"{}\"",
                   copy.from ? "to" : "from", kind, table.name)
        .with_hint(copy.from ? "" : "Try the COPY (SELECT ...) TO variant.");
  }
  if (copy.from ? table.is_materialized() : table.partitioning || table.is_materialized()) {
    throw SqlError(sqlstate::kWrongObjectType, "cannot copy {} {} \"{}\"",
                   copy.from ? "to" : "from",
                   table.partitioning ? "partitioned table" : "materialized view", table.name)
        .with_hint(copy.from ? "" : "Try the COPY (SELECT ...) TO variant.");
  }
  if (copy.columns.empty()) {
    Target target{&table, table.live_columns()};
    std::erase_if(target.columns, [&](auto column) {
      return table.columns[column].is_generated() && !options.keep_generated;
    });
    return target;
  }
  Target target{&table};
  for (const std::string& name : copy.columns) {
    const auto position = table.find_column(name);
    if (!position) {
      throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                     name, table.name);
    }
    const bool is_streamed = options.for_subscriber && !copy.from &&
                             catalog::contains(catalog::published_columns(table), *position);
    if (table.columns[*position].is_generated() && !options.keep_generated && !is_streamed) {
      throw SqlError(sqlstate::kInvalidColumnReference, "column \"{}\" is a generated column", name)
          .with_detail("Generated columns cannot be used in COPY.");
    }
    if (std::ranges::count(target.columns, *position) != 0) {
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
    target.columns.push_back(*position);
  }
  for (const catalog::ColumnPosition column : table.live_columns()) {
    if (options.keep_generated && table.columns[column].is_generated() &&
        std::ranges::count(target.columns, column) == 0) {
      throw SqlError(sqlstate::kInvalidColumnReference,
                     "KEEP_GENERATED needs the generated column \"{}\"",
                     table.columns[column].name);
    }
  }
  return target;
}

ast::QueryPtr query_of(const ast::Copy& copy, const Target& target) {
  ast::Select select;
  const auto add_target = [&](ast::ColumnRef column) {
    select.targets.push_back({std::make_shared<ast::Expr>(ast::Expr{std::move(column)})});
  };
  if (copy.columns.empty() && target.columns == target.table->live_columns()) {
    add_target({.star = true});
  } else {
    for (const catalog::ColumnPosition column : target.columns) {
      add_target({.path = {target.table->columns[column].name}});
    }
  }
  select.from.push_back(std::make_shared<ast::FromItem>(ast::FromItem{ast::FromTable{copy.table}}));
  return std::make_shared<ast::Query>(ast::Query{.body = std::move(select)});
}

}  // namespace baton::sql::copy
