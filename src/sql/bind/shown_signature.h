// Prints a routine's parameters and result as PostgreSQL does.
#pragma once

#include <string>

#include "catalog/catalog.h"

namespace baton::sql {

// `for_identity` leaves out the defaults.
std::string routine_arguments(const catalog::Routine& routine, bool for_identity,
                              const catalog::Catalog& catalog, catalog::SearchPath path);
std::string routine_result(const catalog::Routine& routine, const catalog::Catalog& catalog,
                           catalog::SearchPath path);

}  // namespace baton::sql
