#include "pgwire/startup.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "types/io.h"

namespace baton::pgwire {
namespace {

constexpr std::size_t kMaxUnauthenticatedBytes = 10'000;

constexpr std::int32_t kProtocolVersion = 3 << 16;
constexpr std::int32_t kCancelRequest = 80877102;
constexpr std::int32_t kSslRequest = 80877103;
constexpr std::int32_t kGssRequest = 80877104;

enum Authentication : std::uint32_t { kOk = 0, kSasl = 10, kSaslContinue = 11, kSaslFinal = 12 };

// Splits at spaces that no backslash comes before.
std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words(1);
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (absl::ascii_isspace(text[at])) {
      words.emplace_back();
    } else {
      words.back() += text[text[at] == '\\' && at + 1 < text.size() ? ++at : at];
    }
  }
  std::erase(words, "");
  return words;
}

// Reads "-c name=value", "-cname=value" and "--name=value".
void add_options(std::string_view options, StartupRequest& request) {
  const std::vector<std::string> words = split_words(options);
  for (auto word = words.begin(); word != words.end(); ++word) {
    std::string setting;
    if (*word == "-c" && word + 1 != words.end()) {
      setting = *++word;
    } else if (word->starts_with("-c") || word->starts_with("--")) {
      setting = word->substr(2);
    }
    const std::size_t equals = setting.find('=');
    if (equals == std::string::npos) {
      throw SqlError(sqlstate::kSyntaxError, "invalid command-line argument for server process: {}",
                     *word);
    }
    std::string name = setting.substr(0, equals);
    std::ranges::replace(name, '-', '_');
    request.settings.emplace_back(std::move(name), setting.substr(equals + 1));
  }
}

StartupRequest read_startup(Channel& channel, std::int32_t version, MessageReader body) {
  if (version >> 16 != kProtocolVersion >> 16) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "unsupported frontend protocol {}.{}: server supports 3.0 to 3.0",
                   version >> 16 & 0xFFFF, version & 0xFFFF);
  }
  StartupRequest request;
  std::vector<std::string_view> extensions;
  for (std::string_view name = body.string(); !name.empty(); name = body.string()) {
    const std::string_view value = body.string();
    types::check_utf8(name);
    types::check_utf8(value);
    if (name == "user") {
      request.user = value;
    } else if (name == "database") {
      request.database = value;
    } else if (name == "options") {
      add_options(value, request);
    } else if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else if (name != "replication") {
      request.settings.emplace_back(name, value);
    } else if (value != "false" && value != "off" && value != "no" && value != "0") {
      throw unsupported("a replication connection");
    }
  }
  body.expect_end();
  if (version != kProtocolVersion || !extensions.empty()) {
    MessageWriter message = channel.write('v');
    message.int32(kProtocolVersion).int32(extensions.size());
    for (const std::string_view name : extensions) {
      message.string(name);
    }
    message.finish();
  }
  if (request.user.empty()) {
    throw SqlError(sqlstate::kInvalidAuthorizationSpecification,
                   "no PostgreSQL user name specified in startup packet");
  }
  if (request.database.empty()) {
    request.database = request.user;
  }
  return request;
}

MessageReader await_sasl_response(Channel& channel) {
  channel.flush();
  const auto [type, body] = channel.read(kMaxUnauthenticatedBytes);
  if (type != 'p') {
    throw SqlError(sqlstate::kProtocolViolation, "expected SASL response, got message type {}",
                   static_cast<int>(type));
  }
  return body;
}

}  // namespace

std::variant<StartupRequest, CancelKey> read_first_request(Channel& channel) {
  constexpr int kKindsOfEncryption = 2;
  for (int declined = 0;; ++declined) {
    MessageReader body = channel.read_untyped(kMaxUnauthenticatedBytes);
    const std::int32_t code = body.int32();
    if (code == kCancelRequest) {
      return CancelKey{body.int32(), body.int32()};
    }
    if ((code != kSslRequest && code != kGssRequest) || declined == kKindsOfEncryption) {
      return read_startup(channel, code, body);
    }
    channel.write_raw("N");
    channel.flush();
  }
}

bool authenticate(Channel& channel, const Verifier& verifier) {
  channel.write('R').int32(kSasl).string(kScramMechanism).byte('\0').finish();
  MessageReader first = await_sasl_response(channel);
  if (first.string() != kScramMechanism) {
    throw SqlError(sqlstate::kProtocolViolation,
                   "client selected an invalid SASL authentication mechanism");
  }
  ScramExchange exchange(verifier);
  const std::string challenge = exchange.challenge(first.bytes(first.int32()));
  channel.write('R').int32(kSaslContinue).bytes(challenge).finish();
  const std::optional<std::string> last = exchange.verify(await_sasl_response(channel).rest());
  if (last) {
    channel.write('R').int32(kSaslFinal).bytes(*last).finish();
    channel.write('R').int32(kOk).finish();
  }
  return last.has_value();
}

}  // namespace baton::pgwire
