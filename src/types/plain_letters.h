// Text without accents, as PostgreSQL 15's unaccent() gives it.
#pragma once

#include <string>
#include <string_view>

namespace baton::types {

std::string without_accents(std::string_view text);

}  // namespace baton::types
