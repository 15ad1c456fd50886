// `doc['a'][0] = value`, which unlike jsonb_set makes whatever is missing on the way.
#pragma once

#include <span>
#include <string>

#include "types/value.h"

namespace baton::types::json {

// A NULL document counts as empty: an array if `starts_with_index`, and otherwise an object.
std::string with_member(Value document, bool starts_with_index, std::span<const Value> path,
                        Value member);

}  // namespace baton::types::json
