// Checks a tree's structure while it is in use, without latches.
//
// A child is judged against its parent only if the parent has not changed since before the child
// was copied. So a split or merge meanwhile causes another look, and never a false report.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "pages/local_store.h"
#include "tree/forest.h"
#include "tree/node.h"

namespace baton::tree {

using ReportDamage = absl::FunctionRef<void(std::string)>;

// Reports each node that is unreadable, malformed, marked free or not what its parent means, and
// skips what lies under it. The caller keeps the tree from being freed. Includes yield points.
void check_tree(Forest& forest, TreeId tree, ReportDamage report);

// From the inner nodes that are sound.
std::uint64_t count_leaves(Forest& forest, TreeId tree);

// Gives at least every page that is in the tree all the while, and reads no leaf for that. False if
// a damaged node hides some.
bool list_pages(Forest& forest, TreeId tree, absl::FunctionRef<void(PageId)> take);

// Checks many leaves with adjoining keys, in the order of the disk. They do not stay in the
// cache. Each is judged against what its parent said when the list was made. If it fails, its keys
// are checked again from the root, and only that reports damage.
class LeafList {
 public:
  // From that key on, until the list takes so many bytes.
  LeafList(Forest& forest, const pages::LocalStore& store, TreeId tree, std::string_view from,
           std::size_t most_bytes);

  // Where the next list starts, if any.
  const std::optional<std::string>& end() const { return end_; }
  std::size_t pieces() const { return (order_.size() + kLeavesInPiece - 1) / kLeavesInPiece; }

  // `visit` gets a copy of each sound leaf, and those of its keys that no other call gets.
  using VisitLeaf = absl::FunctionRef<void(const PageBuffer&, const Fences&)>;
  // Is told of each leaf that had to be read from this node's disk.
  using OnLeafRead = absl::FunctionRef<void(PageId, bool is_sound)>;
  // Returns how many leaves it had. Several tasks may each check a piece.
  std::size_t check_piece(std::size_t piece, ReportDamage report, OnLeafRead on_read,
                          VisitLeaf visit) const;

 private:
  static constexpr std::size_t kLeavesInPiece = 256;
  static constexpr int kIndexBits = 24;

  void add(PageId page, std::string_view lower);
  Fences keys_of(std::size_t index) const;

  Forest& forest_;
  const TreeId tree_;
  std::deque<PageId> pages_;
  std::deque<std::uint32_t> key_starts_;
  std::string keys_;
  std::optional<std::string> end_;
  std::vector<std::uint64_t> order_;  // Each is a place on the disk, and below that an index.
};

}  // namespace baton::tree
