// Logs the changes to one published table for change streams. Not thread-safe.
//
// RowWriter calls each method once the row has been written and so is locked, and before the large
// values that it replaced are erased.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "catalog/change_format.h"
#include "catalog/large_values.h"
#include "catalog/row_layout.h"
#include "catalog/write_context.h"

namespace baton::catalog {

class ChangeRecorder {
 public:
  ChangeRecorder(const Catalog& catalog, const Table& table);

  // `large_values` has those that the new row brings, and `side` is its side entry's value.
  void insert(const WriteContext& context, const txn::Entry& row,
              const LargeValueChanges& large_values, std::string_view side);
  // These two throw 55000 if consumers could not tell which row is meant.
  void update(const WriteContext& context, const txn::Entry& old, LargeValueSource source,
              const txn::Entry& row, const LargeValueChanges& large_values);
  void erase(const WriteContext& context, const txn::Entry& old, LargeValueSource source);

 private:
  bool start(const WriteContext& context, ChangeKind kind);
  bool needs_old_row(const txn::Entry& old, const txn::Entry& row);
  void add_old_row(const WriteContext& context, const txn::Entry& old, LargeValueSource source);
  void add_new_row(const WriteContext& context, const txn::Entry& row,
                   const LargeValueChanges& large_values, std::string_view side);
  // Gives a large cell instead of adding it. That is empty for a value that is apart.
  std::optional<std::string_view> add_unless_large(const Slot& slot, const txn::Entry& entry,
                                                   Arena& arena);
  void add_labels(const WriteContext& context, ColumnPosition position, std::size_t cell_start);
  void add_value(types::Value value, const types::Storage& storage, Arena& arena);
  void add_fixed(std::string_view bytes);
  void add_bytes(std::string_view bytes);
  void finish(const WriteContext& context);

  const Table& table_;
  const txn::ChangeShapePtr shape_;
  const ChangeKinds kinds_;
  const std::vector<ColumnPosition> columns_;
  const std::vector<ColumnPosition> identity_;
  RowLayouts layouts_;
  std::string change_;
};

// Tables that are emptied together reach a consumer together, since foreign keys may join them.
void record_truncation(txn::Transaction& transaction, const Catalog& catalog,
                       std::span<const Table> tables, std::uint8_t options);

// As clients number it.
Lsn end_of_log(txn::Transaction& transaction);

void record_rewrite(txn::Transaction& transaction, const Catalog& catalog, const Table& table);
void record_column_name(txn::Transaction& transaction, const Catalog& catalog, const Table& table,
                        const std::string& name, const std::string& old_name = "");
enum class Naming : bool { kTaken, kDropped };
void record_naming(Session& session, const Publication& publication, Naming naming);

}  // namespace baton::catalog
