// The ways into a routine: from an expression, CALL and DO.
#pragma once

#include <vector>

#include "sql/session/environment.h"

namespace baton::sql::routines {

// The functions that bound/routine_call.h names, and pg_trigger_depth().
void add_functions(types::Registry& registry);

// `arguments` is the record that the query of an ast::Call gave, in the frame's catalog. Returns a
// record of the procedure's outputs, if it has any. They stay whole (bound/whole_results.h).
types::Value run_procedure(Environment& env, catalog::Oid oid, types::Value arguments,
                           bool may_commit, Arena& arena);
// For each output, which of the call's written arguments it is.
std::vector<std::size_t> places_of_outputs(const catalog::Routine& routine, types::Value arguments);

// Added to the OID in a call for which another role's right has been checked, as an aggregate's
// owner's is for its steps.
inline constexpr std::int64_t kCallIsGranted = std::int64_t{1} << 32;

// Throws 42501 unless the session may run it. It lasts as long as the plan that has the call.
const catalog::Routine& callable(Environment& env, std::int64_t oid_and_mark);

void run_block(Environment& env, const std::string& body, bool may_commit);

}  // namespace baton::sql::routines
