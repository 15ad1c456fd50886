// Which routines may call which. Bodies are text, so one may call any whose name it has as a word.
// That goes for views too. A name that is put together for EXECUTE is known by its start.
#pragma once

#include <vector>

#include "catalog/catalog.h"

namespace baton::catalog {

// All that may call one of these routines or read one of these views.
std::vector<const Routine*> callers_of(const Catalog& catalog, std::vector<Oid> changed);

// The routines among `objects`, and all that they may call.
std::vector<const Routine*> routines_reached(const Catalog& catalog, std::vector<Oid> objects);

// The relations that its own body may read.
std::vector<Oid> relations_reached(const Catalog& catalog, const Routine& routine);

// The objects, with all that their domains and composite types use and their routines may call.
std::vector<Oid> objects_reached(const Catalog& catalog, std::vector<Oid> objects);

// Whether a write to the table, or to a partition of it, runs the same functions in both catalogs.
bool runs_same_routines(const Table& table, const Catalog& seen, const Catalog& newest);

// Of all that decides the results of routines_reached().
std::size_t hash_of_routines(const Catalog& catalog, std::vector<Oid> objects);

}  // namespace baton::catalog
