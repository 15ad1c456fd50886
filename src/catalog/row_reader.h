// Decodes chosen columns of a table's entries. Not thread-safe. Make one for a plan and reuse it.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/arena.h"
#include "catalog/shape.h"
#include "txn/transaction.h"
#include "txn/view.h"
#include "types/value.h"

namespace baton::catalog {

// Values point into the entries, into the table's shape, or into the arena for large values.
class RowReader {
 public:
  // The table must outlive the reader.
  RowReader(const Table& table, std::span<const ColumnPosition> columns);
  RowReader(RowReader&&) noexcept;
  ~RowReader();

  // Writes entry r's i-th chosen column to out[i][r].
  void read_batch(std::span<const txn::Entry> entries, const txn::View& view, Arena& arena,
                  std::span<types::Value* const> out);

  // Writes the i-th chosen column to out[i].
  void read(const txn::Entry& entry, const txn::View& view, Arena& arena, types::Value* out);

  // The same for a row that the transaction has locked, which may be newer than its view.
  void read_locked(const txn::Entry& entry, txn::Transaction& transaction, Arena& arena,
                   types::Value* out);

 private:
  class Decoder;
  std::unique_ptr<Decoder> decoder_;
};

}  // namespace baton::catalog
