// baton_rows_at(): a table as it was in another snapshot, inside any statement.
//
// The rows come from an ordinary query, which is bound against that snapshot's catalog, authorized
// and run as an importer's would be. So no rule about rights, policies or shapes is repeated here.
#pragma once

#include "types/registry.h"

namespace baton::sql {

// The binder takes its calls in FROM. Anywhere else it is refused.
void add_past_rows_function(types::Registry& registry);

}  // namespace baton::sql
