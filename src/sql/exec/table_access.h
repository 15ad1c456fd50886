// Getting from an index's keys to rows, and from rows to columns.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/row_reader.h"
#include "sql/bound/packed_row.h"
#include "sql/exec/columns.h"
#include "sql/exec/state.h"
#include "sql/plan/node.h"
#include "types/ordering.h"

namespace baton::sql::exec {

using bound::unpack_entry;

// The scanned table, or its partition that has the row.
const catalog::Table& holder_of(Value row, const catalog::Table& scanned, const plan::Plan& plan);

// The value of Scan::row for an entry of that table, in a statement that hashes its rows.
Value pack_hashed_row(const catalog::Table& table, catalog::RowLayouts& layouts,
                      const txn::Entry& entry, catalog::LargeValueSource source, Arena& arena);

// Those of `columns` that a table has, with its row column last.
std::vector<ColumnId> table_columns(const bound::Scan& table, const bound::ColumnSet& columns);

std::vector<catalog::ColumnPosition> column_positions(Layout table, std::span<const ColumnId> ids);

// Decodes some of a table's columns from its entries or, in an index-only scan, from the index's.
class EntryDecoder {
 public:
  // `columns` is as table_columns() gives it.
  EntryDecoder(const plan::TableScan& scan, std::vector<ColumnId> columns, const State& state);

  Layout layout() const { return columns_; }
  // Adds the bytes of a table's row that it reads. Returns false if it needs whole entries.
  bool add_wanted(tree::Wanted& wanted) const;

  // Says that the next entries come from a scan of that range of the table's own tree. The view
  // must last until stop_following().
  void follow(const txn::View& view, const txn::KeyRange& range);
  void stop_following() { sides_.reset(); }
  // As RowReader's.
  void skip_side_tree();
  bool has_read_side_tree() const { return reader_ && reader_->has_read_side_tree(); }

  // The entries are those that are left of so many `scanned`. The values point into them or the
  // arena.
  void decode(std::span<const txn::Entry> entries, std::size_t scanned, const txn::View& view,
              Arena& arena, std::span<Value* const> out);
  // As RowReader::read_run(), if add_wanted() has allowed a run.
  void decode(tree::ColumnRun& run, std::size_t rows, std::span<const RowIndex> picked,
              std::span<Value* const> out) {
    if (reader_) {
      reader_->read_run(run, rows, picked, out);
    }
  }

 private:
  struct KeyPart {
    types::KeyColumn codec;
    std::optional<std::size_t> column;
  };

  void decode_keys(std::span<const txn::Entry> entries, Arena& arena, std::span<Value* const> out);
  void decode_included(std::span<const txn::Entry> entries, const txn::View& view, Arena& arena,
                       std::span<Value* const> out);

  std::vector<ColumnId> columns_;
  bool with_row_;
  const catalog::Table& table_;
  std::unique_ptr<catalog::RowLayouts> hashed_layouts_;  // If the statement hashes its rows.
  std::optional<catalog::RowReader> reader_;
  std::vector<KeyPart> key_parts_;
  const catalog::Index* index_;
  // Which of the columns each INCLUDE value is, up to the last that is one.
  std::vector<std::optional<std::size_t>> included_;
  std::unique_ptr<catalog::RowReader> reader_of_included_;  // Once an entry has lacked them.
  txn::Direction direction_;
  std::optional<catalog::SideScan> sides_;
};

// Reads rows through an index a batch at a time, so that their cache misses overlap. Results last
// until the next call, and no longer than the arena.
class RowFetcher {
 public:
  RowFetcher(const catalog::Table& table, const catalog::Index& index)
      : table_(table), index_(index) {}

  // Queues a whole key of a unique index, with no NULL.
  void add_key(std::span<const Value> parts, RowIndex label, Arena& arena);
  std::size_t queued() const { return keys_.size(); }

  // The rows of the queued keys that have one. labels() then has their labels.
  std::span<const txn::Entry> fetch_queued(const txn::View& view, Arena& arena);
  std::span<const RowIndex> labels() const { return labels_; }

  // Queues a key of the table, for rows_of().
  void add_row_key(std::string_view key) { keys_.push_back(key); }
  // The rows that a secondary index's entries stand for.
  std::span<const txn::Entry> rows_of(std::span<const txn::Entry> entries, const txn::View& view,
                                      Arena& arena);

  std::size_t capacity() const { return keys_.capacity(); }
  void set_use(txn::ReadUse use) { use_ = use; }

 private:
  void read_keys(TreeId tree, const txn::View& view, Arena& arena);

  const catalog::Table& table_;
  const catalog::Index& index_;
  txn::ReadUse use_ = txn::ReadUse::kResult;
  std::string key_;
  std::string index_value_;  // These two serve a lone key, which has no misses to overlap.
  std::string row_value_;
  std::vector<std::string_view> keys_;
  std::vector<RowIndex> labels_;
  std::vector<std::optional<std::string_view>> values_;
  std::vector<txn::Entry> entries_;
};

}  // namespace baton::sql::exec
