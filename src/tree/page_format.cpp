#include "tree/page_format.h"

#include "tree/leaf_change.h"
#include "tree/packed_node.h"
#include "tree/page_change.h"
#include "tree/page_map.h"

namespace baton::tree {
namespace {

std::size_t pack(const char* page, std::span<char> out) {
  const auto id = load<PageId>(page + sizeof(Lsn));
  const bool is_node =
      !pages::is_version_page(id) && !is_map(id) && NodeView(page).tree() != TreeId{};
  return is_node ? pack_node(page, out) : 0;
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
  static constexpr pages::PageFormat kFormat{pack, unpack_node, apply};
  return kFormat;
}

}  // namespace baton::tree
