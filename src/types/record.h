// Records of a named row type, and conversions that PL/pgSQL's assignments need. A Context's host
// knows the fields of each row type (enum.h).
#pragma once

#include <span>

#include "base/error.h"
#include "types/array.h"
#include "types/cast.h"
#include "types/enum.h"

namespace baton::types {

// Throws 42704 if the type has been dropped.
RowShape find_row_shape(TypeId id, const Context& context);

// A record of these values, which already have the shape's types.
Value make_record(const RowShape& shape, std::span<const Value> values, Arena& arena);
// Whether the fields have just the shape's names and base types.
bool has_shape(std::span<const Field> fields, const RowShape& shape);
// 42804, for a record that was made before its type changed.
SqlError outdated_record();
// The only way to take a field by position. Throws that unless it has the type.
Field& field_of_type(std::span<Field> fields, std::size_t index, TypeId wanted);
// Gives each field the name and type that it has in `to`. Fields go by position, unless `from` is a
// row type with the same names, as a partition's is. Throws 42846 if their numbers differ.
Value conform_record(Value record, TypeId from, TypeId to, CastContext how, Context& context);

// Call before the values become the fields of a row type by position. If they are a row of its
// table from the other side of a schema change, this gives a record with each in its new place.
// `origin` is the relation that they were read from, or 0 if that is not known.
std::optional<Value> realigned(const RowShape& given, std::span<const Value> values, Oid origin,
                               TypeId row_type, const RowShape& shape, Context& context);

// The same in place. The fields of a row's text have no names.
void realign(std::vector<Field>& fields, Oid origin, TypeId row_type, const RowShape& shape,
             Context& context);

// These throw 42804 unless two records can be compared.
void require_as_many_fields(std::size_t left, std::size_t right);
void require_like_fields(TypeId left, TypeId right, std::size_t index);

// As EnumHost::fit_domain(), if the type has one.
Value fit_domain(Value value, Type type, Context& context);

// By an assignment cast if there is one, and otherwise through text. It checks a domain that the
// value does not have yet.
Value convert_loosely(Value value, Type from, Type to, Context& context);

// array[subscripts] = element. An array of one dimension grows to take it. `array` may be NULL.
Value with_element(Value array, TypeId element_type, std::span<const std::int64_t> subscripts,
                   Value element, Arena& arena);

}  // namespace baton::types
