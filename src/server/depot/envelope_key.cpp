#include "server/depot/envelope_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "base/crypto.h"
#include "base/error.h"
#include "io/private_file.h"

namespace baton::server {

EnvelopeKey EnvelopeKey::read(const std::filesystem::path& file) try {
  if (file.empty()) {
    return {};
  }
  const std::string text(io::bare_line(io::read_private_file(file)));
  const auto digits = absl::StripAsciiWhitespace(text);
  if (digits.size() != 2 * kSha256Bytes || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    throw SqlError(sqlstate::kConfigFileError,
                   "it must have 64 hexadecimal digits, as from `openssl rand -hex 32`");
  }
  return {absl::HexStringToBytes(digits)};
} catch (const SqlError& error) {
  throw SqlError(sqlstate::kConfigFileError, "the key file {}: {}", file.string(), error.message);
}

void EnvelopeKey::refuse_plain(const std::string& full_name) const {
  if (!empty()) {
    throw SqlError(sqlstate::kInvalidPassword, "{} is not encrypted, but a key was given",
                   full_name)
        .with_hint("Leave the key out to read it. To start encrypting, use a new folder.");
  }
}

}  // namespace baton::server
