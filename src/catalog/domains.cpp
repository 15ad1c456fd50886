#include "catalog/domains.h"

#include <algorithm>

#include "types/io.h"
#include "types/record.h"

namespace baton::catalog {

std::vector<const Table*> domains_of(types::Type type, const Catalog& catalog) {
  std::vector<const Table*> domains;
  while (const Table* domain =
             type.has_domain() ? catalog.find_table(types::object_of(type.domain)) : nullptr) {
    type = domains.emplace_back(domain)->columns[0].type;
  }
  return domains;
}

bool holds_domain(types::Type type, const Catalog& catalog) {
  std::vector<Oid> seen;
  for (std::vector pending{type}; !pending.empty();) {
    const types::Type next = pending.back();
    pending.pop_back();
    if (next.has_domain()) {
      return true;
    }
    const Table* rows =
        types::holds_rows(next.id) ? catalog.find_table(types::object_of(next.id)) : nullptr;
    if (rows != nullptr && std::ranges::count(seen, rows->oid) == 0) {
      seen.push_back(rows->oid);
      std::ranges::transform(rows->columns, std::back_inserter(pending), &Column::type);
    }
  }
  return false;
}

void for_each_in_domain(types::Value value, types::Type type, const Catalog& catalog,
                        absl::FunctionRef<void(const Table&, types::Value, types::Type)> visit) {
  const types::TypeId declared = type.declared().id;
  if (!types::holds_rows(declared)) {
    return;
  }
  const Table* shape = catalog.find_table(types::object_of(declared));
  if (shape == nullptr) {
    throw missing_domain(declared);
  }
  if (shape->kind == TableKind::kDomain && !types::is_array(declared)) {
    for_each_in_domain(value, shape->columns[0].type, catalog, visit);
    visit(*shape, value, type);
  } else if (!value.is_null() && types::is_array(declared)) {
    for (const types::Value element : types::Array::unpack(value).elements) {
      for_each_in_domain(element, types::element_type_of(type), catalog, visit);
    }
  } else if (!value.is_null()) {
    std::vector<types::Field> fields = types::record_fields(value);
    for (std::size_t i = 0; const ColumnPosition position : shape->live_columns()) {
      const types::Type field = shape->columns[position].type;
      for_each_in_domain(types::field_of_type(fields, i++, field.id).value, field, catalog, visit);
    }
  }
}

SqlError missing_domain(types::TypeId domain) {
  return {sqlstate::kUndefinedObject, "type with OID {} does not exist", raw(domain)};
}

bool has_same_rules(const Table& was, const Table& now) {
  const auto rule = [](const Check& check) { return std::pair(check.oid, check.validated); };
  return was.columns[0].not_null == now.columns[0].not_null &&
         was.columns[0].default_sql == now.columns[0].default_sql &&
         std::ranges::equal(was.checks, now.checks, {}, rule, rule);
}

const std::string& default_of(const Column& column, const Catalog& catalog) {
  if (!column.default_sql.empty() || column.is_generated() ||
      !types::is_row_type(column.type.domain)) {
    return column.default_sql;
  }
  const Table* domain = catalog.find_table(types::object_of(column.type.domain));
  if (domain == nullptr) {
    throw missing_domain(column.type.domain);
  }
  return default_of(domain->columns[0], catalog);
}

// A cast checks only a value that does not have the domain yet.
std::string domain_test_of(const Column& column) {
  return fmt::format("num_nulls(coalesce({}, NULL)::{}) >= 0", types::quote_identifier(column.name),
                     types::format_type(column.type.domain));
}

std::vector<Check> checks_of_domains(const Table& table, const Catalog& catalog) {
  const auto can_refuse = [](const Table* domain) {
    return domain->columns[0].not_null || !domain->checks.empty();
  };
  std::vector<Check> checks;
  for (ColumnPosition position = 0; const Column& column : table.columns) {
    if (column.type.has_domain() && !column.dropped &&
        std::ranges::any_of(domains_of(column.type, catalog), can_refuse)) {
      checks.push_back({.sql = domain_test_of(column), .uses = {position}, .immutable = false});
    }
    ++position;
  }
  return checks;
}

}  // namespace baton::catalog
