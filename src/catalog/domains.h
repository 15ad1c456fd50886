// What a domain adds to the columns that have it.
#pragma once

#include <vector>

#include "catalog/catalog.h"

namespace baton::catalog {

// The type's domain, then the one that is over, and so on.
std::vector<const Table*> domains_of(types::Type type, const Catalog& catalog);

// Its own, or else its domain's.
const std::string& default_of(const Column& column, const Catalog& catalog);

// One for each column whose domain can refuse a value. It passes, or throws that domain's error.
std::vector<Check> checks_of_domains(const Table& table, const Catalog& catalog);

}  // namespace baton::catalog
