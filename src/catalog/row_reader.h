// Decodes chosen columns of a table's entries. Not thread-safe. Make one for a plan and reuse it.
#pragma once

#include <span>
#include <vector>

#include "base/arena.h"
#include "catalog/large_values.h"
#include "catalog/row_layout.h"
#include "catalog/shape.h"
#include "tree/column_run.h"
#include "tree/wanted.h"
#include "txn/transaction.h"
#include "txn/view.h"
#include "types/value.h"

namespace baton::catalog {

// Values point into the entries, into the table's shape, or into the arena for those from the side
// tree.
class RowReader {
 public:
  // The table must outlive the reader.
  RowReader(const Table& table, std::span<const ColumnPosition> columns);

  // Adds the bytes of a row that it reads.
  void add_wanted(tree::Wanted& wanted) const;

  // Writes entry r's i-th chosen column to out[i][r].
  void read_batch(std::span<const txn::Entry> entries, LargeValueSource source, Arena& arena,
                  std::span<types::Value* const> out);

  // The same for the first entries of a run that was taken with add_wanted(), or only for those of
  // them that are `picked`, if any are. The values last until the run drops those.
  void read_run(tree::ColumnRun& run, std::size_t rows, std::span<const std::uint16_t> picked,
                std::span<types::Value* const> out);

  // Writes the i-th chosen column to out[i].
  void read(const txn::Entry& entry, LargeValueSource source, Arena& arena, types::Value* out);

  // Writes each chosen column to its position in `row`.
  void read_row(const txn::Entry& entry, LargeValueSource source, Arena& arena,
                std::span<types::Value> row);

  // From now on, a value in the side tree comes as some bytes that say only that it is not NULL.
  void skip_side_tree() { skips_side_tree_ = true; }
  bool has_read_side_tree() const { return has_read_side_tree_; }

  bool has_variable_columns() const { return !variable_.empty(); }
  // Whether a chosen column of the stored row is apart, and so can change while the row does not.
  bool needs_side_entry(std::string_view row);

 private:
  // This leaves out what is in the side tree.
  types::Value read_value(const Slot& slot, const txn::Entry& entry);
  void read_column(Slot slot, std::span<const txn::Entry> entries, types::Value* out);
  // And this fills it in. `place` takes the number of an entry and of a chosen column.
  void read_side_tree(std::span<const txn::Entry> entries, LargeValueSource source, Arena& arena,
                      const auto& place);
  static bool try_read_apart(Slot slot, ColumnPosition position,
                             std::span<const txn::Entry> entries, SideScan& sides, Arena& arena,
                             types::Value* out);

  TreeId large_value_tree_;
  std::vector<ColumnPosition> columns_;
  std::vector<std::uint16_t> variable_;  // The numbers of those whose size varies.
  RowLayouts layouts_;
  bool has_left_some_out_ = false;
  bool has_read_side_tree_ = false;
  bool skips_side_tree_ = false;
  std::vector<std::uint64_t> words_;
  std::vector<std::uint64_t> starts_;
};

// A key-share lock does not keep a row's large values from being replaced. This reads the row's
// newest committed `value`, and gives the view to read those through.
txn::View read_key_shared(txn::Transaction& transaction, const Table& table, std::string_view key,
                          std::string& value);

}  // namespace baton::catalog
