#include "catalog/verifier.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <stringprep.h>

#include <cstdlib>
#include <memory>
#include <vector>

#include "base/check.h"
#include "base/crypto.h"
#include "base/error.h"

namespace baton::catalog {
namespace {

constexpr int kIterations = 4096;
constexpr std::size_t kSaltBytes = 16;

const unsigned char* input(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* output(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

// Clients do the same: SASLprep (RFC 4013), or the bytes as they are if that refuses them.
std::string normalized(std::string_view password) {
  const std::string text(password);
  char* prepared = nullptr;
  const bool worked = stringprep_profile(text.c_str(), &prepared, "SASLprep",
                                         STRINGPREP_NO_UNASSIGNED) == STRINGPREP_OK;
  const std::unique_ptr<char, decltype(&std::free)> owner(prepared, &std::free);
  return worked && *prepared != '\0' ? prepared : text;
}

}  // namespace

std::string make_verifier(std::string_view password) {
  const Verifier verifier =
      Verifier::derive(normalized(password), random_bytes(kSaltBytes), kIterations);
  return fmt::format("{}${}:{}${}:{}", kScramMechanism, verifier.iterations,
                     absl::Base64Escape(verifier.salt), absl::Base64Escape(verifier.stored_key),
                     absl::Base64Escape(verifier.server_key));
}

Verifier Verifier::derive(std::string_view password, std::string salt, int iterations) {
  std::string salted(kSha256Bytes, '\0');
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), password.size(), input(salt), salt.size(), iterations,
                          EVP_sha256(), kSha256Bytes, output(salted)) == 1,
        "PBKDF2 failed");
  return {iterations, std::move(salt), sha256(hmac_sha256(salted, "Client Key")),
          hmac_sha256(salted, "Server Key")};
}

Verifier Verifier::parse(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  Verifier verifier;
  if (parts.size() != 5 || parts[0] != kScramMechanism ||
      !absl::SimpleAtoi(parts[1], &verifier.iterations) || verifier.iterations < 1 ||
      !absl::Base64Unescape(parts[2], &verifier.salt) ||
      !absl::Base64Unescape(parts[3], &verifier.stored_key) ||
      !absl::Base64Unescape(parts[4], &verifier.server_key) ||
      verifier.stored_key.size() != kSha256Bytes || verifier.server_key.size() != kSha256Bytes) {
    throw SqlError(sqlstate::kInvalidParameterValue, "the password verifier is not a valid {} one",
                   kScramMechanism);
  }
  return verifier;
}

}  // namespace baton::catalog
