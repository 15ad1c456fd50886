#include "pages/extent.h"

#include <lz4.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // The same hash, with the widest vectors that the CPU has.
#endif

#include <array>
#include <cstring>

namespace baton::pages {
namespace {

// A page that is not stored as it is starts with its length, and this bit if the format packed it.
using Length = std::uint16_t;
constexpr Length kByFormat = 0x8000;
constexpr std::size_t kMostPackedBytes = kPageBytes - kSectorBytes - sizeof(Length);

// The library leaves the upper halves of the vector registers in use. Until they are cleared,
// Intel's cores stall for about 100 ns whenever the thread turns between old and new encodings.
void clear_wide_registers() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) {
    []() __attribute__((target("avx"))) { __builtin_ia32_vzeroupper(); }();
  }
#endif
}

bool is_blank(PageId id, const char* page) {
  static constexpr std::array<char, kPageBytes - kPageHeaderBytes> kZeros{};
  return load<PageId>(page + sizeof(Lsn)) == id &&
         std::memcmp(page + kPageHeaderBytes, kZeros.data(), kZeros.size()) == 0;
}

// Zero if the page does not shrink.
Length shrink(const PageFormat* format, const char* page, char* out) {
  const std::size_t packed = format != nullptr ? format->pack(page, {out, kMostPackedBytes}) : 0;
  return packed > 0 ? kByFormat | packed
                    : LZ4_compress_default(page, out, kPageBytes, kMostPackedBytes);
}

}  // namespace

std::uint32_t checksum_of(PageId id, std::string_view bytes) {
  const XXH64_hash_t hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), raw(id));
  clear_wide_registers();
  return static_cast<std::uint32_t>(hash);
}

Extent Extent::from_version_1(std::uint64_t stored) {
  const std::uint32_t first = stored & ((1U << 29) - 1);
  const std::uint32_t blocks = static_cast<std::uint32_t>(stored) >> 29;
  return {.first_sector = blocks == 0 ? first : first * kSectorsInBlock,
          .sectors = blocks * kSectorsInBlock,
          .checksum = static_cast<std::uint32_t>(stored >> 32)};
}

Extent pack_page(const PageFormat* format, PageId id, const char* page, char* out) {
  if (is_blank(id, page)) {
    const std::uint64_t position = raw(page_lsn(page));
    return {.first_sector = static_cast<std::uint32_t>(position >> 32),
            .checksum = static_cast<std::uint32_t>(position)};
  }
  Extent extent{.sectors = kPageBytes / kSectorBytes};
  if (const Length length = shrink(format, page, out + sizeof(Length)); length > 0) {
    store(out, length);
    const std::size_t used = sizeof(Length) + (length & ~kByFormat);
    extent.sectors = (used + kSectorBytes - 1) / kSectorBytes;
    std::memset(out + used, 0, extent.bytes() - used);
  } else {
    std::memcpy(out, page, kPageBytes);
  }
  extent.checksum = checksum_of(id, {out, extent.bytes()});
  return extent;
}

bool is_intact(PageId id, Extent extent, std::string_view packed) {
  return packed.size() == extent.bytes() &&
         (packed.empty() || checksum_of(id, packed) == extent.checksum);
}

bool unpack_page(const PageFormat* format, PageId id, Extent extent, std::string_view packed,
                 char* out) {
  return is_intact(id, extent, packed) && unpack_intact_page(format, id, extent, packed, out);
}

std::string_view packed_by_format(std::string_view stored) {
  const Length length =
      stored.empty() || stored.size() == kPageBytes ? 0 : load<Length>(stored.data());
  return (length & kByFormat) != 0 ? stored.substr(sizeof length, length & ~kByFormat) : "";
}

bool unpack_intact_page(const PageFormat* format, PageId id, Extent extent, std::string_view packed,
                        char* out) {
  if (packed.empty()) {
    std::memset(out, 0, kPageBytes);
    if (!extent.is_absent()) {
      store(out, std::uint64_t{extent.first_sector} << 32 | extent.checksum);
      store(out + sizeof(Lsn), id);
    }
    return true;
  }
  if (packed.size() == kPageBytes) {
    std::memcpy(out, packed.data(), kPageBytes);
    return true;
  }
  const auto length = load<Length>(packed.data());
  packed = packed.substr(sizeof length, length & ~kByFormat);
  if ((length & kByFormat) != 0) {
    return format != nullptr && format->unpack(packed, out);
  }
  return LZ4_decompress_safe(packed.data(), out, packed.size(), kPageBytes) == kPageBytes;
}

}  // namespace baton::pages
