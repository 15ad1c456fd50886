#include "catalog/newer_rules.h"

#include "catalog/domains.h"
#include "catalog/misfit_index.h"

namespace baton::catalog {

// A rule that cannot be run under the snapshot allows nothing.
bool NewerRules::allows(const Table& was, const Table& now, types::Value value, Arena& arena) try {
  if (value.is_null() && now.columns[0].not_null && !was.columns[0].not_null) {
    return false;
  }
  return std::ranges::all_of(now.checks, [&](const Check& check) {
    if (const auto known = std::ranges::find(was.checks, check.oid, &Check::oid);
        known != was.checks.end() && known->validated == check.validated) {
      return true;
    }
    std::unique_ptr<RowExpression>& test = checks_[check.oid];
    if (!test) {
      test = compiler_.compile(now, check.sql, types::TypeId::kBool);
    }
    const types::Value result = test->evaluate({&value, 1}, arena);
    return result.is_null() || result.as_bool();
  });
} catch (const SqlError& error) {
  if (!is_about_data(error)) {
    throw;
  }
  return false;
}

void NewerRules::require_kept(const WriteContext& context, ColumnPosition column,
                              types::Value value) {
  const types::Type type = table_.columns[column].type;
  if (table_.columns[column].dropped || !holds_domain(type, catalog_)) {
    return;
  }
  const CatalogPtr newest = context.session.newest_catalog();
  for_each_in_domain(value, type, catalog_, [&](const Table& was, types::Value part, types::Type) {
    if (const Table* now = newest->find_table(was.oid);
        now != nullptr && !allows(was, *now, part, context.arena)) {
      throw outdated_shape(was.name);
    }
  });
}

void NewerRules::require_kept(const WriteContext& context, std::span<const types::Value> row) {
  for (std::size_t column = 0; column < table_.columns.size(); ++column) {
    require_kept(context, column, row[column]);
  }
}

}  // namespace baton::catalog
