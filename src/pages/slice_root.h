// Where a slice's own pages are stored: all that the checkpoint file says of it.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "pages/extent.h"

namespace baton::pages {

// Every other page depends on a slice's own, so each is in two blocks. Before version 3 of the
// checkpoint, both extents are the same.
using Twins = std::array<Extent, 2>;

struct SliceRoot {
  static constexpr std::size_t kPagesInFold = 64;

  std::vector<Twins> map;
  // Entries that have changed since their page of the map was stored. A later one counts.
  std::vector<Twins> amendments;
  // Each of these lists so many of the journal's first pages, so that the file need not.
  std::vector<Twins> folds;
  std::vector<Twins> journal;  // As it is read, without those.
  bool has_version_1_map = false;

  void write(ByteWriter& out) const;
  static SliceRoot read(ByteReader& in, std::uint32_t checkpoint_version);
};

}  // namespace baton::pages
