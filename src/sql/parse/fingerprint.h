// Tells statements apart by their words, whatever their constants, case, spacing and comments.
// The text has already been parsed. PostgreSQL's scanner would cost several times as much.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace baton::sql {

std::uint64_t fingerprint(std::string_view text);

// The text with a further parameter, such as $2, for each constant. It ends soon after `max_bytes`.
std::string without_constants(std::string_view text, std::size_t max_bytes);

}  // namespace baton::sql
