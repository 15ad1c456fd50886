#include "pages/page_source.h"

#include <lz4.h>
#include <xxhash.h>

#include "base/bytes.h"
#include "pages/page.h"

namespace baton::pages {
namespace {

using Checksum = XXH64_hash_t;

Checksum checksum(PageId page, std::string_view compressed) {
  return XXH3_64bits_withSeed(compressed.data(), compressed.size(), raw(page));
}

}  // namespace

LogPoint point_at(const log::Log& log, Lsn position) {
  LogPoint point{.position = position};
  for (const auto& [epoch, start] : log.history().epochs) {
    point.epoch = start < position ? epoch : point.epoch;
  }
  return point;
}

std::string pack_for_peer(PageId page, const char* bytes) {
  constexpr int kRoom = LZ4_COMPRESSBOUND(kPageBytes);
  std::string packed(sizeof(Checksum) + kRoom, '\0');
  char* compressed = packed.data() + sizeof(Checksum);
  const std::size_t length = LZ4_compress_default(bytes, compressed, kPageBytes, kRoom);
  store(packed.data(), checksum(page, {compressed, length}));
  packed.resize(sizeof(Checksum) + length);
  return packed;
}

bool unpack_from_peer(PageId page, std::string_view packed, char* out) {
  if (packed.size() < sizeof(Checksum)) {
    return false;
  }
  const std::string_view compressed = packed.substr(sizeof(Checksum));
  return load<Checksum>(packed.data()) == checksum(page, compressed) &&
         LZ4_decompress_safe(compressed.data(), out, static_cast<int>(compressed.size()),
                             kPageBytes) == kPageBytes;
}

}  // namespace baton::pages
