#pragma once

#include "types/registry.h"

namespace baton::sql {

// The functions that tell of the session and its node, such as current_setting and pg_sleep.
void add_session_functions(types::Registry& registry);
void add_transaction_functions(types::Registry& registry);
void add_advisory_functions(types::Registry& registry);

}  // namespace baton::sql
