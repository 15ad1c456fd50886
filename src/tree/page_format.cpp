#include "tree/page_format.h"

#include "tree/leaf_change.h"
#include "tree/packed_node.h"
#include "tree/page_change.h"
#include "tree/page_map.h"

namespace baton::tree {
namespace {

std::size_t pack(const char* page, std::span<char> out) {
  static const bool off = getenv("LAB_NO_PACK"); if (off) { return 0; }  // LAB
  const auto id = load<PageId>(page + sizeof(Lsn));
  const bool is_node =
      !pages::is_version_page(id) && !is_map(id) && NodeView(page).tree() != TreeId{};
  return is_node ? pack_node(page, out) : 0;
}

void apply(std::string_view change, char* page) {
  if (load<ChangeKind>(change.data()) == ChangeKind::kEdits) {
    PageChange::apply_part(change, page);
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
