// The binary form of a record or array names the types inside it. A value knows only base types, so
// naming their domains takes the type that it was declared with.
#pragma once

#include <string>

#include "types/context.h"
#include "types/type.h"
#include "types/value.h"

namespace baton::types {

// As the type's Codec::write_binary, for a value that is not NULL.
void write_declared_binary(Value value, Type type, const Context& context, std::string& out);
// As append_sized(), for any value.
void append_declared(Value value, Type type, const Context& context, std::string& out);

}  // namespace baton::types
