#include "base/crypto.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "base/check.h"

namespace baton {
namespace {

const unsigned char* input(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* output(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

}  // namespace

std::string sha256(std::string_view data) {
  std::string digest(kSha256Bytes, '\0');
  CHECK(SHA256(input(data), data.size(), output(digest)) != nullptr, "SHA-256 failed");
  return digest;
}

std::string hmac_sha256(std::string_view key, std::string_view data) {
  std::string digest(kSha256Bytes, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), key.size(), input(data), data.size(), output(digest),
             nullptr) != nullptr,
        "HMAC failed");
  return digest;
}

bool secrets_equal(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

std::string random_bytes(std::size_t count) {
  std::string bytes(count, '\0');
  CHECK(RAND_bytes(output(bytes), count) == 1, "no random bytes are available");
  return bytes;
}

std::string random_hex(std::size_t bytes) { return absl::BytesToHexString(random_bytes(bytes)); }

}  // namespace baton
