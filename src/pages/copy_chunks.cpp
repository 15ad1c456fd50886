#include "pages/copy_chunks.h"

#include <lz4.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

#include <array>

#include "base/error.h"
#include "log/log.h"

namespace baton::pages {
namespace {

constexpr std::uint8_t kCopyVersion = 3;

}  // namespace

void begin_chunk(CopyChunk kind, std::string& chunk) {
  chunk.clear();
  ByteWriter(chunk).fixed(kCopyVersion).fixed(kind);
}

void seal_chunk(std::uint64_t number, std::string& chunk) {
  ByteWriter(chunk).fixed(XXH3_64bits_withSeed(chunk.data(), chunk.size(), number));
}

ByteReader open_chunk(std::uint64_t number, std::string_view chunk) {
  const std::string_view checked = chunk.substr(0, chunk.size() - sizeof(XXH64_hash_t));
  if (chunk.size() <= sizeof(XXH64_hash_t) ||
      load<XXH64_hash_t>(checked.end()) !=
          XXH3_64bits_withSeed(checked.data(), checked.size(), number)) {
    throw_bad_chunk();
  }
  ByteReader in(checked);
  if (const auto version = in.fixed<std::uint8_t>(); version != kCopyVersion) {
    throw unsupported(fmt::format("version {} of the folder copy format", version));
  }
  return in;
}

std::string decompress_log(std::string_view packed) {
  std::string bytes(kUsualCopyChunkBytes + kPageBytes, '\0');
  const int length = LZ4_decompress_safe(packed.data(), bytes.data(), packed.size(), bytes.size());
  if (length < 0) {
    throw_bad_chunk();
  }
  bytes.resize(length);
  return bytes;
}

void throw_bad_chunk() {
  throw SqlError(sqlstate::kDataCorrupted, "a part of the copied folder is damaged or missing");
}

bool CopiedLogEnd::is_prefix_of(log::Log& log) const {
  return may_be_prefix_of(log) && checksum != log::Checksum::kUnknown &&
         log.mark_at(history.end).checksum == checksum;
}

bool CopiedLogEnd::may_be_prefix_of(log::Log& log) const {
  return history.end <= log.saved() && log::shared_prefix(log.history(), history) == history.end &&
         !log.contradicts({history.end, checksum});
}

std::string CopyOffer::encode() const {
  std::string message;
  ByteWriter out(message);
  out.fixed(unfinished.has_value());
  if (unfinished) {
    log::write_epochs(out.varint(unfinished->next).varint(unfinished->redo),
                      unfinished->log.history.epochs);
    out.varint(unfinished->log.history.end).fixed(unfinished->log.checksum);
  }
  std::ranges::for_each(slices, [&](PageId first) { out.varint(first); });
  return message;
}

CopyOffer CopyOffer::decode(std::string_view message) {
  CopyOffer offer;
  ByteReader in(message);
  if (in.fixed<bool>()) {
    offer.unfinished = {in.varint<PageId>(),
                        in.varint<Lsn>(),
                        {{log::read_epochs(in), in.varint<Lsn>()}, in.fixed<log::Checksum>()}};
  }
  while (!in.done()) {
    offer.slices.insert(in.varint<PageId>());
  }
  return offer;
}

Fingerprint fingerprint_of(const PageFormat* format, const StoredPage& page) {
  alignas(kCacheLineBytes) std::array<char, kPageBytes> whole;
  return page.unpack(format, whole.data()) ? fingerprint_of(format, whole.data()) : 0;
}

Fingerprint fingerprint_of(const PageFormat* format, const char* whole) {
  std::array<char, kPageBytes> plain;
  const std::size_t bytes = format != nullptr && format->spell_out != nullptr
                                ? format->spell_out(whole, plain.data())
                                : 0;
  return (bytes > 0 ? XXH3_64bits(plain.data(), bytes) : XXH3_64bits(whole, kPageBytes)) | 1;
}

}  // namespace baton::pages
