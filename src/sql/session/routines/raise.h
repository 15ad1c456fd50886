// The errors and notices that PL/pgSQL raises, and what its handlers see of them.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "sql/session/routines/embedded.h"

namespace baton::sql::routines {

// Throws, or sends a notice. `text_of` evaluates an expression, and gives nothing for NULL.
void raise(Environment& env, const pl::Raise& step,
           absl::FunctionRef<std::optional<std::string>(pl::SqlId)> text_of);

bool handles(const pl::Handler& handler, const SqlError& error);

// An item of GET STACKED DIAGNOSTICS.
std::string_view diagnostic_of(const SqlError& error, std::string_view item);

}  // namespace baton::sql::routines
