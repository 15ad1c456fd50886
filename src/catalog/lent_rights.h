// Whoever can change a routine or a domain has the rights of each role that runs it.
#pragma once

#include <vector>

#include "catalog/catalog.h"

namespace baton::catalog {

// Whether running the objects as `role` would give its rights to one who is no member of it.
bool lends_rights_of(Oid role, const Catalog& catalog, std::vector<Oid> objects);

}  // namespace baton::catalog
