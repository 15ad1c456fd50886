#include "types/row_list.h"

namespace baton::types {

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
