// Finds a key at the top of a jsonb object without stepping through the members before it.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace baton::types::json {

// `key` is as canonical text spells it, without its quotes. Gives where its value starts, or npos
// if the object lacks it. Nothing if it meets an escape first, which it cannot read past.
std::optional<std::size_t> search_for_key(std::string_view object, std::string_view key);

}  // namespace baton::types::json
