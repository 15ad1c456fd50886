#include "pages/slice_root.h"

#include <algorithm>
#include <span>

namespace baton::pages {
namespace {

std::vector<Twins> read_twins(ByteReader& in, std::uint32_t version) {
  std::vector<Twins> extents(in.varint());
  std::ranges::generate(extents, [&] {
    const Extent first =
        version == 1 ? Extent::from_version_1(in.fixed<std::uint64_t>()) : in.fixed<Extent>();
    return Twins{first, version < 3 ? first : in.fixed<Extent>()};
  });
  return extents;
}

void write_twins(ByteWriter& out, std::span<const Twins> extents) {
  out.varint(extents.size());
  std::ranges::for_each(extents, [&](const Twins& twins) { out.fixed(twins[0]).fixed(twins[1]); });
}

}  // namespace

void SliceRoot::write(ByteWriter& out) const {
  write_twins(out, map);
  write_twins(out, std::span(journal).subspan(folds.size() * kPagesInFold));
  write_twins(out, amendments);
  write_twins(out, folds);
}

SliceRoot SliceRoot::read(ByteReader& in, std::uint32_t checkpoint_version) {
  SliceRoot root{.map = read_twins(in, checkpoint_version),
                 .has_version_1_map = checkpoint_version == 1};
  if (checkpoint_version >= 2) {
    root.journal = read_twins(in, checkpoint_version);
  }
  if (checkpoint_version >= 4) {
    root.amendments = read_twins(in, checkpoint_version);
    root.folds = read_twins(in, checkpoint_version);
  }
  return root;
}

}  // namespace baton::pages
