#include "pgwire/scram.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/crypto.h"
#include "base/error.h"

namespace baton::pgwire {
namespace {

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

// "y" says that the client could bind but saw no offer. If we made one, someone removed it.
std::string_view read_header(std::string_view client_first, const ChannelBinding& binding) {
  const bool saw_no_offer = binding.offered.empty() && client_first.starts_with('y');
  const std::string_view unbound = saw_no_offer ? "y,," : "n,,";
  const std::string_view header = binding.chosen ? "p=tls-server-end-point,," : unbound;
  if (!client_first.starts_with(header)) {
    throw malformed("The channel binding is not the one offered, or an identity is given.");
  }
  return header;
}

}  // namespace

Verifier decoy_verifier(std::string_view user, const Verifier& configured) {
  const std::string salt = hmac_sha256(sha256(configured.server_key), user);
  return {configured.iterations, salt.substr(0, configured.salt.size()), random_bytes(kSha256Bytes),
          random_bytes(kSha256Bytes)};
}

ScramExchange::ScramExchange(const Verifier& verifier, std::string server_nonce)
    : verifier_(verifier), nonce_(std::move(server_nonce)) {}

ScramExchange::ScramExchange(const Verifier& verifier)
    : ScramExchange(verifier, absl::Base64Escape(random_bytes(kNonceBytes))) {}

std::string ScramExchange::challenge(std::string_view client_first, const ChannelBinding& binding) {
  const std::string_view header = read_header(client_first, binding);
  binding_ = std::string(header) + (binding.chosen ? binding.offered : "");
  const std::string_view bare = client_first.substr(header.size());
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
  if (take_attribute(rest, 'c') != absl::Base64Escape(binding_)) {
    throw malformed("The channel binding does not match.");
  }
  if (take_attribute(rest, 'r') != nonce_) {
    throw malformed("The nonce does not match.");
  }
  const std::size_t proof_at = client_final.rfind(',');
  rest = client_final.substr(proof_at + 1);
  std::string client_key;
  if (!absl::Base64Unescape(take_attribute(rest, 'p'), &client_key) ||
      client_key.size() != kSha256Bytes) {
    throw malformed("The proof is not a key in base64.");
  }
  const std::string transcript = transcript_ + std::string(client_final.substr(0, proof_at));
  std::ranges::transform(client_key, hmac_sha256(verifier_.stored_key, transcript),
                         client_key.begin(), std::bit_xor{});
  if (!secrets_equal(sha256(client_key), verifier_.stored_key)) {
    return std::nullopt;
  }
  return "v=" + absl::Base64Escape(hmac_sha256(verifier_.server_key, transcript));
}

}  // namespace baton::pgwire
