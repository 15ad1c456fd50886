#include "pgwire/startup.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/session/settings/settings.h"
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
    } else if (value == "database") {
      request.replication = true;
    } else if (sql::parse_boolean_setting(name, value)) {
      throw unsupported("physical replication").with_hint("Connect with replication=database.");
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

// Bytes that came behind the request would later pass for encrypted ones.
void start_tls(Channel& channel, const runtime::TlsIdentity& tls) {
  if (channel.has_input()) {
    throw SqlError(sqlstate::kProtocolViolation, "received unencrypted data after SSL request");
  }
  channel.write_raw("S");
  channel.flush();
  try {
    channel.socket().start_tls(tls.new_session(), kNever, runtime::Interruptible::kYes);
  } catch (const SqlError& error) {
    throw runtime::NetworkError(error.message);  // There is no way to tell the client.
  }
}

}  // namespace

std::variant<StartupRequest, CancelKey> read_first_request(Channel& channel,
                                                           const runtime::TlsIdentity* tls) {
  constexpr int kKindsOfEncryption = 2;
  for (int asked = 0;; ++asked) {
    MessageReader body = channel.read_untyped(kMaxUnauthenticatedBytes);
    const std::int32_t code = body.int32();
    if (code == kCancelRequest) {
      return CancelKey{body.int32(), body.int32()};
    }
    const bool needs_tls = tls != nullptr && channel.socket().tls() == nullptr;
    if ((code != kSslRequest && code != kGssRequest) || asked == kKindsOfEncryption) {
      if (needs_tls) {
        throw SqlError(sqlstate::kInvalidAuthorizationSpecification, "this server requires TLS")
            .with_hint("Connect with sslmode=verify-full.");
      }
      return read_startup(channel, code, body);
    }
    if (code == kSslRequest && needs_tls) {
      start_tls(channel, *tls);
    } else {
      channel.write_raw("N");
      channel.flush();
    }
  }
}

bool authenticate(Channel& channel, std::string_view user, const Verifier& verifier,
                  GuessBrake& brake) {
  const runtime::TlsSession* tls = channel.socket().tls();
  ChannelBinding binding{.offered = tls != nullptr ? tls->certificate_hash() : ""};
  MessageWriter offer = channel.write('R');
  offer.int32(kSasl);
  if (!binding.offered.empty()) {
    offer.string(kBoundScramMechanism);
  }
  offer.string(kScramMechanism).byte('\0').finish();
  MessageReader first = await_sasl_response(channel);
  const std::string_view mechanism = first.string();
  binding.chosen = mechanism == kBoundScramMechanism && !binding.offered.empty();
  if (!binding.chosen && mechanism != kScramMechanism) {
    throw SqlError(sqlstate::kProtocolViolation,
                   "client selected an invalid SASL authentication mechanism");
  }
  ScramExchange exchange(verifier);
  const std::string challenge = exchange.challenge(first.bytes(first.int32()), binding);
  channel.write('R').int32(kSaslContinue).bytes(challenge).finish();
  const std::optional<std::string> last = exchange.verify(await_sasl_response(channel).rest());
  brake.await_turn({channel.socket().peer().host, user}, last.has_value());
  if (last) {
    channel.write('R').int32(kSaslFinal).bytes(*last).finish();
    channel.write('R').int32(kOk).finish();
  }
  return last.has_value();
}

}  // namespace baton::pgwire
