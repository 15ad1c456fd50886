#include "types/row_list.h"

#include "types/array.h"

namespace baton::types {

void RowList::add(Value value) {
  check_array_size(values_.size());
  check_room(value.has_bytes() ? value.as_bytes().size() : 0, arena_);
  values_.push_back(value.copy_to(arena_));
}

std::size_t RowList::next(Context& /*context*/, std::span<Value* const> columns,
                          std::size_t capacity) {
  std::size_t rows = 0;
  for (; rows < capacity && position_ < values_.size(); ++rows) {
    for (Value* column : columns) {
      column[rows] = values_[position_++];
    }
  }
  return rows;
}

}  // namespace baton::types
