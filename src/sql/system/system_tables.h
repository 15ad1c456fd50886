// The tables of pg_catalog. Their rows are computed from the statement's catalog.
#pragma once

#include <vector>

#include "catalog/shape.h"

namespace baton::sql::system {

// For catalog::Manager's constructor.
std::vector<catalog::Table> system_tables();

}  // namespace baton::sql::system
