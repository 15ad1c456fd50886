#include "catalog/row_layout.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "types/ordering.h"

namespace baton::catalog {
namespace {

constexpr std::size_t kIntegerKeyBytes = 8;

void place_key_columns(const Table& table, std::vector<Slot>& slots) {
  const Index* primary = table.primary_key();
  if (primary == nullptr) {
    return;
  }
  std::uint32_t offset = 0;
  for (const IndexPart& part : primary->parts) {
    if (const types::OrderKind kind = types::ordering_of(part.type.id).kind;
        kind != types::OrderKind::kInteger && kind != types::OrderKind::kUnsigned) {
      return;
    }
    slots[*part.column].place = Slot::Place::kKey;
    slots[*part.column].offset = offset;
    offset += kIntegerKeyBytes;
  }
}

bool is_stored(const Column& column, std::uint16_t version) {
  return column.added_in <= version && (!column.dropped || version < column.dropped_in);
}

}  // namespace

void Slot::store_fixed(types::Value value, char* row) const {
  if (value.is_null()) {
    row[null_byte] = static_cast<char>(row[null_byte] | null_mask);
    std::memset(row + offset, 0, storage.width());
  } else {
    row[null_byte] = static_cast<char>(row[null_byte] & ~null_mask);
    storage.store_fixed(value, row + offset);
  }
}

RowLayout::RowLayout(const Table& table, std::uint16_t layout_version) : version(layout_version) {
  slots.reserve(table.columns.size());
  for (const Column& column : table.columns) {
    slots.push_back({.storage = types::Storage(column.type)});
  }
  place_key_columns(table, slots);

  const std::size_t version_bytes = version < 0x80 ? 1 : 2;
  std::size_t stored = 0;
  for (std::size_t position = 0; position < slots.size(); ++position) {
    const Column& column = table.columns[position];
    Slot& slot = slots[position];
    if (slot.place == Slot::Place::kKey) {
      continue;
    }
    if (is_stored(column, version)) {
      slot.place = slot.storage.width() != 0 ? Slot::Place::kFixed : Slot::Place::kVariable;
      slot.null_byte = version_bytes + stored / 8;
      slot.null_mask = 1U << (stored % 8);
      ++stored;
      (slot.place == Slot::Place::kFixed ? fixed : variable).push_back(position);
    } else if (column.missing_value) {
      ByteReader in(*column.missing_value);
      slot.missing = types::unpack_value(in);
    }
  }

  std::ranges::stable_partition(
      variable, [&](ColumnPosition position) { return table.columns[position].stored_first; });

  head_bytes = version_bytes + (stored + 7) / 8;
  for (const ColumnPosition position : fixed) {
    slots[position].offset = head_bytes;
    head_bytes += slots[position].storage.width();
  }
  for (const ColumnPosition position : variable) {
    slots[position].offset = head_bytes;
    head_bytes += sizeof(std::uint16_t);
  }
  if (!variable.empty()) {
    slots[variable.front()].start = head_bytes;
  }
}

const RowLayout& RowLayouts::older(std::uint16_t version) {
  if (version > newest_.version) {
    throw SqlError(sqlstate::kDataCorrupted,
                   "a row of table \"{}\" has layout {}, and the table's newest is {}", table_.name,
                   version, newest_.version);
  }
  older_.resize(newest_.version);
  if (!older_[version]) {
    older_[version] = std::make_unique<RowLayout>(table_, version);
  }
  return *older_[version];
}

}  // namespace baton::catalog
