// Passwords as they are stored: SCRAM-SHA-256 verifiers (RFC 5802 and RFC 7677).
#pragma once

#include <string>
#include <string_view>

namespace baton::catalog {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";

// What a server stores in place of a password, in PostgreSQL's format, with a fresh salt.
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

}  // namespace baton::catalog
