// Digests, encodings of bytea, and random UUIDs.
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <atomic>

#include "base/check.h"
#include "base/crypto.h"
#include "types/codecs/codecs.h"
#include "types/functions/builtins.h"

namespace baton::types {
namespace {

using enum TypeId;

constexpr std::size_t kBase64LineBytes = 57;

std::string digest_by(const EVP_MD* algorithm, Text bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> result;
  unsigned size = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), result.data(), &size, algorithm, nullptr) != 1) {
    throw SqlError(sqlstate::kInternalError, "could not compute {} hash",
                   algorithm != nullptr ? EVP_MD_name(algorithm) : "a");
  }
  return {result.begin(), result.begin() + size};
}

// Fetching an algorithm costs more than hashing a short string, so each is fetched once.
template <const EVP_MD* (*kAlgorithm)()>
std::string digest(Text bytes) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, EVP_MD_name(kAlgorithm()), nullptr);
  return digest_by(algorithm, bytes);
}

template <const EVP_MD* (*kAlgorithm)()>
constexpr auto kDigest = [](Text bytes) { return digest<kAlgorithm>(bytes); };

[[noreturn]] void throw_unknown_format(Text format) {
  throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized encoding: \"{}\"", format);
}

std::string encode(Text bytes, Text format) {
  std::string text;
  if (equals_ignoring_case(format, "hex")) {
    append_hex(bytes, text);
  } else if (equals_ignoring_case(format, "base64")) {
    for (std::size_t at = 0; at < bytes.size(); at += kBase64LineBytes) {
      const Text line = bytes.substr(at, kBase64LineBytes);
      text += absl::Base64Escape({line.data(), line.size()});
      text += line.size() == kBase64LineBytes ? "\n" : "";
    }
  } else if (equals_ignoring_case(format, "escape")) {
    for (const char byte : bytes) {
      if (static_cast<signed char>(byte) <= 0) {
        text += fmt::format("\\{:03o}", static_cast<std::uint8_t>(byte));
      } else {
        text.append(byte == '\\' ? 2 : 1, byte);
      }
    }
  } else {
    throw_unknown_format(format);
  }
  return text;
}

std::string decode(Text text, Text format) {
  if (equals_ignoring_case(format, "hex")) {
    return codecs::decode_hex(text);
  }
  if (equals_ignoring_case(format, "escape")) {
    return codecs::decode_escaped(text);
  }
  if (!equals_ignoring_case(format, "base64")) {
    throw_unknown_format(format);
  }
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid base64 sequence");
  }
  return bytes;
}

Text in_utf8(Text bytes, Text encoding) {
  if (!equals_ignoring_case(encoding, "utf8") && !equals_ignoring_case(encoding, "utf-8")) {
    throw unsupported(fmt::format("conversion with encoding \"{}\"", encoding));
  }
  check_utf8(bytes);
  return bytes;
}

std::string random_uuid() {
  std::string bytes = random_bytes(16);
  bytes[6] = (bytes[6] & 0x0F) | 0x40;  // Version 4.
  bytes[8] = (bytes[8] & 0x3F) | 0x80;  // The variant of RFC 4122.
  return bytes;
}

// Milliseconds, then twelve bits of their fraction. Each is greater than the node's last.
std::string ordered_uuid() {
  constexpr Int kUnixMicrosAtEpoch = 946'684'800'000'000;
  static std::atomic<Int> last_stamp = 0;
  const Int micros = current_timestamp() + kUnixMicrosAtEpoch;
  const Int now = (micros / 1000) << 12 | (micros % 1000 * 4096 / 1000);
  Int last = last_stamp;
  while (!last_stamp.compare_exchange_weak(last, std::max(now, last + 1))) {
  }
  const Int stamp = std::max(now, last + 1);
  std::string bytes;
  append_big_endian<Int>((stamp >> 12) << 16 | 0x7000 | (stamp & 0xFFF), bytes);
  return bytes + random_uuid().substr(bytes.size());
}

const EVP_MD* find_algorithm(Text name) {
  const EVP_MD* algorithm = EVP_get_digestbyname(std::string(name).c_str());
  if (algorithm == nullptr) {
    throw SqlError(sqlstate::kInvalidParameterValue, "Cannot use \"{}\": No such hash algorithm",
                   name);
  }
  return algorithm;
}

// What the functions of CREATE EXTENSION pgcrypto call.
void add_cryptography(Registry& registry) {
  for (const TypeId type : {kText, kBytea}) {
    registry.function("baton_digest", {type, kText}, kBytea,
                      [](Text bytes, Text name) { return digest_by(find_algorithm(name), bytes); });
    registry.function(
        "baton_hmac", {type, type, kText}, kBytea, [](Text bytes, Text key, Text name) {
          std::array<unsigned char, EVP_MAX_MD_SIZE> result;
          unsigned size = 0;
          if (HMAC(find_algorithm(name), key.empty() ? "" : key.begin(),
                   static_cast<int>(key.size()),
                   reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                   result.data(), &size) == nullptr) {
            throw SqlError(sqlstate::kInvalidParameterValue, "Cannot use \"{}\" for an HMAC", name);
          }
          return std::string(result.begin(), result.begin() + size);
        });
  }
  registry
      .function("baton_gen_random_bytes", {kInt4}, kBytea,
                [](Int count) {
                  if (count < 1 || count > 1024) {
                    throw SqlError(SqlState{"39000"}, "Length not in range");
                  }
                  return random_bytes(count);
                })
      .varying();
}

Int checked_index(Text bytes, Int index) {
  if (index < 0 || index >= std::ssize(bytes)) {
    throw SqlError(sqlstate::kArraySubscriptError, "index {} out of valid range, 0..{}", index,
                   std::ssize(bytes) - 1);
  }
  return index;
}

std::string big_endian_bytes(std::uint64_t number, std::size_t size) {
  std::string bytes(size, '\0');
  for (; size > 0; number >>= 8) {
    bytes[--size] = static_cast<char>(number);
  }
  return bytes;
}

}  // namespace

void add_byte_functions(Registry& registry) {
  for (const TypeId type : {kText, kBytea}) {
    registry.function("md5", {type}, kText,
                      [](Text bytes) { return encode(digest<EVP_md5>(bytes), "hex"); });
  }
  registry.function("sha224", {kBytea}, kBytea, kDigest<EVP_sha224>);
  registry.function("sha256", {kBytea}, kBytea, kDigest<EVP_sha256>);
  registry.function("sha384", {kBytea}, kBytea, kDigest<EVP_sha384>);
  registry.function("sha512", {kBytea}, kBytea, kDigest<EVP_sha512>);
  registry.function("encode", {kBytea, kText}, kText, [](Text a, Text b) { return encode(a, b); });
  registry.function("decode", {kText, kText}, kBytea, [](Text a, Text b) { return decode(a, b); });
  const auto convert = [](Text bytes, Text encoding) { return in_utf8(bytes, encoding); };
  registry.function("convert_from", {kBytea, kName}, kText, convert);
  registry.function("convert_to", {kText, kName}, kBytea, convert);
  registry.function("get_byte", {kBytea, kInt4}, kInt4, [](Text bytes, Int index) {
    return static_cast<std::uint8_t>(bytes[checked_index(bytes, index)]);
  });
  registry.function("set_byte", {kBytea, kInt4, kInt4}, kBytea,
                    [](Text bytes, Int index, Int byte) {
                      std::string changed(bytes);
                      changed[checked_index(bytes, index)] = static_cast<char>(byte);
                      return changed;
                    });
  registry.function("int2send", {kInt2}, kBytea, [](Int n) { return big_endian_bytes(n, 2); });
  registry.function("int4send", {kInt4}, kBytea, [](Int n) { return big_endian_bytes(n, 4); });
  registry.function("int8send", {kInt8}, kBytea, [](Int n) { return big_endian_bytes(n, 8); });
  registry.function("uuid_send", {kUuid}, kBytea, [](Text bytes) { return bytes; });
  registry.function("to_hex", {kInt4}, kText,
                    [](std::uint32_t n) { return fmt::format("{:x}", n); });
  registry.function("to_hex", {kInt8}, kText,
                    [](std::uint64_t n) { return fmt::format("{:x}", n); });
  registry.function("gen_random_uuid", {}, kUuid, [] { return random_uuid(); }).varying();
  registry.function("uuidv4", {}, kUuid, [] { return random_uuid(); }).varying();
  registry.function("uuidv7", {}, kUuid, [] { return ordered_uuid(); }).varying();
  add_cryptography(registry);
  add_hashes(registry);
}

}  // namespace baton::types
