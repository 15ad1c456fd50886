#include "tree/leaf_change.h"

#include <tuple>

#include "base/bytes.h"
#include "tree/delta.h"
#include "tree/misfit.h"
#include "tree/node.h"
#include "tree/packed_leaf.h"

namespace baton::tree {
namespace {

PackedNode::Found find_in(const PackedLeaf& leaf, std::string_view key) { return leaf.find(key); }

PackedNode::Found find_in(const Node& leaf, std::string_view key) {
  const int slot = leaf.lower_bound(key);
  return {slot, leaf.holds(slot, key)};
}

}  // namespace

Stamp LeafChange::stamp_after(std::string_view its_key, std::string_view payload) const {
  CHECK_FITS(its_key.ends_with(key), "a page lacks the entry that a record changes");
  Stamp newest = stamp;
  if (kind == ChangeKind::kUpdateKeepingBase) {
    newest.base = Stamp::of(payload).base;
  }
  return newest;
}

void LeafChange::apply_in_place(std::string_view its_key, std::span<char> payload) const {
  const std::string_view old(payload.data(), payload.size());
  const std::size_t value_bytes = value_of(old).size();
  stamp_after(its_key, old).write(payload.data(), value_bytes);
  apply_reversible_delta(bytes, payload.data() + Stamp::kLongBytes, value_bytes);
}

template <typename Leaf>
void LeafChange::apply_to(Leaf& node) const {
  thread_local std::string payload;
  node.raise_settled(settles_below);
  if (kind == ChangeKind::kInsert) {
    make_payload(stamp, bytes, payload);
    const auto [place, exists] =
        slot == kSlotOfKey ? find_in(node, key) : PackedNode::Found{slot, false};
    return exists ? node.replace(place, payload) : node.insert(place, key, payload);
  }
  CHECK_FITS(slot < node.count(), "a page of tree {} lacks the entry that a record changes",
             raw(node.tree()));
  const std::string_view its_key = node.key(slot);
  const std::string_view old = node.payload(slot);
  if (is_reversible(bytes)) {
    return apply_in_place(its_key, {node.payload_data(slot), old.size()});
  }
  std::string value(value_of(old));
  apply_delta(bytes, value);
  make_payload(stamp_after(its_key, old), value, payload);
  node.replace(slot, payload);
}

void LeafChange::apply(char* leaf) const {
  Node node(leaf);
  apply_to(node);
}

void LeafChange::apply(PackedLeaf& leaf) const { apply_to(leaf); }

std::size_t LeafChange::most_growth_of(PackedLeaf& leaf) const {
  if (kind == ChangeKind::kInsert) {
    const auto [place, exists] =
        slot == kSlotOfKey ? leaf.find(key) : PackedNode::Found{slot, false};
    return PackedLeaf::row_bytes(key.size(), payload_bytes(bytes.size())) +
           (exists ? leaf.bytes_to_reach(place) : 0);
  }
  return leaf.bytes_to_reach(slot) +
         (is_reversible(bytes) ? 0 : bytes.size() + Stamp::kLongBytes - Stamp::kShortBytes);
}

void LeafChange::encode(std::string& out) const {
  ByteWriter to(out);
  to.fixed(kind).varint(join_slot(slot, settles_below, stamp.writer));
  to.varint(stamp.writer).varint(stamp.statement).fixed(stamp.packed_flags());
  if (kind == ChangeKind::kInsert) {
    to.sized(key);
  } else {
    to.varint(stamp.previous).sized(key.substr(key.empty() ? 0 : key.size() - 1));
  }
  if (kind == ChangeKind::kUpdateMakingBase) {
    to.fixed(stamp.base.margins.packed());
  }
  to.bytes(bytes);
}

LeafChange LeafChange::decode(std::string_view change) {
  ByteReader from(change);
  LeafChange decoded{.kind = from.fixed<ChangeKind>()};
  const std::uint64_t joined = from.varint();
  Stamp& stamp = decoded.stamp = {from.varint<TxnId>(), from.varint<std::uint32_t>()};
  std::tie(decoded.slot, decoded.settles_below) = split_slot(joined, stamp.writer);
  stamp.unpack_flags(from.fixed<std::uint8_t>());
  if (decoded.kind != ChangeKind::kInsert) {
    stamp.previous = from.varint<VersionAddress>();
  }
  decoded.key = from.sized();
  if (decoded.kind == ChangeKind::kUpdateMakingBase) {
    stamp.base = {stamp.previous, Margins::unpack(from.fixed<std::uint16_t>())};
  }
  decoded.bytes = from.rest();
  return decoded;
}

}  // namespace baton::tree
