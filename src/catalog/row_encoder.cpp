#include "catalog/row_encoder.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/keys.h"
#include "log/file_format.h"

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

RowEncoder::RowEncoder(const Table& table, const Table& old)
    : table_(table),
      primary_key_(table.primary_key()),
      layouts_(table),
      side_choice_(table, old),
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

txn::Entry RowEncoder::encode(const WriteContext& context, std::span<const Value> row) {
  key(context, row);
  large_values_.clear();
  const RowLayout& layout = layouts_.newest();
  for (const ColumnPosition position : layout.fixed) {
    cells_[position].value = row[position];
  }
  for (const ColumnPosition position : layout.variable) {
    cells_[position] = cell_of(position, row[position], context.arena);
  }
  return {key_, pack_cells(context, key_)};
}

txn::Entry RowEncoder::encode_changed(const WriteContext& context, const txn::Entry& old,
                                      LargeValueSource source, std::string_view key,
                                      std::span<const ColumnPosition> columns,
                                      std::span<const Value> values) {
  large_values_.clear();
  const RowLayout& layout = layouts_.newest();
  const auto is_fixed = [&](ColumnPosition position) {
    return layout.slots[position].place == Slot::Place::kFixed;
  };
  const bool keeps_key = key.data() == old.key.data() || key == old.key;
  if (keeps_key && layout_version_of(old.value) == layout.version &&
      std::ranges::all_of(columns, is_fixed)) {
    row_ = old.value;
    for (std::size_t i = 0; i < columns.size(); ++i) {
      layout.slots[columns[i]].store_fixed(values[i], row_.data());
    }
    return {key, row_};
  }
  load_cells(old, context.arena);
  for (std::size_t i = 0; i < columns.size(); ++i) {
    Cell& cell = cells_[columns[i]];
    const Cell assigned = cell_of(columns[i], values[i], context.arena);
    if (!points_to(cell, assigned.value, source, context.arena)) {
      remove_if_large(std::exchange(cell, assigned));
    }
  }
  if (!has_side_entry(layouts_.of(old.value), old.value)) [[likely]] {
    return {key, pack_cells(context, key)};
  }
  if (keeps_key && may_keep_side_entry(columns)) {
    return {key, store_cells(layout, bytes_in(layout))};
  }
  large_values_.remove_side_entry();
  std::string_view side;  // If it is damaged, an update can still replace all its values.
  log::is_undamaged(
      [&] { side = source.read_side(table_.large_value_tree, old.key, context.arena); });
  for (const ColumnPosition position : layout.variable) {
    if (is_apart(cells_[position])) {
      cells_[position] = {Value::of_bytes(side_value(side, position))};
    }
  }
  const txn::Entry changed{key, pack_cells(context, key)};
  if (keeps_key && !side.empty() && large_values_.side_entry() == side) {
    large_values_.keep_side_entry();
  }
  return changed;
}

// Programs often assign every column. Reading a large value costs far less than logging it again.
bool RowEncoder::points_to(const Cell& cell, Value stored, LargeValueSource source,
                           Arena& arena) const {
  const std::string_view pointer = cell.value.as_bytes();
  bool does = false;
  if (cell.large && !is_apart(cell) && length_of_large_value(pointer) == stored.as_bytes().size()) {
    log::is_undamaged([&] {  // An update must be able to replace a damaged one.
      does = source.read(table_.large_value_tree, pointer, arena) == stored.as_bytes();
    });
  }
  return does;
}

// Not if it loses a value or may gain one, or if the row's size calls for a new choice.
bool RowEncoder::may_keep_side_entry(std::span<const ColumnPosition> changed) const {
  return !large_values_.loses_side_entry() && bytes_in(layouts_.newest()) <= kComfortableRowBytes &&
         std::ranges::none_of(changed, [&](ColumnPosition position) {
           return side_choice_.is_wide(position, cells_[position]);
         });
}

txn::Entry RowEncoder::joined() {
  if (const std::string_view side = large_values_.side_entry(); !side.empty()) {
    row_ += side;
  }
  return {key_, row_};
}

txn::Entry RowEncoder::encode_for_build(const WriteContext& context, std::span<const Value> row) {
  encode(context, row);
  large_values_.write_chunks(context.transaction(), context.view, table_.large_value_tree);
  return joined();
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
  if (is_apart(cell)) {
    large_values_.remove_side_entry();
  } else if (cell.large) {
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

std::size_t RowEncoder::move_wide_values_apart(const WriteContext& context, const RowLayout& layout,
                                               std::string_view key, std::size_t row_bytes) {
  const std::span<const ColumnPosition> chosen = side_choice_.choose(
      context.session.manager(), context.transaction().store(), layout, key, cells_, row_bytes);
  move_apart(chosen, cells_, large_values_.side_entry());
  return chosen.empty() ? row_bytes : bytes_in(layout);
}

std::string_view RowEncoder::pack_cells(const WriteContext& context, std::string_view key) {
  const RowLayout* chosen = &layouts_.newest();
  std::size_t row_bytes = bytes_in(*chosen);
  if (row_bytes > kComfortableRowBytes) [[unlikely]] {
    if (bytes_in(*chosen, kLargeCellBytes) > txn::kMaxValueBytes) {
      chosen = &oldest_possible_layout(context.arena);
    }
    row_bytes = move_out_large_values(context, *chosen);
  }
  if (side_choice_.may_be_wide(row_bytes - chosen->head_bytes)) {
    row_bytes = move_wide_values_apart(context, *chosen, key, row_bytes);
  }
  return store_cells(*chosen, row_bytes);
}

std::string_view RowEncoder::store_cells(const RowLayout& layout, std::size_t row_bytes) {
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
