// Records of a named row type, and conversions that PL/pgSQL's assignments need. A Context's host
// knows the fields of each row type (enum.h).
#pragma once

#include <span>

#include "types/array.h"
#include "types/enum.h"

namespace baton::types {

// Throws 42704 if the type has been dropped.
RowShape find_row_shape(TypeId id, const Context& context);

// A record of these values, which already have the shape's types.
Value make_record(const RowShape& shape, std::span<const Value> values, Arena& arena);
// Gives each field the shape's name and type. Throws 42846 if their numbers differ.
Value conform_record(Value record, const RowShape& shape, Context& context);

// As EnumHost::fit_domain(), if the type has one.
Value fit_domain(Value value, Type type, Context& context);

// By an assignment cast if there is one, and otherwise through text.
Value convert_loosely(Value value, Type from, Type to, Context& context);

// array[subscripts] = element. An array of one dimension grows to take it. `array` may be NULL.
Value with_element(Value array, TypeId element_type, std::span<const std::int64_t> subscripts,
                   Value element, Arena& arena);

}  // namespace baton::types
