// Which routines may call which. Bodies are text, so one may call any whose name it has as a word.
#pragma once

#include <vector>

#include "catalog/catalog.h"

namespace baton::catalog {

// The routine itself, and all that may call it.
std::vector<const Routine*> callers_of(const Catalog& catalog, Oid changed);

// The routines among `objects`, and all that they may call.
std::vector<const Routine*> routines_reached(const Catalog& catalog, std::vector<Oid> objects);

// Of all that decides the results of those.
std::size_t hash_of_routines(const Catalog& catalog, std::vector<Oid> objects);

}  // namespace baton::catalog
