#pragma once

#include <cstddef>
#include <span>

#include "txn/types.h"
#include "txn/view.h"

namespace baton::txn {

// Reads the entries that a view sees in a key range. It works on a private copy of one leaf at a
// time and holds no latch, so it can pause for any time, and its tree can be changed meanwhile.
class Scan {
 public:
  // Copies the range. The view must outlive the scan and stay where it is.
  Scan(const View& view, TreeId tree, const KeyRange& range, Direction direction);
  ~Scan();

  // Starts again on another range, keeping its buffers.
  void restart(const KeyRange& range);

  // Up to `limit` further entries, and at most one leaf's. Empty only at the end. They are valid
  // until the next call. Includes a yield point.
  std::span<const Entry> next(std::size_t limit);
};

}  // namespace baton::txn
