// Whoever can change a routine or a domain has the rights of each role that runs it.
#pragma once

#include <vector>

#include "catalog/catalog.h"

namespace baton::catalog {

// Whether running the objects as `role` would give its rights to one who is no member of it.
bool lends_rights_of(Oid role, const Catalog& catalog, std::vector<Oid> objects);

// Whether the owner of `object` has all the rights of the owner of `other`.
bool has_owners_rights(const Rights& rights, Oid object, Oid other);

// Whether the table makes its partitions compute this for the rows that they hold.
bool imposes(const Table& table, std::string_view sql, bool for_index);

}  // namespace baton::catalog
