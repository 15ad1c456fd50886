#include "catalog/domains.h"

#include <algorithm>

#include "types/io.h"

namespace baton::catalog {

std::vector<const Table*> domains_of(types::Type type, const Catalog& catalog) {
  std::vector<const Table*> domains;
  while (const Table* domain =
             type.has_domain() ? catalog.find_table(types::object_of(type.domain)) : nullptr) {
    type = domains.emplace_back(domain)->columns[0].type;
  }
  return domains;
}

const std::string& default_of(const Column& column, const Catalog& catalog) {
  return column.default_sql.empty() && !column.is_generated() &&
                 types::is_row_type(column.type.domain)
             ? default_of(catalog.table(types::object_of(column.type.domain)).columns[0], catalog)
             : column.default_sql;
}

std::vector<Check> checks_of_domains(const Table& table, const Catalog& catalog) {
  const auto can_refuse = [](const Table* domain) {
    return domain->columns[0].not_null || !domain->checks.empty();
  };
  std::vector<Check> checks;
  for (ColumnPosition position = 0; const Column& column : table.columns) {
    if (column.type.has_domain() && !column.dropped &&
        std::ranges::any_of(domains_of(column.type, catalog), can_refuse)) {
      checks.push_back(
          {.sql = fmt::format("num_nulls({}::{}) >= 0", types::quote_identifier(column.name),
                              types::format_type(column.type.domain)),
           .uses = {position},
           .immutable = true});
    }
    ++position;
  }
  return checks;
}

}  // namespace baton::catalog
