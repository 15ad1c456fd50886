#pragma once

#include <cstddef>

#include "types/value.h"

namespace baton::sql::exec {

inline constexpr std::size_t kBatchRows = 512;

// Up to kBatchRows rows, by column: columns[c][r]. A batch of no rows marks the end. It is valid,
// with its values' bytes, until its producer is called again.
struct Batch {
  explicit operator bool() const { return rows != 0; }

  std::size_t rows = 0;
  const types::Value* const* columns = nullptr;
};

class RowSource {
 public:
  virtual ~RowSource() = default;
  // At most `limit` rows, which is from 1 to kBatchRows.
  virtual Batch next(std::size_t limit) = 0;
};

}  // namespace baton::sql::exec
