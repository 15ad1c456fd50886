#include "txn/tombstone_sampler.h"

#include "tree/descent.h"

namespace baton::txn {
namespace {

// A half-full leaf that has died whole is then passed over once in 3,000 times.
constexpr std::size_t kTombstoneBytesForAVisit = pages::kPageBytes / 16;
constexpr std::size_t kIndexValueBytes = 2;  // At most, unless the index is unique.
constexpr std::uint64_t kFewestPagesInLargeIndex = 1024;
constexpr Duration kTreeSizeLifetime = std::chrono::seconds(10);

}  // namespace

bool TombstoneSampler::chooses(const tree::Version& version) {
  const std::size_t bytes = version.deleted_bytes;
  const bool is_of_index =
      bytes > 0 && bytes <= tree::NodeView::entry_bytes(version.key.size(),
                                                        tree::payload_bytes(kIndexValueBytes));
  return !is_of_index || !is_large(version.tree) || random_() % kTombstoneBytesForAVisit < bytes;
}

bool TombstoneSampler::is_large(TreeId tree) {
  if (const Deadline now = Clock::now(); now >= sizes_expire_) {
    large_.clear();
    sizes_expire_ = now + kTreeSizeLifetime;
  }
  if (!large_.contains(tree)) {
    large_[tree] = tree::estimate_pages(forest_, tree) >
                   std::max<std::uint64_t>(forest_.pool.capacity(), kFewestPagesInLargeIndex);
  }
  return large_[tree];
}

}  // namespace baton::txn
