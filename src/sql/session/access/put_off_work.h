// Work that one role began runs as that role, whoever the session is when its time comes.
#pragma once

#include "sql/session/environment.h"

namespace baton::sql {

// `settings` are those that the role had. Another role's search path must not bind its names. Any
// other setting that the work makes stays.
void run_for(Environment& env, catalog::Oid role, const Settings& settings,
             absl::FunctionRef<void()> work);

}  // namespace baton::sql
