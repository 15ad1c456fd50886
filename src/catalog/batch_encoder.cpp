#include "catalog/batch_encoder.h"

#include <algorithm>
#include <numeric>

#include "catalog/keys.h"
#include "catalog/row_encoder.h"

namespace baton::catalog {

// Afterwards `sizes_` are those of the joined rows.
void BatchEncoder::choose_side_entries(const WriteContext& context, std::uint64_t first_number,
                                       std::size_t rows) {
  std::vector<Cell> of_row(table_.columns.size());
  std::string key;
  std::string side;
  for (std::size_t row = 0; row < rows; ++row) {
    for (std::size_t at = row; const ColumnPosition position : layout_.variable) {
      of_row[position] = cells_[std::exchange(at, at + rows)];
    }
    key.clear();
    append_number(first_number + row, key);
    const std::span<const ColumnPosition> chosen =
        side_choice_.choose(context.session.manager(), context.transaction().store(), layout_, key,
                            of_row, sizes_[row]);
    if (chosen.empty()) {
      continue;
    }
    move_apart(chosen, of_row, side);
    sides_.resize(rows);
    sides_[row] = context.arena.copy(side);
    sizes_[row] = layout_.head_bytes + side.size();
    for (std::size_t at = row; const ColumnPosition position : layout_.variable) {
      cells_[std::exchange(at, at + rows)] = of_row[position];
      sizes_[row] += of_row[position].value.as_bytes().size();
    }
  }
}

std::span<const txn::Entry> BatchEncoder::encode(const WriteContext& context,
                                                 std::span<const types::Argument> columns,
                                                 std::size_t rows) {
  sizes_.assign(rows, layout_.head_bytes);
  cells_.resize(rows * layout_.variable.size());
  Cell* cell = cells_.data();
  for (const ColumnPosition position : layout_.variable) {
    const types::Storage storage = layout_.slots[position].storage;
    for (std::size_t row = 0; row < rows; ++row, ++cell) {
      const types::Value value = columns[position][row];
      *cell = {value.is_null() ? value
                               : types::Value::of_bytes(storage.encode(value, context.arena))};
      sizes_[row] += cell->value.as_bytes().size();
    }
  }
  const std::size_t largest = std::ranges::max(sizes_);
  if (largest > kComfortableRowBytes) {
    return {};
  }

  std::uint64_t number =
      next_row_number(context.transaction(), context.session.counter(table_.row_counter), rows);
  sides_.clear();
  if (side_choice_.may_be_wide(largest - layout_.head_bytes)) {
    choose_side_entries(context, number, rows);
  }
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
      sizes_[row] = slot.store_variable(*cell, starts_[row], sizes_[row]);
    }
  }
  for (std::size_t row = 0; row < sides_.size(); ++row) {
    tree::copy_bytes(sides_[row], starts_[row] + sizes_[row]);
  }
  return entries_;
}

}  // namespace baton::catalog
