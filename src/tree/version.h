// One record of the version store: what a change replaced. It serves three readers. Old snapshots
// rebuild the earlier value from it, rollback undoes the change with it, and cleanup finds
// tombstones through it.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/release.h"
#include "tree/stamp.h"

namespace baton::tree {

// Every sixteenth version of a chain is an anchor, and so is each base. It holds all of its value
// between the chain's margins, so a reader can jump straight to it.
// Link n leads to the nearest earlier anchor whose ordinal divides by 8^n. After all of those, a
// base that was made for a new generation (version_store.h) has links to the bases before it.
struct Anchor {
  struct Link {
    VersionAddress address;
    // A reader who does not see this one may go there. It made the version that the linked anchor
    // holds, or in a link to an earlier base, replaced that.
    TxnId creator;
  };
  static constexpr int kSpacing = 16;
  static constexpr int kFanOut = 8;

  std::uint64_t ordinal = 1;
  absl::InlinedVector<Link, 8> links;

  // How many links to anchors one with that ordinal has, if it could be linked.
  static std::size_t levels_of(std::uint64_t ordinal) {
    static_assert(kFanOut == 1 << 3);
    return (std::bit_width(ordinal - 1) + 2) / 3;
  }
  // The anchor that comes after this one, which is stored at `self`.
  Anchor next(const Link& self) const;
  // The two kinds of links, each with the nearest first.
  std::span<const Link> to_anchors() const;
  std::span<const Link> to_bases() const { return std::span(links).subspan(to_anchors().size()); }
};

// Rising keys after a first one. Each is sized, or after a leading zero, is told from the one
// before: a zero if its last byte is one higher, or else the length that they share, plus one, and
// the sized rest.
struct KeyList {
  static void add(std::string_view before, std::string_view key, ClusterVersion version,
                  std::string& list);
  static void read(std::string_view first, std::string_view list,
                   absl::FunctionRef<void(std::string_view)> visit);
};

struct Version {
  TxnId writer;  // Made the change, and so is the replaced version's deleter.
  TreeId tree;
  std::string_view key;
  bool may_leave_tombstone = false;  // The change made one, or undoing it would.
  bool is_base = false;
  std::size_t deleted_bytes = 0;  // The size of the tombstone, if the change made one.
  // None if the key was new. Only a base keeps the base before it: any other change left that
  // alone.
  std::optional<Stamp> replaced;
  std::optional<Anchor> anchor;
  // From the newer value to the replaced one. For a new key: the others inserted with it (KeyList).
  std::string_view delta;

  template <typename Visit>
  void for_each_other_key(const Visit& visit) const {
    if (!replaced && !delta.empty()) {
      KeyList::read(key, delta, visit);
    }
  }

  void encode(std::string& out) const;
  // The result points into `bytes`.
  static Version decode(std::string_view bytes);
};

// A version as an old snapshot reads it, once or twice for each changed row of a scan. It points
// into the encoded bytes, and leaves the links there until one is asked for.
struct VersionView {
  // Throws SqlError (XX001) if the bytes end early.
  explicit VersionView(std::string_view bytes);

  // The farthest link of each kind such that `is_unseen` holds of its creator and those of all
  // nearer ones. Zero if there is none.
  struct Shortcuts {
    VersionAddress anchor{};
    VersionAddress base{};
    bool has_bases = false;  // It has links to earlier bases, whether or not one will do.
  };
  template <typename IsUnseen>
  Shortcuts shortcuts(const IsUnseen& is_unseen) const {
    const std::size_t to_anchors = std::min(Anchor::levels_of(ordinal), link_count);
    ByteReader from(links);
    const auto follow = [&](std::size_t count, bool must_pass_all) {
      VersionAddress farthest{};
      for (bool may_go_on = true; count > 0 && (may_go_on || must_pass_all); --count) {
        const Anchor::Link link{from.varint<VersionAddress>(), from.varint<TxnId>()};
        may_go_on = may_go_on && is_unseen(link.creator);
        farthest = may_go_on ? link.address : farthest;
      }
      return farthest;
    };
    const bool has_bases = link_count > to_anchors;
    return {follow(to_anchors, has_bases), follow(link_count - to_anchors, false), has_bases};
  }

  // These are as in Version and Anchor.
  TxnId writer;
  TreeId tree;
  std::string_view key;
  bool may_leave_tombstone;
  bool is_base;
  bool has_replaced;
  bool is_anchor;
  std::size_t deleted_bytes = 0;
  Stamp replaced;
  std::uint64_t ordinal = 1;
  std::size_t link_count = 0;
  std::string_view links;
  std::string_view delta;
};

}  // namespace baton::tree
