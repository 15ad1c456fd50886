#include "catalog/verifier.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <vector>

#include "base/check.h"
#include "base/error.h"

namespace baton::catalog {
namespace {

constexpr int kIterations = 4096;
constexpr std::size_t kSaltBytes = 16;

const unsigned char* input(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* output(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

}  // namespace

std::string sha256(std::string_view data) {
  std::string digest(kKeyBytes, '\0');
  CHECK(SHA256(input(data), data.size(), output(digest)) != nullptr, "SHA-256 failed");
  return digest;
}

std::string hmac(std::string_view key, std::string_view data) {
  std::string digest(kKeyBytes, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), key.size(), input(data), data.size(), output(digest),
             nullptr) != nullptr,
        "HMAC failed");
  return digest;
}

std::string random_bytes(std::size_t count) {
  std::string bytes(count, '\0');
  CHECK(RAND_bytes(output(bytes), count) == 1, "no random bytes are available");
  return bytes;
}

std::string make_verifier(std::string_view password) {
  const Verifier verifier = Verifier::derive(password, random_bytes(kSaltBytes), kIterations);
  return fmt::format("{}${}:{}${}:{}", kScramMechanism, verifier.iterations,
                     absl::Base64Escape(verifier.salt), absl::Base64Escape(verifier.stored_key),
                     absl::Base64Escape(verifier.server_key));
}

Verifier Verifier::derive(std::string_view password, std::string salt, int iterations) {
  std::string salted(kKeyBytes, '\0');
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), password.size(), input(salt), salt.size(), iterations,
                          EVP_sha256(), kKeyBytes, output(salted)) == 1,
        "PBKDF2 failed");
  return {iterations, std::move(salt), sha256(hmac(salted, "Client Key")),
          hmac(salted, "Server Key")};
}

Verifier Verifier::parse(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  Verifier verifier;
  if (parts.size() != 5 || parts[0] != kScramMechanism ||
      !absl::SimpleAtoi(parts[1], &verifier.iterations) || verifier.iterations < 1 ||
      !absl::Base64Unescape(parts[2], &verifier.salt) ||
      !absl::Base64Unescape(parts[3], &verifier.stored_key) ||
      !absl::Base64Unescape(parts[4], &verifier.server_key) ||
      verifier.stored_key.size() != kKeyBytes || verifier.server_key.size() != kKeyBytes) {
    throw SqlError(sqlstate::kInvalidParameterValue, "the password verifier is not a valid {} one",
                   kScramMechanism);
  }
  return verifier;
}

}  // namespace baton::catalog
