#include "catalog/batch_encoder.h"

#include <algorithm>
#include <numeric>

#include "catalog/row_encoder.h"

namespace baton::catalog {

std::span<const txn::Entry> BatchEncoder::encode(const WriteContext& context,
                                                 std::span<const types::Argument> columns,
                                                 std::size_t rows) {
  sizes_.assign(rows, layout_.head_bytes);
  cells_.resize(rows * layout_.variable.size());
  std::string_view* cell = cells_.data();
  for (const ColumnPosition position : layout_.variable) {
    const types::Storage storage = layout_.slots[position].storage;
    for (std::size_t row = 0; row < rows; ++row, ++cell) {
      const types::Value value = columns[position][row];
      *cell = value.is_null() ? std::string_view() : storage.encode(value, context.arena);
      sizes_[row] += cell->size();
    }
  }
  if (std::ranges::max(sizes_) > kComfortableRowBytes) {
    return {};
  }

  std::uint64_t number =
      next_row_number(context.transaction(), context.session.counter(table_.row_counter), rows);
  bytes_.assign(std::reduce(sizes_.begin(), sizes_.end()) + rows * sizeof number, '\0');
  starts_.resize(rows);
  entries_.resize(rows);
  std::string version;
  ByteWriter(version).varint(layout_.version);
  char* next = bytes_.data();
  for (std::size_t row = 0; row < rows; ++row) {
    store(next, __builtin_bswap64(number++));
    char* const start = starts_[row] = next + sizeof number;
    entries_[row] = {{next, sizeof number}, {start, sizes_[row]}};
    start[0] = version.front();  // It has one byte or two.
    start[version.size() - 1] = version.back();
    next = start + std::exchange(sizes_[row], layout_.head_bytes);
  }

  for (const ColumnPosition position : layout_.fixed) {
    const Slot slot = layout_.slots[position];
    const types::Argument column = columns[position];
    const bool is_word = slot.storage.kind() == types::StorageKind::kWord;
    for (std::size_t row = 0; char* const start : starts_) {
      const types::Value value = column[row++];
      is_word && !value.is_null() ? store(start + slot.offset, value.as_int())
                                  : slot.store_fixed(value, start);
    }
  }
  cell = cells_.data();
  for (const ColumnPosition position : layout_.variable) {
    const Slot slot = layout_.slots[position];
    for (std::size_t row = 0; row < rows; ++row, ++cell) {
      const bool is_null = columns[position][row].is_null();
      sizes_[row] =
          slot.store_variable({is_null ? types::Value::null() : types::Value::of_bytes(*cell)},
                              starts_[row], sizes_[row]);
    }
  }
  return entries_;
}

}  // namespace baton::catalog
