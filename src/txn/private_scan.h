// What a Scan does for a private tree. It holds only a leaf's bytes, so it may outlive the session.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "txn/tree_view.h"

namespace baton::txn {

struct PrivateBuffer;

class PrivateScan {
 public:
  void restart(const TreeView& tree, const KeyRange& range);
  std::span<const Entry> next(const TreeView& tree, Direction direction, std::size_t limit,
                              std::vector<Entry>& entries);

 private:
  // The numbers of the entries that are left.
  std::size_t first_ = 0;
  std::size_t end_ = 0;
  std::shared_ptr<const PrivateBuffer> leaf_;
};

}  // namespace baton::txn
