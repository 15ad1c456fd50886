// Composite types, functions, procedures and triggers, as steps of a dump.
#pragma once

#include "cli/dump/definitions.h"

namespace baton::cli {

// Over pg_proc as `p`: those that a dump tries to carry.
inline constexpr std::string_view kCarriedRoutine =
    "(p.prokind IN ('f', 'p') AND p.prolang IN (SELECT oid FROM pg_catalog.pg_language WHERE "
    "lanname IN ('sql', 'plpgsql')) OR p.oid IN (SELECT aggfnoid FROM pg_catalog.pg_aggregate "
    "WHERE aggkind = 'n' AND NOT aggfinalextra))";

// Over pg_proc or pg_type, given its name in the query.
std::string is_not_of_extension(std::string_view alias);

// Call after the enums and sequences, and before the tables, which may call them. One that needs a
// table's or view's row type is made with the views.
void read_routines(Connection& connection, Definitions& definitions);

// They are made last, so that no restored row fires one.
void read_triggers(Connection& connection, Schema& schema);

bool is_carried_extension(std::string_view name);

}  // namespace baton::cli
