// Keeps a replica's inner nodes cached. Replay names its leaves and so never needs them, but a new
// primary that lacked them would read twice for each miss. Not thread-safe.
//
// It follows a sample of the written keys through the cached nodes, and asks for the first that is
// absent. It waits for a batch only many samples later, so it seldom holds up replay.
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "pages/buffer_pool.h"

namespace baton::tree {

class InnerWarmer {
 public:
  explicit InnerWarmer(pages::BufferPool& pool) : pool_(pool) {}

  void note_absent_leaf(TreeId tree, std::string_view key) {
    if (++writes_ % kWritesInSample == 0) {
      follow(tree, key);
    }
  }

 private:
  static constexpr std::size_t kWritesInSample = 17;  // Out of step with a transaction's writes.
  static constexpr std::size_t kWritesInBatch = 8 * kWritesInSample;

  void follow(TreeId tree, std::string_view key);

  pages::BufferPool& pool_;
  std::size_t writes_ = 0;
  std::vector<PageId> wanted_;
  io::Reads reads_;
};

}  // namespace baton::tree
