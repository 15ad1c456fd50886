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
#include "catalog/side_choice.h"
#include "catalog/write_context.h"
#include "types/ordering.h"

namespace baton::catalog {

// Above this a row gives up its largest values, so that a leaf still holds several rows.
inline constexpr std::size_t kComfortableRowBytes = 2000;

class RowEncoder {
 public:
  explicit RowEncoder(const Table& table) : RowEncoder(table, table) {}
  // For a rewrite of `old`.
  RowEncoder(const Table& table, const Table& old);

  // The key of a new row: its primary key, or the next row number. Valid until the next call.
  std::string_view key(const WriteContext& context, std::span<const types::Value> row);

  // These results are valid until the next call of either. Both throw 54000 if the row is too big.
  // The first gives the row a key as key() does. For the second, `key` is the row's new one, and
  // `source` has the old row's side entry.
  txn::Entry encode(const WriteContext& context, std::span<const types::Value> row);
  txn::Entry encode_changed(const WriteContext& context, const txn::Entry& old,
                            LargeValueSource source, std::string_view key,
                            std::span<const ColumnPosition> columns,
                            std::span<const types::Value> values);

  // What the last of those leaves to do in the side tree.
  const LargeValueChanges& large_values() const { return large_values_; }

  // What encode() last gave, as a joined row (side_entry.h). That result is no longer valid.
  txn::Entry joined();

  // A new, joined row for a tree that is being built, where no write is refused: its large values
  // are written at once. Valid, and throws, as encode().
  txn::Entry encode_for_build(const WriteContext& context, std::span<const types::Value> row);

 private:
  friend class RowWriter;

  // Notes that the stored row is being deleted.
  void discard(std::string_view stored);

  // Finishes the last encode(), encode_changed() or discard().
  void write_side_tree(const WriteContext& context, std::string_view old_key,
                       std::string_view new_key) {
    if (!large_values_.empty()) [[unlikely]] {
      large_values_.write_chunks(context.transaction(), context.view, table_.large_value_tree);
      large_values_.write_side_entry(context.transaction(), context.view, table_.large_value_tree,
                                     old_key, new_key);
    }
  }

  Cell cell_of(ColumnPosition position, types::Value value, Arena& arena) const;
  void load_cells(const txn::Entry& old, Arena& arena);
  void remove_if_large(const Cell& cell);
  bool points_to(const Cell& cell, types::Value stored, LargeValueSource source,
                 Arena& arena) const;
  bool may_keep_side_entry(std::span<const ColumnPosition> changed) const;
  std::size_t move_wide_values_apart(const WriteContext& context, const RowLayout& layout,
                                     std::string_view key, std::size_t row_bytes);
  std::size_t bytes_in(const RowLayout& layout, std::size_t most_for_a_cell = SIZE_MAX) const;
  const RowLayout& oldest_possible_layout(Arena& arena);
  std::size_t move_out_large_values(const WriteContext& context, const RowLayout& layout);
  std::string_view pack_cells(const WriteContext& context, std::string_view key);
  std::string_view store_cells(const RowLayout& layout, std::size_t row_bytes);
  std::uint64_t next_number(const WriteContext& context);

  const Table& table_;
  const Index* primary_key_;
  std::vector<types::KeyColumn> key_columns_;
  RowLayouts layouts_;
  SideChoice side_choice_;
  Counter* row_counter_ = nullptr;
  std::vector<Cell> cells_;
  LargeValueChanges large_values_;
  std::string key_;
  std::string row_;
};

}  // namespace baton::catalog
