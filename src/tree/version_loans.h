// Borrows single versions (excerpt.h) for a scan's walks, many in one round trip. An old snapshot
// needs one or two from each page, and those pages would only push each other out of the pool.
//
// A version never changes, so any copy is right. One that a lender does not give is left to be read
// through the pool, which finds out why.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "pages/recent_misses.h"
#include "tree/forest.h"

namespace baton::tree {

class VersionLoans {
 public:
  VersionLoans(Forest& forest, TreeId tree) : forest_(forest), tree_(tree) {}

  // If not, it will be after fetch().
  bool is_at_hand(VersionAddress address);
  // Waits as a page's read does.
  void fetch();
  // The encoded version, until clear(). Empty if it should be read through the pool.
  std::string_view find(VersionAddress address) const;
  void clear();

 private:
  void take(pages::Loan& loan, std::span<const VersionAddress> addresses);

  Forest& forest_;
  const TreeId tree_;
  std::optional<pages::RecentMisses> recent_misses_;
  std::vector<VersionAddress> wanted_;
  absl::flat_hash_map<VersionAddress, std::string_view> fetched_;
  Arena bytes_;
};

}  // namespace baton::tree
