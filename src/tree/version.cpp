#include "tree/version.h"

#include <algorithm>

#include "base/bytes.h"

namespace baton::tree {
namespace {

enum Part : std::uint8_t { kTombstone = 1, kReplaced = 2, kAnchor = 4, kBase = 8 };

constexpr ClusterVersion kVersionOfShortKeyLists = kFirstClusterVersion;

}  // namespace

std::span<const Anchor::Link> Anchor::to_anchors() const {
  std::size_t levels = 0;
  for (std::uint64_t earlier = ordinal - 1; earlier > 0; earlier /= kFanOut) {
    ++levels;
  }
  return std::span(links).first(std::min(levels, links.size()));
}

Anchor Anchor::next(const Link& self) const {
  const std::span<const Link> own = to_anchors();
  Anchor next{.ordinal = ordinal + 1, .links = {own.begin(), own.end()}};
  std::size_t level = 0;
  for (std::uint64_t stride = 1; ordinal % stride == 0; stride *= kFanOut, ++level) {
    next.links.resize(std::max(next.links.size(), level + 1));
    next.links[level] = self;
  }
  return next;
}

void KeyList::add(std::string_view before, std::string_view key, ClusterVersion version,
                  std::string& list) {
  ByteWriter to(list);
  if (version < kVersionOfShortKeyLists) {
    to.sized(key);
    return;
  }
  if (list.empty()) {
    list += '\0';
  }
  const std::size_t shared = std::ranges::mismatch(before, key).in1 - before.begin();
  if (before.size() == key.size() && shared + 1 == key.size() &&
      static_cast<char>(before.back() + 1) == key.back()) {
    list += '\0';
  } else {
    to.varint(shared + 1).sized(key.substr(shared));
  }
}

void KeyList::read(std::string_view first, std::string_view list,
                   absl::FunctionRef<void(std::string_view)> visit) {
  const bool is_short = list.starts_with('\0');
  std::string key(first);
  for (ByteReader from(list.substr(is_short ? 1 : 0)); !from.done(); visit(key)) {
    if (const std::size_t kept = is_short ? from.varint() : 1; kept > 0) {
      key.resize(kept - 1);
      key += from.sized();
    } else {
      ++key.back();
    }
  }
}

void Version::encode(std::string& out) const {
  ByteWriter to(out);
  to.fixed<std::uint8_t>((may_leave_tombstone ? kTombstone : 0) | (replaced ? kReplaced : 0) |
                         (anchor ? kAnchor : 0) | (is_base ? kBase : 0));
  to.varint(writer).varint(tree).sized(key);
  if (may_leave_tombstone) {
    to.varint(deleted_bytes);
  }
  if (replaced) {
    to.varint(replaced->writer).varint(replaced->statement);
    to.fixed(replaced->packed_flags()).varint(replaced->previous);
    if (is_base) {
      to.varint(replaced->base.address).varint(replaced->base.margins.packed());
    }
  }
  if (anchor) {
    to.varint(anchor->ordinal).varint(anchor->links.size());
    for (const Anchor::Link& link : anchor->links) {
      to.varint(link.address).varint(link.creator);
    }
  }
  to.bytes(delta);
}

Version Version::decode(std::string_view bytes) {
  ByteReader from(bytes);
  const auto parts = from.fixed<std::uint8_t>();
  Version version;
  version.writer = from.varint<TxnId>();
  version.tree = from.varint<TreeId>();
  version.key = from.sized();
  version.may_leave_tombstone = (parts & kTombstone) != 0;
  version.deleted_bytes = version.may_leave_tombstone ? from.varint() : 0;
  version.is_base = (parts & kBase) != 0;
  if ((parts & kReplaced) != 0) {
    Stamp& stamp = version.replaced.emplace();
    stamp.writer = from.varint<TxnId>();
    stamp.statement = from.varint<std::uint32_t>();
    stamp.unpack_flags(from.fixed<std::uint8_t>());
    stamp.previous = from.varint<VersionAddress>();
    if (version.is_base) {
      stamp.base = {from.varint<VersionAddress>(), Margins::unpack(from.varint<std::uint16_t>())};
    }
  }
  if ((parts & kAnchor) != 0) {
    Anchor& anchor = version.anchor.emplace();
    anchor.ordinal = from.varint();
    anchor.links.resize(std::min(from.varint(), from.remaining() + 1));  // More cannot be read.
    for (Anchor::Link& link : anchor.links) {
      link = {from.varint<VersionAddress>(), from.varint<TxnId>()};
    }
  }
  version.delta = from.rest();
  return version;
}

}  // namespace baton::tree
