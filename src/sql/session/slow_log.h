#pragma once

#include "sql/session/environment.h"

namespace baton::sql {

// Logs the session's statement if it has run for log_min_duration_statement. Neither parameters nor
// passwords are logged.
void log_if_slow(const Environment& env);

}  // namespace baton::sql
