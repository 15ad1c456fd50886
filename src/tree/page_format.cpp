#include "tree/page_format.h"

#include <memory>

#include "base/check.h"
#include "tree/leaf_change.h"
#include "tree/leaf_part.h"
#include "tree/packed_leaf.h"
#include "tree/page_change.h"
#include "tree/page_map.h"

namespace baton::tree {
namespace {

bool is_node(const char* page) {
  const auto id = load<PageId>(page + sizeof(Lsn));
  return !pages::is_version_page(id) && !is_map(id) && NodeView(page).tree() != TreeId{};
}

std::size_t pack(const char* page, std::span<char> out) {
  if (is_node(page) && PackedNode::length_if_packed(page) > 0) {
    thread_local std::string packed;
    packed.clear();
    PackedNode(page).append_standalone(packed);
    CHECK(packed.size() <= out.size(), "a page was packed again to {} bytes", packed.size());
    return packed.copy(out.data(), out.size());
  }
  return is_node(page) ? pack_node(page, out) : 0;
}

// A descent takes the root whole. A parent of leaves is unpacked for any change, so its overlay
// stays empty.
bool can_stay_packed(const char* page) {
  const NodeView node(page);
  return is_node(page) && node.level() <= 1 &&
         root_of(node.tree()) != load<PageId>(page + sizeof(Lsn));
}

std::size_t make_overlay(std::string_view packed, std::string_view list, char* overlay) {
  if (!PackedNode::is_sound(packed)) {
    return 0;
  }
  PackedLeaf::start_overlay(packed.data(), overlay);
  if (!can_stay_packed(overlay)) {
    return 0;
  }
  const bool is_made = PackedLeaf(packed.data(), overlay).apply_queue(list);
  return is_made ? PackedLeaf::overlay_bytes(overlay) : 0;
}

void expand(std::string_view packed, const char* overlay, char* page) {
  CHECK(unpack_node(packed, page), "a packed page in memory is malformed");
  PackedLeaf::apply_overlay(overlay, 0, {}, page);
}

bool repack(std::string_view packed, const char* overlay, char* page) {
  return PackedLeafView(packed.data(), overlay).repack({page, pages::kMostRepackedBytes}) > 0;
}

void append_standalone(std::string_view packed, std::string& out) {
  PackedNode(packed.data()).append_standalone(out);
}

// Two lengths take less than an entry's slot, and the fences' less than the header that is left
// out.
std::size_t spell_out(const char* page, char* out) {
  const NodeView node(page);
  if (!is_node(page) || node.used_bytes() > pages::kPageBytes) {
    return 0;
  }
  char* to = copy_bytes({page, NodeView::kTreeOffset + sizeof(TreeId)}, out);
  const auto put = [&, end = out + pages::kPageBytes](std::string_view bytes) {
    if (sizeof(std::uint16_t) + bytes.size() <= static_cast<std::size_t>(end - to)) {
      store(to, static_cast<std::uint16_t>(bytes.size()));
      to = copy_bytes(bytes, to + sizeof(std::uint16_t));
    }
  };
  *to++ = static_cast<char>(node.level());
  *to++ = static_cast<char>(node.fences().upper.has_value());
  put(node.fences().lower);
  put(node.fences().upper.value_or(""));
  for (int slot = 0; slot < node.count(); ++slot) {
    put(node.key(slot));
    char* const start = to;
    put(node.payload(slot));
    if (node.is_leaf() && to != start) {
      Stamp::settle({start + sizeof(std::uint16_t), to}, node.settled_below());
    }
  }
  return to - out;
}

bool is_inner(const char* page) { return !NodeView(page).is_leaf(); }

std::size_t free_bytes_of(const char* page) { return NodeView(page).free_bytes(); }

TreeId tree_of_leaf(PageId id, const char* page) {
  const NodeView node(page);
  return !pages::is_version_page(id) && !is_map(id) && node.is_leaf() ? node.tree() : TreeId{};
}

void list_keys(std::string_view packed, const char* page,
               absl::FunctionRef<void(std::string_view)> visit) {
  if (!packed.empty()) {
    thread_local const auto whole = std::make_unique_for_overwrite<PageBuffer>();
    expand(packed, page, whole->bytes);
    page = whole->bytes;
  }
  const NodeView leaf(page);
  for (int slot = 0; slot < leaf.count(); ++slot) {
    visit(leaf.key(slot));
  }
}

pages::KeyEffect effect_on_keys(std::string_view change) {
  switch (ByteReader(change).fixed<ChangeKind>()) {
    case ChangeKind::kInsert:
      return {.is_known = true, .added = LeafChange::decode(change).key};
    case ChangeKind::kUpdate:
    case ChangeKind::kUpdateKeepingBase:
    case ChangeKind::kUpdateMakingBase:
      return {.is_known = true};
    default:
      return {};
  }
}

void apply(std::string_view change, char* page) {
  ByteReader from(change);
  if (const auto kind = from.fixed<ChangeKind>(); kind == ChangeKind::kEdits) {
    PageChange::apply_part(change, page);
  } else if (kind == ChangeKind::kVersion) {
    const auto address = from.varint<VersionAddress>();
    const std::string_view encoded = from.rest();
    VersionStore::put(page, address, Version::decode(encoded), encoded);
  } else {
    LeafChange::decode(change).apply(page);
  }
}

}  // namespace

const pages::PageFormat& page_format() {
  static constexpr pages::PageFormat kFormat{.pack = pack,
                                             .unpack = unpack_node,
                                             .apply = apply,
                                             .can_stay_packed = can_stay_packed,
                                             .make_overlay = make_overlay,
                                             .overlay_bytes = PackedLeaf::overlay_bytes,
                                             .expand = expand,
                                             .repack = repack,
                                             .share = share_symbols,
                                             .append_standalone = append_standalone,
                                             .spell_out = spell_out,
                                             .is_inner = is_inner,
                                             .room = free_bytes_of,
                                             .tree_of_leaf = tree_of_leaf,
                                             .list_keys = list_keys,
                                             .effect_on_keys = effect_on_keys,
                                             .part_serves = part_serves,
                                             .complete = complete_part};
  return kFormat;
}

}  // namespace baton::tree
