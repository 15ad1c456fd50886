// Making a value fit its type's modifier: padding, cutting, rounding or refusing it.
#pragma once

#include "types/type.h"
#include "types/value.h"

namespace baton::types {

// A string that is too long throws 22001, unless `truncate` is set or only spaces are lost.
Value apply_typmod(Value value, Type type, bool truncate, Arena& arena);

}  // namespace baton::types
