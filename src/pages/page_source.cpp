#include "pages/page_source.h"

#include "base/bytes.h"
#include "pages/extent.h"

namespace baton::pages {

LogPoint point_at(const log::Log& log, Lsn position) {
  const log::EpochStart writer = log.history().writer_of(position);
  return {.epoch = writer.epoch, .position = position, .nonce = writer.nonce};
}

std::string pack_for_peer(const PageFormat* format, PageId page, const char* bytes) {
  std::string packed(sizeof(Extent) + kPageBytes, '\0');
  const Extent extent = pack_page(format, page, bytes, &packed[sizeof(Extent)]);
  store(packed.data(), extent);
  packed.resize(sizeof extent + extent.bytes());
  return packed;
}

bool unpack_from_peer(const PageFormat* format, PageId page, std::string_view packed, char* out) {
  return packed.size() >= sizeof(Extent) &&
         unpack_page(format, page, load<Extent>(packed.data()), packed.substr(sizeof(Extent)), out);
}

}  // namespace baton::pages
