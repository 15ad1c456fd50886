// bit and bit varying. A value has a byte for each bit, '0' or '1', so it sorts and is cut as text.
#pragma once

#include <string>
#include <string_view>

#include "types/type.h"
#include "types/value.h"

namespace baton::types {

// As apply_typmod().
Value fit_bits(std::string_view bits, Type type, bool truncate, Arena& arena);

std::string last_bits(std::int64_t value, int count);
std::int64_t bits_as_integer(std::string_view bits, TypeId integer);

}  // namespace baton::types
