// The names by which PL/pgSQL knows errors.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/sql_state.h"

namespace baton::sql {

// A few names have two codes. Throws 42704 for an unknown one.
std::vector<std::string> codes_of_condition(std::string_view name);

bool is_sqlstate(std::string_view text);

// An SqlState only points to its code, so this keeps a copy. Throws 54000 once it has too many.
SqlState lasting_state(std::string_view code);

}  // namespace baton::sql
