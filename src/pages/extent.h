// A stored page, in whole sectors: in its format's packed form, or else compressed with LZ4, or
// else as it is. One that is all zeros after its header takes no room: its extent holds its log
// position instead.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "io/target.h"
#include "pages/page.h"
#include "pages/page_format.h"

namespace baton::pages {

using io::kSectorBytes;
inline constexpr std::uint32_t kSectorsInBlock = io::kBlockBytes / kSectorBytes;

// Where a stored page is. The checksum is kept here, away from the page, and is seeded with the
// page's number, so a lost or misdirected write is caught as surely as a flipped bit.
struct Extent {
  std::uint32_t first_sector : 26 = 0;
  std::uint32_t sectors : 6 = 0;  // Zero for an absent or blank page.
  std::uint32_t checksum = 0;

  // Version 1 of the format counted whole blocks. Its stored bytes mean the same.
  static Extent from_version_1(std::uint64_t stored);

  bool is_absent() const { return *this == Extent{}; }
  std::uint64_t offset() const { return std::uint64_t{first_sector} * kSectorBytes; }
  std::uint32_t bytes() const { return sectors * kSectorBytes; }
  // The blocks that it touches. It may share the first and the last with its neighbours.
  std::uint32_t first_block() const { return sectors == 0 ? 0 : first_sector / kSectorsInBlock; }
  std::uint32_t end_block() const {
    return sectors == 0 ? 0 : (first_sector + sectors + kSectorsInBlock - 1) / kSectorsInBlock;
  }
  bool operator==(const Extent&) const = default;
};
static_assert(sizeof(Extent) == 8);

// `out` has room for a page. The caller chooses the first sector, if there are any. The format may
// be null.
Extent pack_page(const PageFormat* format, PageId id, const char* page, char* out);

std::uint32_t checksum_of(PageId id, std::string_view bytes);

// Whether `packed` is what the extent was made for.
bool is_intact(PageId id, Extent extent, std::string_view packed);

// Returns false, with `out` in any state, if it is not.
bool unpack_page(const PageFormat* format, PageId id, Extent extent, std::string_view packed,
                 char* out);
// The same, once that is known. Returns false if the page is malformed.
bool unpack_intact_page(const PageFormat* format, PageId id, Extent extent, std::string_view packed,
                        char* out);
// What the format made of an intact page. Empty if it is stored in another way.
std::string_view packed_by_format(std::string_view stored);

}  // namespace baton::pages
