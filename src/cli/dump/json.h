// The JSON form of a manifest, which machines that share a dump also send each other.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/dump/manifest.h"

namespace baton::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RoleDefinition, name, creation, once_all_exist)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Definitions, roles, before_rows, indexes,
                                                after_indexes, views, after_views, privileges,
                                                database_privileges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Digest, rows, bytes, xxh3)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Part, file, table, columns, range, digest, place)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, definitions, parts)

}  // namespace baton::cli
