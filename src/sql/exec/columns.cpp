#include "sql/exec/columns.h"

#include <utility>

#include "base/error.h"
#include "base/ids.h"

namespace baton::sql::exec {

std::size_t position_of(Layout layout, ColumnId id) {
  const auto found = std::ranges::find(layout, id);
  if (found == layout.end()) {
    throw SqlError(sqlstate::kInternalError, "a plan reads column {}, which its input lacks",
                   raw(id));
  }
  return found - layout.begin();
}

std::vector<std::size_t> positions_of(Layout layout, std::span<const ColumnId> ids) {
  std::vector<std::size_t> positions;
  positions.reserve(ids.size());
  for (const ColumnId id : ids) {
    positions.push_back(position_of(layout, id));
  }
  return positions;
}

void Columns::grow(std::size_t rows, std::size_t kept) {
  const Buffer<Value> old = std::exchange(values_, {});
  capacity_ = std::bit_ceil(rows);
  Value* next = values_.reserve(capacity_ * width());
  for (Value*& start : starts_) {
    std::copy_n(start, kept, next);
    start = std::exchange(next, next + capacity_);
  }
}

Picker::Picker(Layout input, std::span<const ColumnId> output)
    : positions_(positions_of(input, output)), starts_(output.size()), copies_(output.size()) {}

Batch Picker::all(const Batch& input) { return from(input, 0, input.rows); }

Batch Picker::from(const Batch& input, std::size_t first, std::size_t count) {
  if (count == 0) {
    return {};
  }
  for (std::size_t column = 0; column < positions_.size(); ++column) {
    starts_[column] = input.columns[positions_[column]] + first;
  }
  return {count, starts_.data()};
}

Batch Picker::some(const Batch& input, std::span<const RowIndex> rows) {
  if (rows.empty()) {
    return {};
  }
  if (rows.front() + rows.size() == rows.back() + 1U) {
    return from(input, rows.front(), rows.size());
  }
  copies_.reserve(rows.size());
  for (std::size_t column = 0; column < positions_.size(); ++column) {
    const Value* source = input.columns[positions_[column]];
    Value* target = copies_[column];
    for (const RowIndex row : rows) {
      *target++ = source[row];
    }
  }
  return copies_.batch(rows.size());
}

}  // namespace baton::sql::exec
