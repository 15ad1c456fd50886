// Where each column lies in a stored row:
//
//   layout version   a varint
//   NULL bits        one for each stored column
//   fixed columns    at fixed offsets, zeroed if NULL
//   ends             two bytes for each variable column: where it ends, and whether it is large
//   variable columns their bytes, or for a large value its pointer (large_values.h)
//
// So an update of fixed columns moves no other byte, and the version store keeps only a short
// difference. The integers that a primary key starts with are read from the key and not repeated.
// Variable columns that are `stored_first` come before the others, so that a scan reaches a short
// code without decoding long text.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "catalog/shape.h"
#include "txn/types.h"
#include "types/storage.h"
#include "types/value.h"

namespace baton::catalog {

// A column's value as a row stores it.
struct Cell {
  types::Value value;  // For a variable column, its stored bytes.
  bool large = false;  // The bytes are a pointer.
};

struct Slot {
  enum class Place : std::uint8_t { kAbsent, kKey, kFixed, kVariable };
  static constexpr std::uint16_t kLargeFlag = 0x8000;

  bool is_null(const char* row) const { return (row[null_byte] & null_mask) != 0; }

  types::Value load_key(const char* key) const {
    const std::uint64_t ordered = __builtin_bswap64(load<std::uint64_t>(key + offset));
    return types::Value::of_int(static_cast<std::int64_t>(ordered ^ (std::uint64_t{1} << 63)));
  }
  types::Value load_fixed(const char* row) const {
    return is_null(row) ? types::Value::null() : storage.load_fixed(row + offset);
  }
  Cell load_variable(const char* row) const {
    if (is_null(row)) {
      return {};
    }
    const std::size_t from =
        start != 0 ? start : load<std::uint16_t>(row + offset - 2) & ~kLargeFlag;
    const auto end = load<std::uint16_t>(row + offset);
    return {types::Value::of_bytes({row + from, (end & ~kLargeFlag) - from}),
            (end & kLargeFlag) != 0};
  }
  void store_fixed(types::Value value, char* row) const;
  // In a row that began as zeros. Its bytes go at `end`, and the result is where they end.
  std::size_t store_variable(const Cell& cell, char* row, std::size_t end) const {
    if (cell.value.is_null()) {
      row[null_byte] = static_cast<char>(row[null_byte] | null_mask);
    } else {
      end += cell.value.as_bytes().copy(row + end, std::string_view::npos);
    }
    store<std::uint16_t>(row + offset, end | (cell.large ? kLargeFlag : 0));
    return end;
  }

  types::Storage storage;
  Place place = Place::kAbsent;
  std::uint8_t null_mask = 0;
  std::uint16_t null_byte = 0;
  std::uint32_t offset = 0;  // Of the value in the key or the row, or of a variable column's end.
  std::uint32_t start = 0;   // Where the first variable column starts. Zero for the others.
  types::Value missing;      // The value of a column that is absent.
};

struct RowLayout {
  // The table must outlive the layout.
  RowLayout(const Table& table, std::uint16_t layout_version);

  std::uint16_t version;
  std::vector<Slot> slots;  // One for each column position.
  std::vector<ColumnPosition> fixed;
  std::vector<ColumnPosition> variable;
  std::size_t head_bytes = 0;  // Everything before the variable columns' bytes.
};

inline std::uint16_t layout_version_of(std::string_view row) {
  const auto first = static_cast<std::uint8_t>(row.front());
  return first < 0x80 ? first : ByteReader(row).varint<std::uint16_t>();
}

// A table's layouts, made as rows that use them are met.
class RowLayouts {
 public:
  explicit RowLayouts(const Table& table) : table_(table), newest_(table, table.layout_version) {}

  const RowLayout& newest() const { return newest_; }
  const RowLayout& of(std::string_view row) { return numbered(layout_version_of(row)); }
  const RowLayout& numbered(std::uint16_t version) {
    return version == newest_.version ? newest_ : older(version);
  }

 private:
  const RowLayout& older(std::uint16_t version);

  const Table& table_;
  RowLayout newest_;
  std::vector<std::unique_ptr<RowLayout>> older_;
};

}  // namespace baton::catalog
