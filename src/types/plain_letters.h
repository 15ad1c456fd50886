// Text without accents, as PostgreSQL 15's unaccent() gives it.
#pragma once

#include <string>
#include <string_view>

namespace baton::types {

// Characters before `first` or after `last` stay as they are.
std::string without_accents(std::string_view text, char32_t first = 0, char32_t last = 0x10FFFF);

}  // namespace baton::types
