// pg_snapshot and txid_snapshot, whose values are their text: "xmin:xmax:xip,xip".
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace baton::types {

struct IdSnapshot {
  // Throws 22P02.
  static IdSnapshot parse(std::string_view text);
  std::string text() const;

  bool is_valid() const;
  bool sees(std::int64_t id) const;

  std::int64_t xmin = 0;
  std::int64_t xmax = 0;
  std::vector<std::int64_t> in_progress;  // In order.
};

}  // namespace baton::types
