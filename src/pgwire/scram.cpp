#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "base/error.h"

namespace baton::pgwire {
namespace {

using catalog::hmac;
using catalog::kKeyBytes;
using catalog::sha256;

constexpr std::size_t kNonceBytes = 18;

SqlError malformed(std::string detail) {
  return SqlError(sqlstate::kProtocolViolation, "malformed SCRAM message")
      .with_detail(std::move(detail));
}

// Removes "<name>=value" and any comma after it from the front of a message.
std::string take_attribute(std::string_view& message, char name) {
  if (message.size() < 2 || message[0] != name || message[1] != '=') {
    throw malformed(fmt::format("Expected attribute \"{}\".", name));
  }
  const std::size_t end = std::min(message.find(','), message.size());
  std::string value(message.substr(2, end - 2));
  message.remove_prefix(std::min(end + 1, message.size()));
  return value;
}

}  // namespace

ScramExchange::ScramExchange(const Verifier& verifier, std::string server_nonce)
    : verifier_(verifier), nonce_(std::move(server_nonce)) {}

ScramExchange::ScramExchange(const Verifier& verifier)
    : ScramExchange(verifier, absl::Base64Escape(random_bytes(kNonceBytes))) {}

std::string ScramExchange::challenge(std::string_view client_first) {
  header_ = client_first.substr(0, 3);
  if (header_ != "n,," && header_ != "y,,") {
    throw malformed("Channel binding and authorization identities are not supported.");
  }
  const std::string_view bare = client_first.substr(header_.size());
  std::string_view rest = bare;
  take_attribute(rest, 'n');  // The user was named in the start-up message.
  const std::string client_nonce = take_attribute(rest, 'r');
  if (!std::ranges::all_of(client_nonce, [](char c) { return c > ' ' && c <= '~'; })) {
    throw malformed("The nonce is not printable.");
  }
  nonce_.insert(0, client_nonce);
  std::string server_first = fmt::format("r={},s={},i={}", nonce_,
                                         absl::Base64Escape(verifier_.salt), verifier_.iterations);
  transcript_ = fmt::format("{},{},", bare, server_first);
  return server_first;
}

std::optional<std::string> ScramExchange::verify(std::string_view client_final) const {
  std::string_view rest = client_final;
  if (take_attribute(rest, 'c') != absl::Base64Escape(header_)) {
    throw malformed("The channel binding does not match.");
  }
  if (take_attribute(rest, 'r') != nonce_) {
    throw malformed("The nonce does not match.");
  }
  const std::size_t proof_at = client_final.rfind(',');
  rest = client_final.substr(proof_at + 1);
  std::string client_key;
  if (!absl::Base64Unescape(take_attribute(rest, 'p'), &client_key) ||
      client_key.size() != kKeyBytes) {
    throw malformed("The proof is not a key in base64.");
  }
  const std::string transcript = transcript_ + std::string(client_final.substr(0, proof_at));
  std::ranges::transform(client_key, hmac(verifier_.stored_key, transcript), client_key.begin(),
                         std::bit_xor{});
  if (CRYPTO_memcmp(sha256(client_key).data(), verifier_.stored_key.data(), kKeyBytes) != 0) {
    return std::nullopt;
  }
  return "v=" + absl::Base64Escape(hmac(verifier_.server_key, transcript));
}

}  // namespace baton::pgwire
