#include "sql/session/old_releases/lost_domains.h"

#include <algorithm>

#include "catalog/domains.h"
#include "catalog/partitions.h"
#include "sql/ddl/constraints.h"
#include "sql/parse/parse.h"

namespace baton::sql::ddl {
namespace {

types::TypeId domain_in_root(const Table& partition, const Column& column,
                             const catalog::Catalog& catalog) {
  const Table& root = *catalog::lineage_of(catalog, partition).back();
  const auto position = root.find_column(column.name);
  return position && !column.dropped ? root.columns[*position].type.domain : column.type.domain;
}

}  // namespace

bool differs_in_domains(const Table& partition, const catalog::Catalog& catalog) {
  return partition.partition_of != catalog::kNoOid &&
         std::ranges::any_of(partition.columns, [&](const Column& column) {
           return column.type.domain != domain_in_root(partition, column, catalog);
         });
}

void take_domains_of_table(Edit& edit, Table& partition) {
  const CatalogPtr newest = edit.catalog();
  for (const ColumnPosition position : partition.live_columns()) {
    const Column old = partition.columns[position];
    const types::TypeId domain = domain_in_root(partition, old, *newest);
    partition.columns[position].type.domain = domain;
    if (old.type.has_domain() && old.type.domain != domain && !partition.partitioning) {
      add_constraint(edit, partition,
                     {.check = parse_expression(catalog::domain_test_of(old)), .not_valid = true});
      partition.checks.back().validated = false;
    }
  }
  edit.save(partition);
}

}  // namespace baton::sql::ddl
