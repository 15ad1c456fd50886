#include "tree/last_anchors.h"

#include <xxhash.h>

#include <algorithm>
#include <mutex>

namespace baton::tree {
namespace {

// They take a three-hundredth of the memory.
constexpr std::size_t kMemoryForASet = 192 << 10;
constexpr std::size_t kFewestSets = 128;
constexpr std::uint8_t kMostAnchorCredit = 8;

}  // namespace

LastAnchors::LastAnchors(std::size_t memory_bytes)
    : sets_(std::max(memory_bytes / kMemoryForASet, kFewestSets)), memory_(sets_ * sizeof(Set)) {}

LastAnchors::Set& LastAnchors::set_of(const Version& version) const {
  const std::uint64_t hash =
      XXH3_64bits_withSeed(version.key.data(), version.key.size(), raw(version.tree));
  return reinterpret_cast<Set*>(memory_.data())[hash % sets_];
}

std::optional<Anchor> LastAnchors::next(const Version& version, VersionAddress newest) const {
  if (newest == VersionAddress{}) {
    return std::nullopt;
  }
  Set& set = set_of(version);
  const std::scoped_lock lock(set.lock);
  const std::size_t way = std::ranges::find(set.newest, newest) - set.newest.begin();
  if (way == kWays) {
    return std::nullopt;
  }
  const Entry& entry = set.next[way];
  return Anchor{entry.ordinal, {entry.links.begin(), entry.links.begin() + entry.link_count}};
}

void LastAnchors::note_added(const Version& version, VersionAddress address) {
  if (!version.replaced || version.replaced->previous == VersionAddress{}) {
    return;
  }
  const std::optional<Anchor> next =
      version.anchor ? std::optional(version.anchor->next({address, version.replaced->writer}))
                     : std::nullopt;
  if (next && next->links.size() > kMostLinks) {
    return;
  }
  Set& set = set_of(version);
  const std::scoped_lock lock(set.lock);
  std::size_t way = std::ranges::find(set.newest, version.replaced->previous) - set.newest.begin();
  if (way == kWays) {
    if (!next) {
      return;
    }
    way = std::ranges::min_element(set.credit) - set.credit.begin();
    if (set.credit[way] > 0) {
      std::ranges::for_each(set.credit, [](std::uint8_t& credit) { --credit; });
      return;
    }
  }
  set.newest[way] = address;
  set.credit[way] = std::min<std::uint8_t>(set.credit[way] + 1, kMostAnchorCredit);
  if (next) {
    Entry& entry = set.next[way];
    entry.ordinal = next->ordinal;
    entry.link_count = next->links.size();
    std::ranges::copy(next->links, entry.links.begin());
  }
}

}  // namespace baton::tree
