// Whether a value has come unchanged through a conversion to another type.
#pragma once

#include <string_view>

#include "types/context.h"
#include "types/value.h"

namespace baton::types {

// Whether nothing tells them apart, as printing does 1.0 from 1.00. Two nulls are alike.
bool are_alike(Value left, Value right, TypeId type, const Context& printing);

// Without the session's settings, as a subscriber has its publisher print values.
Context as_in_a_stream(Context context);

// Whether the two texts are one value of the type. Numbers are compared exactly, whatever their
// type could hold. For a type that is not built in, only equal texts are.
bool read_alike(std::string_view left, std::string_view right, TypeId type, Context& context);

}  // namespace baton::types
