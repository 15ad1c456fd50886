#include "server/depot/envelope.h"

#include <xxhash.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"
#include "base/crypto.h"
#include "base/error.h"
#include "base/sealed.h"

namespace baton::server {
namespace {

// The header is the mark, the version, whether it is encrypted, a salt, a proof of the key, and a
// checksum. Later versions keep its length and its checksum, so damage never passes for one.
constexpr std::string_view kEnvelopeMark = "BATONENV";
constexpr std::uint8_t kEnvelopeVersion = 1;
constexpr std::size_t kSaltBytes = 16;
constexpr std::size_t kProofBytes = 16;
constexpr std::size_t kCheckedHeaderBytes = kEnvelopeMarkBytes + 2 + kSaltBytes + kProofBytes;
static_assert(kEnvelopeMark.size() == kEnvelopeMarkBytes);

// A frame is its length, doubled and plus one if it is the last, then a zstd frame that is sealed
// or followed by a checksum.
constexpr std::size_t kFrameBytes = 256 << 10;
constexpr std::size_t kMostStoredFrameBytes = ZSTD_COMPRESSBOUND(kFrameBytes) + 64;

std::string proof_of(const EnvelopeKey& key, std::string_view salt) {
  return hmac_sha256(key.bytes, "proof" + std::string(salt)).substr(0, kProofBytes);
}

std::string key_of_file(const EnvelopeKey& key, std::string_view header, const std::string& name) {
  return hmac_sha256(key.bytes, std::string(header) + name);
}

// Each frame has a key of its own, so none can be moved, dropped or made the last.
std::string key_of_frame(const std::string& file_key, std::uint64_t number, bool is_last) {
  std::string place;
  ByteWriter(place).fixed(number).fixed(is_last);
  return hmac_sha256(file_key, place);
}

XXH64_hash_t checksum_of_frame(const std::string& frame_key, std::string_view packed) {
  return XXH3_64bits_withSeed(packed.data(), packed.size(), load<XXH64_hash_t>(frame_key.data()));
}

}  // namespace

bool is_envelope(std::string_view start) { return start.starts_with(kEnvelopeMark); }

EnvelopeWriter::EnvelopeWriter(const EnvelopeKey& key, const std::string& name, Output output,
                               Compression compression)
    : output_(std::move(output)),
      encrypts_(!key.empty()),
      compression_(compression),
      compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  const std::string salt = random_bytes(kSaltBytes);
  std::string header(kEnvelopeMark);
  ByteWriter out(header);
  out.fixed(kEnvelopeVersion).fixed(encrypts_).bytes(salt).bytes(proof_of(key, salt));
  file_key_ = key_of_file(key, header, name);
  out.fixed(XXH3_64bits(header.data(), header.size()));
  output_(header);
}

void EnvelopeWriter::append(std::string_view bytes) {
  while (!bytes.empty()) {
    if (plain_.size() == kFrameBytes) {
      write_frame(plain_, false);
    }
    for (; plain_.empty() && bytes.size() > kFrameBytes; bytes.remove_prefix(kFrameBytes)) {
      write_frame(bytes.substr(0, kFrameBytes), false);
    }
    const std::string_view fitting = bytes.substr(0, kFrameBytes - plain_.size());
    plain_.append(fitting);
    bytes.remove_prefix(fitting.size());
  }
}

void EnvelopeWriter::finish() { write_frame(plain_, true); }

void EnvelopeWriter::write_frame(std::string_view plain, bool is_last) {
  packed_.resize(ZSTD_compressBound(plain.size()));
  const std::size_t length =
      ZSTD_compressCCtx(compressor_.get(), packed_.data(), packed_.size(), plain.data(),
                        plain.size(), static_cast<int>(compression_));
  CHECK(ZSTD_isError(length) == 0, "zstd failed");
  packed_.resize(length);
  plain_.clear();
  const std::string frame_key = key_of_frame(file_key_, frames_++, is_last);
  if (encrypts_) {
    packed_ = seal(frame_key, packed_);
  } else {
    ByteWriter(packed_).fixed(checksum_of_frame(frame_key, packed_));
  }
  std::string prefix;
  ByteWriter(prefix).fixed<std::uint32_t>(2 * packed_.size() + (is_last ? 1 : 0));
  output_(prefix);
  output_(packed_);
}

std::string put_in_envelope(const EnvelopeKey& key, const std::string& name, std::string_view start,
                            std::string_view rest, Compression compression, std::string file) {
  file.clear();
  EnvelopeWriter writer(
      key, name, [&](std::string_view bytes) { file.append(bytes); }, compression);
  // It may be megabytes of a node's heap, so it must not grow by doubling.
  file.reserve(file.size() + ZSTD_compressBound(start.size() + rest.size()) + 64);
  writer.append(start);
  writer.append(rest);
  writer.finish();
  return file;
}

EnvelopeReader::EnvelopeReader(const EnvelopeKey& key, const Depot& depot, const std::string& name,
                               Depot::Reader& file, std::string_view start)
    : file_(file),
      full_name_(depot.full_name(name)),
      encrypts_(!key.empty()),
      decompressor_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  const std::string header = std::string(start).append(take(kCheckedHeaderBytes - start.size()));
  if (load<XXH64_hash_t>(take(sizeof(XXH64_hash_t)).data()) !=
          XXH3_64bits(header.data(), header.size()) ||
      !is_envelope(header)) {
    throw_damaged();
  }
  ByteReader in(std::string_view(header).substr(kEnvelopeMarkBytes));
  if (in.fixed<std::uint8_t>() != kEnvelopeVersion) {
    throw SqlError(sqlstate::kFeatureNotSupported, "{} was written by a newer version of Baton",
                   full_name_);
  }
  if (in.fixed<std::uint8_t>() == 0) {
    key.refuse_plain(full_name_);
  } else if (key.empty()) {
    throw SqlError(sqlstate::kInvalidPassword, "{} is encrypted, and no key was given", full_name_)
        .with_hint("Name the key's file with --key-file, or in a node's archive_key_file.");
  } else if (const std::string_view salt = in.bytes(kSaltBytes);
             !secrets_equal(in.rest(), proof_of(key, salt))) {
    throw SqlError(sqlstate::kInvalidPassword, "{} was encrypted with another key", full_name_);
  }
  file_key_ = key_of_file(key, header, name);
}

std::string_view EnvelopeReader::next() {
  if (ended_) {
    return {};
  }
  const auto prefix = load<std::uint32_t>(take(sizeof(std::uint32_t)).data());
  const bool is_last = prefix % 2 == 1;
  if (prefix / 2 > kMostStoredFrameBytes || prefix / 2 < sizeof(XXH64_hash_t)) {
    throw_damaged();
  }
  std::string_view packed = take(prefix / 2);
  const std::string frame_key = key_of_frame(file_key_, frames_++, is_last);
  if (encrypts_) {
    std::optional<std::string> opened = unseal(frame_key, packed);
    if (!opened) {
      throw_damaged();
    }
    packed = stored_ = std::move(*opened);
  } else {
    packed.remove_suffix(sizeof(XXH64_hash_t));
    if (load<XXH64_hash_t>(packed.data() + packed.size()) != checksum_of_frame(frame_key, packed)) {
      throw_damaged();
    }
  }
  plain_.resize(
      std::min<std::size_t>(ZSTD_getFrameContentSize(packed.data(), packed.size()), kFrameBytes));
  char surplus = 0;
  if (ZSTD_decompressDCtx(decompressor_.get(), plain_.data(), plain_.size(), packed.data(),
                          packed.size()) != plain_.size() ||
      (is_last ? file_.read({&surplus, 1}) != 0 : plain_.empty())) {
    throw_damaged();
  }
  ended_ = is_last;
  return plain_;
}

std::string EnvelopeReader::read_rest(std::string buffer) {
  buffer.clear();
  for (std::string_view frame = next(); !frame.empty(); frame = next()) {
    buffer.append(frame);
  }
  return buffer;
}

std::string_view EnvelopeReader::take(std::size_t bytes) {
  stored_.resize(bytes);
  if (file_.read(stored_) != bytes) {
    throw_damaged();
  }
  return stored_;
}

void EnvelopeReader::throw_damaged() const {
  throw SqlError(sqlstate::kDataCorrupted, "{} is damaged", full_name_);
}

}  // namespace baton::server
