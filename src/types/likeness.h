// Whether a value has come unchanged through a conversion to another type.
#pragma once

#include <string_view>

#include "types/context.h"

namespace baton::types {

// Whether the two texts are one value of the type. Numbers are compared exactly, whatever their
// type could hold. For a type that is not built in, only equal texts are.
bool read_alike(std::string_view left, std::string_view right, TypeId type, Context& context);

}  // namespace baton::types
