// The columns that every table has in PostgreSQL.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace baton::catalog {

inline bool is_system_column(std::string_view name) {
  constexpr std::array kNames{"tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"};
  return std::ranges::find(kNames, name) != kNames.end();
}

}  // namespace baton::catalog
