// Tells a serializable writer's Validator how far a Scan has got.
//
// Invariant: whatever the scan has given, or has shown to be absent, has been recorded by the time
// that next() returns. What it has only copied has not, so a scan under a LIMIT records little.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "txn/tree_view.h"

namespace baton::txn {

class ScanRecord {
 public:
  ScanRecord(const TreeView& tree, const KeyRange& range, Direction direction);

  // The scan has given that key.
  void pass_through(std::string_view key);
  // A forward scan has read all keys below that one.
  void pass_below(std::string_view key);
  void pass_the_rest();

 private:
  TreeView tree_;
  Direction direction_;
  // What is left of the range.
  std::string lower_;
  std::optional<std::string> upper_;
};

}  // namespace baton::txn
