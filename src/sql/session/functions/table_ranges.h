// Reading a table in even pieces, whatever its key. baton_split() cuts its tree, and COPY's
// KEY_FROM and KEY_BELOW read between two cuts. Any cuts share the rows out exactly.
#pragma once

#include <optional>

#include "catalog/row_reader.h"
#include "sql/copy/options.h"
#include "sql/copy/target.h"
#include "sql/exec/columns.h"
#include "txn/scan.h"
#include "types/registry.h"

namespace baton::sql {

void add_range_functions(types::Registry& registry);

// The view and the table must outlive it.
class RangeReader {
 public:
  RangeReader(const txn::View& view, const copy::Target& target, const copy::Options& options);

  // Empty at the end. Valid until the next call.
  exec::Batch next();

 private:
  std::optional<txn::Scan> scan_;  // Nothing if the range is empty.
  catalog::SideScan sides_;
  catalog::RowReader reader_;
  exec::Columns columns_;
  std::size_t wanted_ = 0;
  Arena arena_;
};

}  // namespace baton::sql
