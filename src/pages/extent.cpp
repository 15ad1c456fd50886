#include "pages/extent.h"

#include <lz4.h>
#include <xxhash.h>

#include <array>
#include <cstring>

namespace baton::pages {
namespace {

using CompressedLength = std::uint16_t;
constexpr int kMostCompressedBytes = kPageBytes - log::kBlockBytes - sizeof(CompressedLength);

std::uint32_t checksum(PageId id, const char* packed, std::size_t bytes) {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(packed, bytes, raw(id)));
}

bool is_blank(PageId id, const char* page) {
  static constexpr std::array<char, kPageBytes - kPageHeaderBytes> kZeros{};
  return load<PageId>(page + sizeof(Lsn)) == id &&
         std::memcmp(page + kPageHeaderBytes, kZeros.data(), kZeros.size()) == 0;
}

}  // namespace

Extent pack_page(PageId id, const char* page, char* out) {
  if (is_blank(id, page)) {
    const std::uint64_t position = raw(page_lsn(page));
    return {.first_block = static_cast<std::uint32_t>(position >> 32),
            .checksum = static_cast<std::uint32_t>(position)};
  }
  Extent extent{.blocks = kBlocksPerPage};
  const int length =
      LZ4_compress_default(page, out + sizeof(CompressedLength), kPageBytes, kMostCompressedBytes);
  if (length > 0) {
    store(out, static_cast<CompressedLength>(length));
    const std::size_t used = sizeof(CompressedLength) + length;
    extent.blocks = log::round_up_to_block(used) / log::kBlockBytes;
    std::memset(out + used, 0, extent.bytes() - used);
  } else {
    std::memcpy(out, page, kPageBytes);
  }
  extent.checksum = checksum(id, out, extent.bytes());
  return extent;
}

bool unpack_page(PageId id, Extent extent, const char* packed, char* out) {
  if (extent.blocks == 0) {
    std::memset(out, 0, kPageBytes);
    if (!extent.is_absent()) {
      store(out, std::uint64_t{extent.first_block} << 32 | extent.checksum);
      store(out + sizeof(Lsn), id);
    }
    return true;
  }
  if (checksum(id, packed, extent.bytes()) != extent.checksum) {
    return false;
  }
  if (extent.blocks == kBlocksPerPage) {
    std::memcpy(out, packed, kPageBytes);
    return true;
  }
  const auto length = load<CompressedLength>(packed);
  return length <= kMostCompressedBytes &&
         LZ4_decompress_safe(packed + sizeof length, out, length, kPageBytes) == kPageBytes;
}

}  // namespace baton::pages
