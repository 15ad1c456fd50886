#pragma once

#include "types/registry.h"

namespace baton::sql::routines {

// The one aggregate that runs every user's, as bound/routine_call.h names it.
void add_aggregate_runner(types::Registry& registry);

}  // namespace baton::sql::routines
