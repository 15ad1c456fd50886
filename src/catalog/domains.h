// What a domain adds to the columns that have it.
#pragma once

#include <vector>

#include "base/error.h"
#include "catalog/catalog.h"

namespace baton::catalog {

// The type's domain, then the one that is over, and so on.
std::vector<const Table*> domains_of(types::Type type, const Catalog& catalog);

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
