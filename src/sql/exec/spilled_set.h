// What a RowSet becomes when it outgrows memory: its keys sorted in a file, with the first of each
// block kept at hand. A lookup reads one block.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/exec/row_set.h"
#include "sql/exec/sorter.h"
#include "sql/exec/spill_file.h"

namespace baton::sql::exec {

class SpilledSet {
 public:
  SpilledSet(Workspace& workspace, std::span<const types::Type> types);

  void add(const Batch& rows);
  void finish();

  // As RowSet::test, but lists the rows for which only a search can tell false from NULL.
  void test(const Batch& rows, Value* out, bool two_valued, std::vector<RowIndex>& unanswered);

 private:
  struct Block {
    std::string first_key;
    Extent extent;
  };

  // Nothing if the row has a NULL.
  std::optional<std::string> key_of(const Batch& rows, std::size_t row) const;
  void find(std::vector<std::pair<std::string, RowIndex>> keys, Value* out) const;

  std::vector<types::KeyColumn> columns_;
  std::optional<Sorter> sorter_;
  SpillFile file_;
  std::vector<Block> blocks_;
  Reservation memory_;
  std::optional<RowSet> with_nulls_;  // Nothing once these too have outgrown memory.
  Reservation nulls_memory_;
};

}  // namespace baton::sql::exec
