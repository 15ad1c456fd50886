// The server's side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without channel binding.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace baton::pgwire {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";

// What a server stores in place of a password, in PostgreSQL's format, with a fresh salt. The
// password is taken as it is, so one that is not ASCII must already be in SASLprep's normal form.
std::string make_verifier(std::string_view password);

struct Verifier {
  // Throws 22023 for anything but make_verifier()'s format.
  static Verifier parse(std::string_view text);
  static Verifier derive(std::string_view password, std::string salt, int iterations);

  int iterations = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

std::string random_bytes(std::size_t count);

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
