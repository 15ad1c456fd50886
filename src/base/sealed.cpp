// AES-256-GCM: a random nonce, the encrypted bytes, and the tag.
#include "base/sealed.h"

#include <openssl/evp.h>

#include <memory>
#include <span>

#include "base/check.h"
#include "base/crypto.h"

namespace baton {
namespace {

constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;

// Works in place. Encrypting writes the tag, and decrypting returns whether that is right.
bool run_cipher(std::string_view key, std::string& whole, bool encrypts) {
  const std::span bytes(reinterpret_cast<unsigned char*>(whole.data()), whole.size());
  const auto body = bytes.subspan(kNonceBytes, bytes.size() - kNonceBytes - kTagBytes);
  unsigned char* tag = bytes.last(kTagBytes).data();
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(
      EVP_CIPHER_CTX_new(), &EVP_CIPHER_CTX_free);
  int length = 0;
  CHECK(cipher && key.size() == kSha256Bytes &&
            EVP_CipherInit(cipher.get(), EVP_aes_256_gcm(),
                           reinterpret_cast<const unsigned char*>(key.data()), bytes.data(),
                           encrypts) &&
            EVP_CipherUpdate(cipher.get(), body.data(), &length, body.data(), body.size()),
        "AES failed");
  return (encrypts || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag)) &&
         EVP_CipherFinal(cipher.get(), tag, &length) &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag));
}

}  // namespace

std::string seal(std::string_view key, std::string_view plain) {
  std::string whole = random_bytes(kNonceBytes).append(plain).append(kTagBytes, '\0');
  CHECK(run_cipher(key, whole, true), "AES failed");
  return whole;
}

std::optional<std::string> unseal(std::string_view key, std::string_view sealed) {
  std::string whole(sealed);
  if (whole.size() < kNonceBytes + kTagBytes || !run_cipher(key, whole, false)) {
    return std::nullopt;
  }
  return whole.substr(kNonceBytes, whole.size() - kNonceBytes - kTagBytes);
}

}  // namespace baton
