// Small secrets for a place that others can read and change. The key has 32 bytes.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace baton {

std::string seal(std::string_view key, std::string_view plain);
// Nothing, unless it is exactly what seal() gave for this key.
std::optional<std::string> unseal(std::string_view key, std::string_view sealed);

}  // namespace baton
