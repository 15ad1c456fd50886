#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace baton::types {

// The schemas in the text of that setting. Empty if a quote is left open.
std::optional<std::vector<std::string>> split_search_path(std::string_view text);

}  // namespace baton::types
