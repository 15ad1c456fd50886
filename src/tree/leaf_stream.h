// Gives a scan its copy of each leaf, and keeps the next ones on their way. The scan need not know
// whether they come through the pool (read_ahead.h), or pass it by, from the disk or a page server
// (scan_loans.h). One serves one tree and direction, and one task at a time.
#pragma once

#include <memory>
#include <optional>

#include "tree/descent.h"
#include "tree/read_ahead.h"
#include "tree/scan_loans.h"

namespace baton::tree {

class LeafStream {
 public:
  using Way = ScanLoans::Way;
  enum class Reach : std::uint8_t {
    kThisLeaf,   // The scan may well end here, so nothing more is asked for.
    kAhead,      // It goes on, and its leaves are worth caching.
    kAheadOnce,  // It goes on, and will not need them again.
  };

  LeafStream(Forest& forest, TreeId tree, Way way)
      : forest_(forest), tree_(tree), way_(way), read_ahead_(forest.pool) {}

  // As tree::copy_leaf(), but returns false if the tree is gone. The first call for a range reaches
  // only its own leaf. Any columns that it gives last until the next call.
  bool copy_leaf(const Target& target, PageBuffer& copy, const Need& need, Reach reach);
  // Gives up on the leaves ahead. Call it before another range.
  void reset();

  // The page that the last copy was made of. Null if that passed the pool by, or was reset.
  const pages::ReadGuard* original() const {
    return has_bypassed_ || !path_ ? nullptr : &path_->node;
  }
  // Whether the last leaf may have changed between its read and the call that copied it.
  bool may_be_outdated() const { return has_bypassed_ && loans_->may_be_outdated(); }

 private:
  Forest& forest_;
  const TreeId tree_;
  const Way way_;
  std::optional<Path> path_;  // Of the last leaf that came through the pool.
  ReadAhead read_ahead_;
  std::unique_ptr<ScanLoans> loans_;  // Once it has these, it reads ahead no more.
  bool has_bypassed_ = false;
};

}  // namespace baton::tree
