// Values that have been given to some of a row's columns, packed in the order that they were given.
#pragma once

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "catalog/shape.h"
#include "types/value.h"

namespace baton::catalog {

inline void add_assigned(ColumnPosition column, types::Value value, std::string& packed) {
  ByteWriter(packed).varint(column);
  types::pack_value(value, packed);
}

// Calls `visit(column, value)` for each. The values point into `packed`.
template <typename Visit>
void for_each_assigned(std::string_view packed, Visit visit) {
  for (ByteReader in(packed); !in.done();) {
    const auto column = in.varint<ColumnPosition>();
    visit(column, types::unpack_value(in));
  }
}

}  // namespace baton::catalog
