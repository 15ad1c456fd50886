// Keeps excerpts (excerpt.h) of the leaves ahead of a scan on their way, from the page servers or
// from this node's disk, so that a long scan leaves a full pool alone. It takes the place of a
// ReadAhead, and its batches grow likewise. One serves one range of keys.
#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tree/descent.h"

namespace baton::tree {

class ScanLoans {
 public:
  enum class Way : bool { kBackward, kForward };
  ScanLoans(Forest& forest, TreeId tree, Way way);
  ScanLoans(const ScanLoans&) = delete;
  ScanLoans& operator=(const ScanLoans&) = delete;
  ~ScanLoans();

  // As tree::copy_leaf(). Returns false if that should read this leaf, through the pool. Any
  // columns that it gives last until the next call.
  bool copy_leaf(const Target& target, PageBuffer& copy, const Need& need);
  // Whether the leaf that it last copied may have changed since its excerpt was made.
  bool may_be_outdated() const;

 private:
  struct Run;
  // As its parent showed it.
  struct Leaf {
    PageId page;
    std::optional<std::string> far_fence;
    Run* run = nullptr;  // Null if it comes through the pool.
    std::size_t place_in_run = 0;
    std::uint64_t mark = 0;
  };
  static constexpr std::size_t kFirstLeaves = 4;

  bool is_passed(const Leaf& leaf, const Target& target) const;
  bool is_last(const Leaf& leaf, const Need& need) const;
  void end_first_run();
  void plan(const Target& from, const Need& need);
  std::optional<PageId> list_leaves(const Target& from, const Need& need, std::size_t most,
                                    std::size_t room);
  void ask(std::size_t first, const Need& need);
  void read(std::size_t first, const Need& need);

  Forest& forest_;
  const TreeId tree_;
  const Way way_;
  const bool is_from_disk_ = forest_.pool.bypass().is_from_disk();
  std::deque<Leaf> leaves_;
  std::deque<std::unique_ptr<Run>> runs_;  // Of those leaves, in their order.
  // What runs that have ended had their excerpts in: the last from the disk, or all that were lent.
  // A large answer would otherwise be taken from the kernel by one thread, and returned by another.
  std::vector<std::string> spare_;
  std::size_t last_batch_ = 0;
  std::size_t next_batch_ = kFirstLeaves;
};

}  // namespace baton::tree
