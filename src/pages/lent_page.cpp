#include "pages/lent_page.h"

#include <xxhash.h>

#include <array>

#include "base/bytes.h"
#include "pages/extent.h"

namespace baton::pages {
namespace {

// The packed bytes follow, and then any overlay.
struct LentHeader {
  Extent extent;  // Of a page with an overlay, only the checksum.
  std::uint32_t overlay_bytes = 0;
};

std::uint32_t checksum_of_lent(PageId page, std::string_view body, std::uint64_t overlay_bytes) {
  const std::uint64_t seed = raw(page) ^ overlay_bytes << 40;
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(body.data(), body.size(), seed));
}

struct LentParts {
  Extent extent;
  std::string_view packed;
  std::string_view overlay;
};

// Gives nothing if the checksum is wrong.
std::optional<LentParts> open_lent(PageId page, std::string_view lent) {
  if (lent.size() < sizeof(LentHeader)) {
    return std::nullopt;
  }
  const auto [extent, overlay_bytes] = load<LentHeader>(lent.data());
  const std::string_view body = lent.substr(sizeof(LentHeader));
  if (overlay_bytes == 0 ? !is_intact(page, extent, body)
                         : overlay_bytes > body.size() ||
                               checksum_of_lent(page, body, overlay_bytes) != extent.checksum) {
    return std::nullopt;
  }
  const std::size_t packed_bytes = body.size() - overlay_bytes;
  return LentParts{extent, body.substr(0, packed_bytes), body.substr(packed_bytes)};
}

}  // namespace

std::optional<Lsn> copy_for_peer(const PageFormat* format, const ReadGuard& page,
                                 std::string& lent) {
  LentHeader header;
  Lsn position{};
  lent.resize(sizeof header);
  if (page.is_packed()) {
    thread_local std::string packed;
    thread_local std::string overlay;
    {
      const RacyReads racy;
      packed = page.packed_bytes();
      overlay = page.overlay();
    }
    if (!page.valid()) {
      return std::nullopt;
    }
    if (!page.is_part()) {
      format->append_standalone(packed, lent);
    }
    lent += overlay;
    header.overlay_bytes = overlay.size();
    position = page_lsn(overlay.data());
    header.extent.checksum = checksum_of_lent(
        page.id(), std::string_view(lent).substr(sizeof header), header.overlay_bytes);
  } else {
    std::array<char, kPageBytes> whole;
    std::array<char, kPageBytes> packed;
    if (!page.copy_page(whole.data())) {
      return std::nullopt;
    }
    position = page_lsn(whole.data());
    store(&whole[sizeof(Lsn)], page.id());
    header.extent = pack_page(format, page.id(), whole.data(), packed.data());
    lent.append(packed.data(), header.extent.bytes());
  }
  store(lent.data(), header);
  return position;
}

std::string wish_for_part(std::string_view key) { return std::string(1, '\0').append(key); }

OnlyKey key_wished_by(std::string_view wish) {
  return wish.starts_with('\0') ? OnlyKey(wish.substr(1)) : std::nullopt;
}

void copy_part_for_peer(PageId page, std::string_view part, std::string& lent) {
  LentHeader header{.overlay_bytes = static_cast<std::uint32_t>(part.size())};
  header.extent.checksum = checksum_of_lent(page, part, part.size());
  lent.assign(sizeof header, '\0').append(part);
  store(lent.data(), header);
}

bool is_lent_blank(std::string_view lent) {
  return lent.size() == sizeof(LentHeader) && load<LentHeader>(lent.data()).extent.is_absent();
}

bool fill_from_peer(Forms& forms, Frame& frame, PageId page, std::string_view lent, Form form) {
  const std::optional<LentParts> parts = open_lent(page, lent);
  if (!parts || parts->overlay.empty()) {
    return parts && forms.fill(frame, page, parts->extent, parts->packed, {}, form);
  }
  forms.fill(frame, parts->packed, parts->overlay, form);
  return true;
}

bool unpack_from_peer(const PageFormat& format, PageId page, std::string_view lent, char* whole) {
  const std::optional<LentParts> parts = open_lent(page, lent);
  if (!parts || parts->overlay.empty()) {
    return parts && unpack_intact_page(&format, page, parts->extent, parts->packed, whole);
  }
  alignas(std::max_align_t) std::array<char, kPageBytes> packed{};
  alignas(std::max_align_t) std::array<char, kPageBytes> overlay{};
  parts->overlay.copy(overlay.data(), overlay.size());
  format.expand({packed.data(), parts->packed.copy(packed.data(), packed.size())}, overlay.data(),
                whole);
  return true;
}

}  // namespace baton::pages
