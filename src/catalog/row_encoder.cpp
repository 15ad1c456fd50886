#include "catalog/row_encoder.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/keys.h"

namespace baton::catalog {
namespace {

using types::Value;

// Smaller values leave only if the row would not fit at all.
constexpr std::size_t kWorthMovingBytes = 200;

// The layout finds such a column at a fixed place in the key.
void check_fits_primary_key(Value position) {
  if (static_cast<std::uint64_t>(position.as_int()) >= types::kFirstWidePosition) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "a pg_lsn in a primary key must be below 7FFFFFFF/FFFFFFFF");
  }
}

}  // namespace

RowEncoder::RowEncoder(const Table& table)
    : table_(table),
      primary_key_(table.primary_key()),
      layouts_(table),
      cells_(table.columns.size()) {
  if (primary_key_ != nullptr) {
    std::ranges::transform(primary_key_->parts, std::back_inserter(key_columns_), key_column);
  }
}

std::string_view RowEncoder::key(const WriteContext& context, std::span<const Value> row) {
  key_.clear();
  if (primary_key_ == nullptr) {
    append_number(next_number(context), key_);
    return key_;
  }
  for (std::size_t i = 0; i < key_columns_.size(); ++i) {
    const IndexPart& part = primary_key_->parts[i];
    if (part.type.id == types::TypeId::kLsn) [[unlikely]] {
      check_fits_primary_key(row[*part.column]);
    }
    key_columns_[i].append(row[*part.column], key_);
  }
  check_key_size(*primary_key_, key_);
  return key_;
}

std::string_view RowEncoder::encode(const WriteContext& context, std::span<const Value> row) {
  large_values_.clear();
  const RowLayout& layout = layouts_.newest();
  for (const ColumnPosition position : layout.fixed) {
    cells_[position].value = row[position];
  }
  for (const ColumnPosition position : layout.variable) {
    cells_[position] = cell_of(position, row[position], context.arena);
  }
  return pack_cells(context);
}

std::string_view RowEncoder::encode_changed(const WriteContext& context, const txn::Entry& old,
                                            std::span<const ColumnPosition> columns,
                                            std::span<const Value> values) {
  large_values_.clear();
  const RowLayout& layout = layouts_.newest();
  const auto is_fixed = [&](ColumnPosition position) {
    return layout.slots[position].place == Slot::Place::kFixed;
  };
  if (layout_version_of(old.value) == layout.version && std::ranges::all_of(columns, is_fixed)) {
    row_ = old.value;
    for (std::size_t i = 0; i < columns.size(); ++i) {
      layout.slots[columns[i]].store_fixed(values[i], row_.data());
    }
    return row_;
  }
  load_cells(old, context.arena);
  for (std::size_t i = 0; i < columns.size(); ++i) {
    remove_if_large(cells_[columns[i]]);
    cells_[columns[i]] = cell_of(columns[i], values[i], context.arena);
  }
  return pack_cells(context);
}

txn::Entry RowEncoder::encode_for_build(const WriteContext& context, std::span<const Value> row) {
  const txn::Entry entry{key(context, row), encode(context, row)};
  write_large_values(context);
  return entry;
}

void RowEncoder::discard(std::string_view stored) {
  large_values_.clear();
  const RowLayout& layout = layouts_.of(stored);
  for (const ColumnPosition position : layout.variable) {
    remove_if_large(layout.slots[position].load_variable(stored.data()));
  }
}

Cell RowEncoder::cell_of(ColumnPosition position, Value value, Arena& arena) const {
  const Slot& slot = layouts_.newest().slots[position];
  if (value.is_null() || slot.place != Slot::Place::kVariable) {
    return {value};
  }
  return {Value::of_bytes(slot.storage.encode(value, arena))};
}

void RowEncoder::load_cells(const txn::Entry& old, Arena& arena) {
  const RowLayout& layout = layouts_.of(old.value);
  for (std::size_t position = 0; position < cells_.size(); ++position) {
    const Slot& slot = layout.slots[position];
    Cell& cell = cells_[position];
    if (slot.place == Slot::Place::kFixed) {
      cell = {slot.load_fixed(old.value.data())};
    } else if (slot.place == Slot::Place::kVariable) {
      cell = slot.load_variable(old.value.data());
    } else {
      cell = cell_of(position, slot.missing, arena);
    }
    if (cell.large && table_.columns[position].dropped) {
      remove_if_large(cell);
    }
  }
}

void RowEncoder::remove_if_large(const Cell& cell) {
  if (cell.large) {
    large_values_.remove(cell.value.as_bytes());
  }
}

std::size_t RowEncoder::bytes_in(const RowLayout& layout, std::size_t most_for_a_cell) const {
  std::size_t bytes = layout.head_bytes;
  for (const ColumnPosition position : layout.variable) {
    bytes += std::min(cells_[position].value.as_bytes().size(), most_for_a_cell);
  }
  return bytes;
}

// That leaves out the columns which were added later, and which still have the value they got then.
const RowLayout& RowEncoder::oldest_possible_layout(Arena& arena) {
  std::uint16_t version = 0;
  for (std::size_t position = 0; position < cells_.size(); ++position) {
    const Column& column = table_.columns[position];
    if (column.dropped) {
      cells_[position] = {};
    } else if (column.added_in > version) {
      const Value missing = layouts_.numbered(0).slots[position].missing;
      const Cell& cell = cells_[position];
      if (cell.large || !cell.value.identical(cell_of(position, missing, arena).value)) {
        version = column.added_in;
      }
    }
  }
  return layouts_.numbered(version);
}

std::size_t RowEncoder::move_out_large_values(const WriteContext& context,
                                              const RowLayout& layout) {
  const std::vector<ColumnPosition>& variable = layout.variable;
  std::size_t row_bytes = bytes_in(layout);
  const auto size_of = [&](ColumnPosition position) {
    return cells_[position].value.as_bytes().size();
  };
  while (row_bytes > kComfortableRowBytes && !variable.empty()) {
    Cell& largest = cells_[std::ranges::max(variable, {}, size_of)];
    const std::string_view bytes = largest.value.as_bytes();
    const bool fits = row_bytes <= txn::kMaxValueBytes;
    if (bytes.size() <= (fits ? kWorthMovingBytes : kLargeCellBytes)) {
      break;
    }
    largest = {Value::of_bytes(large_values_.add(next_number(context), bytes, context.arena)),
               true};
    row_bytes -= bytes.size() - kLargeCellBytes;
  }
  if (row_bytes > txn::kMaxValueBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "row is too big: size {}, maximum size {}",
                   row_bytes, txn::kMaxValueBytes);
  }
  return row_bytes;
}

std::string_view RowEncoder::pack_cells(const WriteContext& context) {
  const RowLayout* chosen = &layouts_.newest();
  std::size_t row_bytes = bytes_in(*chosen);
  if (row_bytes > kComfortableRowBytes) [[unlikely]] {
    if (bytes_in(*chosen, kLargeCellBytes) > txn::kMaxValueBytes) {
      chosen = &oldest_possible_layout(context.arena);
    }
    row_bytes = move_out_large_values(context, *chosen);
  }

  const RowLayout& layout = *chosen;
  row_.clear();
  ByteWriter(row_).varint(layout.version);
  row_.resize(row_bytes);
  char* const row = row_.data();
  for (const ColumnPosition position : layout.fixed) {
    layout.slots[position].store_fixed(cells_[position].value, row);
  }
  std::size_t end = layout.head_bytes;
  for (const ColumnPosition position : layout.variable) {
    end = layout.slots[position].store_variable(cells_[position], row, end);
  }
  return row_;
}

std::uint64_t RowEncoder::next_number(const WriteContext& context) {
  if (row_counter_ == nullptr) {
    row_counter_ = &context.session.counter(table_.row_counter);
  }
  return next_row_number(context.transaction(), *row_counter_);
}

}  // namespace baton::catalog
