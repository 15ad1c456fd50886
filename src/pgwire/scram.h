// The server's side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without channel binding.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "catalog/verifier.h"

namespace baton::pgwire {

using catalog::kScramMechanism;
using catalog::make_verifier;
using catalog::random_bytes;
using catalog::Verifier;

// One attempt to log in. A malformed message throws 08P01.
class ScramExchange {
 public:
  // The verifier must outlive this. The nonce is printable, with no comma.
  ScramExchange(const Verifier& verifier, std::string server_nonce);
  explicit ScramExchange(const Verifier& verifier);

  std::string challenge(std::string_view client_first);
  // The server's last message, or nothing if the password was wrong.
  std::optional<std::string> verify(std::string_view client_final) const;

 private:
  const Verifier& verifier_;
  std::string nonce_;
  std::string header_;
  std::string transcript_;
};

}  // namespace baton::pgwire
