// Memory for batches. It grows to the largest batch seen, so a statement on one row stays small.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "sql/bound/expr.h"
#include "sql/exec/batch.h"

namespace baton::sql::exec {

using bound::ColumnId;
using types::Value;

using RowIndex = std::uint16_t;            // Within a batch.
using Layout = std::span<const ColumnId>;  // What a batch's columns are.

// The column must be there.
std::size_t position_of(Layout layout, ColumnId id);
std::vector<std::size_t> positions_of(Layout layout, std::span<const ColumnId> ids);

// An uninitialized array.
template <typename T>
  requires std::is_trivially_copyable_v<T>
class Buffer {
 public:
  // Growing loses the contents.
  T* reserve(std::size_t count) {
    if (count > capacity_) [[unlikely]] {
      capacity_ = std::bit_ceil(count);
      bytes_ = std::make_unique_for_overwrite<char[]>(capacity_ * sizeof(T[1]));
    }
    return data();
  }
  T* data() const { return reinterpret_cast<T*>(bytes_.get()); }
  T& operator[](std::size_t index) const { return data()[index]; }

 private:
  std::unique_ptr<char[]> bytes_;
  std::size_t capacity_ = 0;
};

class Columns {
 public:
  explicit Columns(std::size_t width) : starts_(width) {}

  // Makes room for that many rows, keeping the first `kept`.
  void reserve(std::size_t rows, std::size_t kept = 0) {
    if (rows > capacity_) [[unlikely]] {
      grow(rows, kept);
    }
  }

  std::size_t width() const { return starts_.size(); }
  std::size_t capacity() const { return capacity_; }
  Value* operator[](std::size_t column) const { return starts_[column]; }
  std::span<Value* const> starts() const { return starts_; }
  Batch batch(std::size_t rows) const { return {rows, starts_.data()}; }

 private:
  void grow(std::size_t rows, std::size_t kept);

  Buffer<Value> values_;
  std::vector<Value*> starts_;
  std::size_t capacity_ = 0;
};

// Makes a batch from some of another's columns and rows. The values' bytes are not copied.
class Picker {
 public:
  Picker(Layout input, std::span<const ColumnId> output);

  Batch all(const Batch& input);
  Batch from(const Batch& input, std::size_t first, std::size_t count);
  // `rows` are distinct and rising.
  Batch some(const Batch& input, std::span<const RowIndex> rows);

 private:
  std::vector<std::size_t> positions_;
  std::vector<const Value*> starts_;
  Columns copies_;
};

}  // namespace baton::sql::exec
