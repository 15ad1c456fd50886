// Chooses the tombstones whose leaves cleanup visits. For one thread.
//
// In an index that is larger than the cache, each deleted row is in a leaf of its own, and removing
// it costs more than deleting it did. But a visit removes every dead entry of its leaf. So there
// one is chosen for about each kilobyte of tombstones, and a leaf keeps about that much.
#pragma once

#include <map>
#include <random>

#include "tree/forest.h"
#include "tree/version.h"

namespace baton::txn {

class TombstoneSampler {
 public:
  explicit TombstoneSampler(tree::Forest& forest) : forest_(forest) {}

  bool chooses(const tree::Version& version);

 private:
  bool is_large(TreeId tree);

  tree::Forest& forest_;
  std::map<TreeId, bool> large_;
  Deadline sizes_expire_;
  std::minstd_rand random_;
};

}  // namespace baton::txn
