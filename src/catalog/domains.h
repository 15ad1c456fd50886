// What a domain adds to the columns that have it.
#pragma once

#include <absl/functional/function_ref.h>
#include <vector>

#include "base/error.h"
#include "catalog/catalog.h"

namespace baton::catalog {

// The type's domain, then the one that is over, and so on.
std::vector<const Table*> domains_of(types::Type type, const Catalog& catalog);

// Whether it has a domain, or a field at any depth has.
bool holds_domain(types::Type type, const Catalog& catalog);

// Visits each part of the value that has a domain, once for each of its domains, the innermost
// first.
void for_each_in_domain(types::Value value, types::Type type, const Catalog& catalog,
                        absl::FunctionRef<void(const Table&, types::Value, types::Type)> visit);

// 42704, for a temporary table's domain that another session has dropped.
SqlError missing_domain(types::TypeId domain);

// Whether two versions of a domain allow and supply the same values.
bool has_same_rules(const Table& was, const Table& now);

// Its own, or else its domain's.
const std::string& default_of(const Column& column, const Catalog& catalog);

// A condition that passes, or throws the error of the column's domain.
std::string domain_test_of(const Column& column);
// One of those for each column whose domain can refuse a value.
std::vector<Check> checks_of_domains(const Table& table, const Catalog& catalog);

}  // namespace baton::catalog
