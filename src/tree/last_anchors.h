// The newest anchor of each hot entry's chain, so that the next one links to it although the
// versions in between have left memory. Without that link, old snapshots read them all.
// Thread-safe.
//
// An anchor is found by the address of its chain's newest version. Addresses are never reused and
// versions never change, so no rollback can make what is here false.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/spin_lock.h"
#include "io/memory.h"
#include "tree/version.h"

namespace baton::tree {

class LastAnchors {
 public:
  explicit LastAnchors(std::size_t memory_bytes);

  // The anchor that `version` should have, given that it is to follow the one at `newest`.
  std::optional<Anchor> next(const Version& version, VersionAddress newest) const;
  void note_added(const Version& version, VersionAddress address);

 private:
  static constexpr std::size_t kWays = 4;
  static constexpr std::size_t kMostLinks = 8;

  struct Entry {
    std::uint64_t ordinal;
    std::size_t link_count;
    std::array<Anchor::Link, kMostLinks> links;
  };
  // All zero bits when it is empty.
  struct alignas(kCacheLineBytes) Set {
    SpinLock lock;
    std::array<std::uint8_t, kWays> credit;  // Earned by changes, and spent on turning others away.
    std::array<VersionAddress, kWays> newest;
    std::array<Entry, kWays> next;
  };

  Set& set_of(const Version& version) const;

  const std::size_t sets_;
  const io::Mapping memory_;
};

}  // namespace baton::tree
