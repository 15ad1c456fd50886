#include "tree/version.h"

#include <algorithm>

#include "base/bytes.h"

namespace baton::tree {
namespace {

enum Part : std::uint8_t { kTombstone = 1, kReplaced = 2, kAnchor = 4, kBase = 8 };

constexpr ClusterVersion kVersionOfShortKeyLists = kFirstClusterVersion;

// The length of the first `count` varints, or more than that of `bytes` if it has fewer.
std::size_t length_of_varints(std::string_view bytes, std::size_t count) {
  constexpr std::uint64_t kLowBits = 0x0101'0101'0101'0101;
  std::size_t at = 0;
  for (; at + sizeof kLowBits <= bytes.size(); at += sizeof kLowBits) {
    const std::uint64_t ends = ~load<std::uint64_t>(&bytes[at]) >> 7 & kLowBits;
    const std::size_t in_word = ends * kLowBits >> 56;
    if (in_word >= count) {
      break;
    }
    count -= in_word;
  }
  for (; count > 0 && at < bytes.size(); ++at) {
    count -= static_cast<std::uint8_t>(bytes[at]) < 0x80 ? 1 : 0;
  }
  return count == 0 ? at : bytes.size() + 1;
}

// As ByteReader::varint(), with no branch that depends on the length.
template <typename T>
T wide_varint(ByteReader& from) {
  if (from.remaining() >= sizeof(std::uint64_t)) [[likely]] {
    auto word = load<std::uint64_t>(ByteReader(from).rest().data());
    if (const std::uint64_t ends = ~word & 0x8080'8080'8080'8080) [[likely]] {
      from.bytes(std::countr_zero(ends) / 8 + 1);
      word &= ends ^ (ends - 1);
      word = (word & 0x007F'007F'007F'007F) | (word & 0x7F00'7F00'7F00'7F00) >> 1;
      word = (word & 0x0000'3FFF'0000'3FFF) | (word & 0x3FFF'0000'3FFF'0000) >> 2;
      return static_cast<T>((word & 0x0FFF'FFFF) | (word >> 32) << 28);
    }
  }
  return from.varint<T>();
}

}  // namespace

std::span<const Anchor::Link> Anchor::to_anchors() const {
  return std::span(links).first(std::min(levels_of(ordinal), links.size()));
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

[[gnu::flatten]] VersionView::VersionView(std::string_view bytes) {
  ByteReader from(bytes);
  const auto parts = from.fixed<std::uint8_t>();
  may_leave_tombstone = (parts & kTombstone) != 0;
  is_base = (parts & kBase) != 0;
  has_replaced = (parts & kReplaced) != 0;
  is_anchor = (parts & kAnchor) != 0;
  writer = wide_varint<TxnId>(from);
  tree = from.varint<TreeId>();
  key = from.sized();
  if (may_leave_tombstone) {
    deleted_bytes = from.varint();
  }
  if (has_replaced) {
    replaced.writer = wide_varint<TxnId>(from);
    replaced.statement = from.varint<std::uint32_t>();
    replaced.unpack_flags(from.fixed<std::uint8_t>());
    replaced.previous = wide_varint<VersionAddress>(from);
    if (is_base) {
      replaced.base = {wide_varint<VersionAddress>(from),
                       Margins::unpack(from.varint<std::uint16_t>())};
    }
  }
  if (is_anchor) {
    ordinal = from.varint();
    link_count = std::min(from.varint(), from.remaining() + 1);  // More cannot be read.
    links = from.bytes(length_of_varints(ByteReader(from).rest(), 2 * link_count));
  }
  delta = from.rest();
}

Version Version::decode(std::string_view bytes) {
  const VersionView view(bytes);
  Version version{.writer = view.writer,
                  .tree = view.tree,
                  .key = view.key,
                  .may_leave_tombstone = view.may_leave_tombstone,
                  .is_base = view.is_base,
                  .deleted_bytes = view.deleted_bytes,
                  .delta = view.delta};
  if (view.has_replaced) {
    version.replaced = view.replaced;
  }
  if (view.is_anchor) {
    Anchor& anchor = version.anchor.emplace();
    anchor.ordinal = view.ordinal;
    for (ByteReader from(view.links); !from.done();) {
      anchor.links.push_back({from.varint<VersionAddress>(), from.varint<TxnId>()});
    }
  }
  return version;
}

}  // namespace baton::tree
