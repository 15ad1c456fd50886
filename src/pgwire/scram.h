// The server's side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), with channel binding (RFC 5929).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "catalog/verifier.h"

namespace baton::pgwire {

using catalog::kScramMechanism;
using catalog::make_verifier;
using catalog::Verifier;

inline constexpr std::string_view kBoundScramMechanism = "SCRAM-SHA-256-PLUS";

// What a user who does not exist is checked against, so that the exchange looks the same as for a
// wrong password. Its salt is the same at every try and on every node, as a real one's is.
Verifier decoy_verifier(std::string_view user, const Verifier& configured);

// Ties a login to our certificate, so that a server in the middle cannot pass the proof on.
struct ChannelBinding {
  std::string offered;  // The certificate's hash, or empty without TLS.
  bool chosen = false;  // The client picked kBoundScramMechanism.
};

// One attempt to log in. A malformed message throws 08P01.
class ScramExchange {
 public:
  // The verifier must outlive this. The nonce is printable, with no comma.
  ScramExchange(const Verifier& verifier, std::string server_nonce);
  explicit ScramExchange(const Verifier& verifier);

  std::string challenge(std::string_view client_first, const ChannelBinding& binding = {});
  // The server's last message, or nothing if the password was wrong.
  std::optional<std::string> verify(std::string_view client_final) const;

 private:
  const Verifier& verifier_;
  std::string nonce_;
  std::string binding_;  // What the client's last message must repeat.
  std::string transcript_;
};

}  // namespace baton::pgwire
