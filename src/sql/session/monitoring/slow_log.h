#pragma once

#include "sql/session/environment.h"

namespace baton::sql {

// Logs the session's statement if it has run for log_min_duration_statement. Neither parameters nor
// passwords are logged. `idle` is how much of the time since its start went to waiting for
// messages.
void log_if_slow(const Environment& env, std::chrono::microseconds idle);

}  // namespace baton::sql
