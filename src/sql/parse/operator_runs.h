// PostgreSQL's scanner reads to the end of a run of operator characters for each operator or
// comment that starts in it, and cannot be interrupted. So "+-+-+-..." and "/*/*/*..." take
// quadratic time.
#pragma once

#include <string_view>

namespace baton::sql {

// Throws 54000 if that would take much longer than reading the text once.
void check_operator_runs(std::string_view text);

}  // namespace baton::sql
