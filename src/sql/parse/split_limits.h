// PostgreSQL reads `(SELECT ... LIMIT 2) OFFSET 1` as if it had no parentheses. libpg_query takes
// the second clause for a repeat of the first, so the parentheses are removed for it.
#pragma once

#include <string>

namespace baton::sql {

// Puts spaces in place of the parentheses round each whole query that LIMIT, OFFSET or FETCH
// follows at once. Returns whether there were any.
bool join_split_limits(std::string& text);

}  // namespace baton::sql
