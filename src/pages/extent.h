// A stored page: LZ4-compressed into one to three blocks, or as it is in four. One that is all
// zeros after its header takes no block: its extent holds its log position instead.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "log/memory.h"
#include "pages/page.h"

namespace baton::pages {

inline constexpr std::uint32_t kBlocksPerPage = kPageBytes / log::kBlockBytes;

// Where a stored page is. The checksum is kept here, away from the page, and is seeded with the
// page's number, so a lost or misdirected write is caught as surely as a flipped bit.
struct Extent {
  std::uint32_t first_block : 29 = 0;
  std::uint32_t blocks : 3 = 0;  // Zero for an absent or blank page.
  std::uint32_t checksum = 0;

  bool is_absent() const { return *this == Extent{}; }
  std::uint32_t end_block() const { return blocks == 0 ? 0 : first_block + blocks; }
  std::uint64_t offset() const { return std::uint64_t{first_block} * log::kBlockBytes; }
  std::size_t bytes() const { return blocks * log::kBlockBytes; }
  bool operator==(const Extent&) const = default;
};
static_assert(sizeof(Extent) == 8);

// `out` has room for a page. The caller chooses the first block, if there are any.
Extent pack_page(PageId id, const char* page, char* out);

// Returns false, with `out` in any state, if `packed` is not what the extent was made for.
bool unpack_page(PageId id, Extent extent, const char* packed, char* out);

}  // namespace baton::pages
