// The keys that a plan looks up or inserts, as far as its parameters alone make them.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "sql/plan/node.h"

namespace baton::sql {

struct KeySource {
  const catalog::Index* index;
  bool is_inserted;
  TreeId rows;                                       // For a lookup, the table's.
  absl::InlinedVector<std::uint32_t, 4> parameters;  // For its first parts. Never empty.
};
using KeySources = absl::InlinedVector<KeySource, 1>;

KeySources find_key_sources(const plan::Node& root);

}  // namespace baton::sql
