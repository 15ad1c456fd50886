#include "tree/leaf_part.h"

#include "base/check.h"
#include "pages/lent_page.h"
#include "tree/forest.h"
#include "tree/packed_leaf.h"
#include "tree/page_format.h"

namespace baton::tree {
namespace {

// A part cannot be unpacked under its latch, so one that is used must have room for any change.
constexpr std::size_t kMostPartBytes = 1536;
static_assert(kMostPartBytes + kLargestEntryInPart <= pages::kMostOverlayBytes);

bool is_in_range(std::string_view key, const KeyBounds& range) {
  return range.lower <= key && (!range.upper || key < *range.upper);
}

// Gives a whole leaf the calls of a packed one.
class WholeLeafView : NodeView {
 public:
  using NodeView::NodeView;

  PackedNode::Found find(std::string_view wanted) const {
    const int slot = lower_bound(wanted);
    return {slot, holds(slot, wanted)};
  }
  void read(std::string_view wanted, std::string& entry, std::size_t&) const {
    entry.assign(wanted).append(payload(lower_bound(wanted)));
  }
  void read_key(int slot, std::string& out) const { out = key(slot); }
};

class LeafPart : PackedLeafView {
 public:
  static KeyBounds range_of(const char* part) {
    const auto head = load<Header>(part + kTreeOffset);
    KeyBounds range{.lower = {part + kPartRangeOffset, head.lower_bytes & kOffsetMask}};
    if (head.has_upper != 0) {
      range.upper.emplace(range.lower.end(), head.upper_bytes & kOffsetMask);
    }
    return range;
  }

  template <typename Leaf>
  static bool cut(const pages::ReadGuard& page, const Leaf& leaf, KeyBounds range,
                  std::string_view key, std::string& part) {
    thread_local std::string lower;
    thread_local std::string upper;
    thread_local std::string entry;
    if (!is_in_range(key, range)) {
      return false;
    }
    const NodeView node(page.data());
    const auto [slot, exists] = leaf.find(key);
    if (exists) {
      std::size_t pending_bytes = 0;
      leaf.read(key, entry, pending_bytes);
      if (!page.valid()) {
        return false;
      }
      finish_reading(key.size(), pending_bytes, entry);
      start(page.data(), slot, {key, upper.assign(key) += '\0'}, part);
      const Row row{0, 1, 0, static_cast<std::uint16_t>(key.size()),
                    static_cast<std::uint16_t>(entry.size() - key.size())};
      ByteWriter(part).fixed(row).bytes(entry);
      return finish(part);
    }
    if (slot > 0) {
      leaf.read_key(slot - 1, lower);
      range.lower = lower += '\0';
    }
    if (slot < node.count()) {
      leaf.read_key(slot, upper);
      range.upper = upper;
    }
    start(page.data(), slot, range, part);
    const bool would_split = node.free_bytes() < 2 * entry_bytes(key.size(), Stamp::kShortBytes);
    return !would_split && finish(part);
  }

  static void complete(const char* part, char* page) {
    Node leaf(page);
    const KeyBounds range = range_of(part);
    int slot = first_place(part).new_before;
    CHECK(leaf.tree() == NodeView(part).tree() && leaf.lower_bound(range.lower) == slot,
          "a leaf has changed beside its part");
    leaf.remove(slot, (range.upper ? leaf.lower_bound(*range.upper) : leaf.count()) - slot);
    for (std::size_t at = first_place(part).offset; at < overlay_bytes(part);) {
      const Row row = row_at(part, at);
      const std::string_view key(part + at + sizeof row, row.key_bytes);
      leaf.insert(slot++, key, {key.end(), row.payload_bytes});
      at += row.bytes();
    }
    CHECK(leaf.used_bytes() == NodeView(part).used_bytes(), "a leaf has changed beside its part");
    copy_progress(part, page);
  }

 private:
  static void start(const char* leaf, int slot, const KeyBounds& range, std::string& part) {
    auto head = load<Header>(leaf + kTreeOffset);
    head.packing = kPackingOfPart;
    head.lower_bytes = range.lower.size();
    head.upper_bytes = range.upper.value_or("").size();
    head.has_upper = range.upper ? 1 : 0;
    part.assign(leaf, kTreeOffset);
    ByteWriter(part).fixed(head).fixed(static_cast<std::uint16_t>(slot));
    part.append(range.lower).append(range.upper.value_or(""));
  }

  static bool finish(std::string& part) {
    store(&part[kTreeOffset + offsetof(Header, heap)], static_cast<std::uint16_t>(part.size()));
    return part.size() <= kMostPartBytes;
  }
};

bool cut_part(const pages::ReadGuard& page, std::string_view key, std::string& part) {
  const pages::RacyReads racy;
  if (page.is_packed()) {
    const PackedLeafView leaf(page.packed(), page.data());
    return NodeView(page.packed()).is_leaf() &&
           LeafPart::cut(page, leaf, leaf.node().fences(), key, part);
  }
  const NodeView node(page.data());
  return node.tree() != TreeId{} && node.is_leaf() && root_of(node.tree()) != page.id() &&
         LeafPart::cut(page, WholeLeafView(page.data()), node.fences(), key, part);
}

}  // namespace

std::optional<Lsn> lend_page(const pages::ReadGuard& page, const pages::OnlyKey& key,
                             std::string& lent) {
  thread_local std::string part;
  const bool is_cut = key && cut_part(page, *key, part);
  if (!page.valid()) {
    return std::nullopt;
  }
  if (!is_cut) {
    return pages::copy_for_peer(&page_format(), page, lent);
  }
  pages::copy_part_for_peer(page.id(), part, lent);
  return pages::page_lsn(part.data());
}

bool part_serves(const char* part, std::string_view key) {
  const pages::RacyReads racy;
  return PackedLeafView::overlay_bytes(part) <= kMostPartBytes &&
         is_in_range(key, LeafPart::range_of(part));
}

void complete_part(const char* part, char* page) { LeafPart::complete(part, page); }

}  // namespace baton::tree
