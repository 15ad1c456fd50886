// The functions behind syntax that is not a call. SQL cannot name them.
#pragma once

#include "types/function.h"

namespace baton::sql::binding {

struct SyntaxFunctions {
  types::Function relabel;       // Its argument, under a type with the same representation.
  types::Function array;         // ARRAY[element, ...]
  types::Function nested_array;  // ARRAY[array, ...]
  types::Function element;       // (array, subscript, ...)
  types::Function slice;         // (array, has lower, lower, has upper, upper, ...)
  types::Function name_byte;     // (name, subscript from zero)
  types::Function row;           // (name, value, ...)
  types::Function field;         // (record, index)
  types::Function with_element;  // (array, value, subscript, ...)
  types::Function with_member;   // (jsonb, value, whether the first key is a number, key, ...)
  types::Function with_field;    // (record, value, index, what stands for a NULL record)
  types::Function all_null;      // (record): whether it is NULL, or each of its fields is.
  types::Function none_null;     // (record): whether neither it nor any of its fields is NULL.
  types::Function greatest;
  types::Function least;
  types::Function frame_distance;  // (distance, zero): the distance, unless it is negative or NULL.
  types::Function require_object;  // (what json_typeof gave): true, unless it is no object.
  types::Function table_of_row;    // (bound::Scan::row)
  types::Function version_of_row;  // The same. It gives the key, and a hash of the rest.
  types::Function is_sampled;      // (bound::Scan::row, percent, seed)
  types::Function group_value;  // An aggregate of a column that is the same throughout its group.
  types::Function checked_group_value;  // The same, but it throws 21000 if the column is not.
};

const SyntaxFunctions& syntax_functions();

}  // namespace baton::sql::binding
