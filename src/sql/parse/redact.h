#pragma once

#include <string>
#include <string_view>

namespace baton::sql {

// The text as it may be logged or shown to others. Whatever follows the letters PASSWORD
// is left out, so that a statement which does not parse gives nothing away either.
std::string shown_text(std::string_view text, std::size_t max_bytes);

}  // namespace baton::sql
