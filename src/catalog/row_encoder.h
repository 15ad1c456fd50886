// Makes a table's stored rows, in its newest layout. Not thread-safe.
//
// Encoding writes nothing to the store, because the row's own write may yet be refused. Once that
// has succeeded, RowWriter brings the side tree up to date.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/counters.h"
#include "catalog/large_values.h"
#include "catalog/row_layout.h"
#include "catalog/write_context.h"
#include "types/ordering.h"

namespace baton::catalog {

// Above this a row gives up its largest values, so that a leaf still holds several rows.
inline constexpr std::size_t kComfortableRowBytes = 2000;

class RowEncoder {
 public:
  explicit RowEncoder(const Table& table);

  // The key of a new row: its primary key, or the next row number. Valid until the next call.
  std::string_view key(const WriteContext& context, std::span<const types::Value> row);

  // These results are valid until the next call of either. Both throw 54000 if the row is too big.
  std::string_view encode(const WriteContext& context, std::span<const types::Value> row);
  std::string_view encode_changed(const WriteContext& context, const txn::Entry& old,
                                  std::span<const ColumnPosition> columns,
                                  std::span<const types::Value> values);

  // What the last of those leaves to do in the side tree.
  const LargeValueChanges& large_values() const { return large_values_; }

  // A new row for a tree that is being built, where no write is refused: its large values are
  // written at once. Valid, and throws, as key() and encode().
  txn::Entry encode_for_build(const WriteContext& context, std::span<const types::Value> row);

 private:
  friend class RowWriter;

  // Notes that the stored row is being deleted.
  void discard(std::string_view stored);

  // Finishes the last encode(), encode_changed() or discard().
  void write_large_values(const WriteContext& context) {
    if (!large_values_.empty()) [[unlikely]] {
      large_values_.write(context.transaction(), context.view, table_.large_value_tree);
    }
  }

  Cell cell_of(ColumnPosition position, types::Value value, Arena& arena) const;
  void load_cells(const txn::Entry& old, Arena& arena);
  void remove_if_large(const Cell& cell);
  std::size_t bytes_in(const RowLayout& layout, std::size_t most_for_a_cell = SIZE_MAX) const;
  const RowLayout& oldest_possible_layout(Arena& arena);
  std::size_t move_out_large_values(const WriteContext& context, const RowLayout& layout);
  std::string_view pack_cells(const WriteContext& context);
  std::uint64_t next_number(const WriteContext& context);

  const Table& table_;
  const Index* primary_key_;
  std::vector<types::KeyColumn> key_columns_;
  RowLayouts layouts_;
  Counter* row_counter_ = nullptr;
  std::vector<Cell> cells_;
  LargeValueChanges large_values_;
  std::string key_;
  std::string row_;
};

}  // namespace baton::catalog
