#include "replication/channel.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/crypto.h"
#include "runtime/tls.h"

namespace baton::replication {
namespace {

using Length = std::uint32_t;

// A greeting is this, the range of protocols, "tls" or "plain", and a nonce. Releases before 0.4.0
// have one number for the range. Later ones may add words.
constexpr std::string_view kGreetingStart = "baton-peer-";
constexpr std::size_t kMaxGreetingBytes = 128;
constexpr std::size_t kNonceBytes = 16;

std::string sign(std::string_view secret, Channel::Side side, std::string_view greetings) {
  return hmac_sha256(secret, static_cast<char>(side) + std::string(greetings));
}

unsigned agree(Protocols ours, const std::string& range) {
  const std::pair<std::string, std::string> ends = absl::StrSplit(range, '-');
  Protocols theirs;
  if (!absl::SimpleAtoi(ends.first, &theirs.oldest) ||
      !absl::SimpleAtoi(ends.second, &theirs.newest) || theirs.oldest > ours.newest ||
      theirs.newest < ours.oldest) {
    throw NoCommonProtocol("the peer is a Baton node of a release that this one cannot talk to");
  }
  return std::min(ours.newest, theirs.newest);
}

runtime::NetworkError different_secret() {
  return runtime::NetworkError("the peer has a different cluster secret");
}

}  // namespace

Channel::Channel(runtime::Socket socket)
    : socket_(std::move(socket)), max_message_bytes_(kMaxGreetingBytes) {}

// The ends speak strictly in turn, so nothing encrypted can arrive behind a greeting.
void Channel::authenticate(Side side, const Secret& secret, Deadline deadline, Protocols spoken) {
  const bool dialer = side == Side::kDialer;
  const std::string_view mode = secret.encrypts ? "tls" : "plain";
  const std::string ours = fmt::format("{}{}-{} {} {}", kGreetingStart, spoken.oldest,
                                       spoken.newest, mode, random_hex(kNonceBytes));
  if (dialer) {
    send(ours, deadline);
  }
  const std::string theirs(receive(deadline));
  if (!dialer) {
    send(ours, deadline);
  }
  const std::vector<std::string> words = absl::StrSplit(theirs, ' ');
  if (!theirs.starts_with(kGreetingStart) || words.size() < 2 || begin_ != end_) {
    throw runtime::NetworkError("the peer is not a Baton node");
  }
  protocol_ = agree(spoken, words[0].substr(kGreetingStart.size()));
  if (words[1] != mode) {
    throw runtime::NetworkError(secret.encrypts ? "the peer does not use TLS, and we do"
                                                : "the peer uses TLS, and we do not");
  }
  if (secret.encrypts) {
    prove_by_tls(side, secret.text, deadline);
  } else {
    prove_by_signature(side, secret.text, dialer ? ours + theirs : theirs + ours, deadline);
  }
  max_message_bytes_ = kMaxMessageBytes;
}

// Both ways, the dialer proves itself first. So a stranger who connects gets nothing to guess the
// secret from.
void Channel::prove_by_tls(Side side, std::string_view secret, Deadline deadline) {
  using runtime::TlsSession;
  const auto role = side == Side::kDialer ? TlsSession::Role::kClient : TlsSession::Role::kServer;
  try {
    socket_.start_tls(TlsSession::with_shared_secret(role, secret), deadline);
  } catch (const runtime::NetworkError& error) {
    throw error.error_number == EPROTO ? different_secret() : error;
  }
}

void Channel::prove_by_signature(Side side, std::string_view secret, std::string_view greetings,
                                 Deadline deadline) {
  const bool dialer = side == Side::kDialer;
  if (dialer) {
    send(sign(secret, side, greetings), deadline);
  }
  const std::string expected = sign(secret, dialer ? Side::kAcceptor : Side::kDialer, greetings);
  const bool proved = secrets_equal(receive(deadline), expected);
  if (!dialer) {
    send(proved ? sign(secret, side, greetings) : "", deadline);
  }
  if (!proved) {
    throw different_secret();
  }
}

void Channel::send(std::string_view message, Deadline deadline) {
  constexpr std::size_t kMostCopiedBytes = 64 << 10;
  draft().append(message.substr(0, kMostCopiedBytes));
  store(out_.data(), static_cast<Length>(message.size()));
  socket_.write_all(out_, deadline);
  if (message.size() > kMostCopiedBytes) {
    socket_.write_all(message.substr(kMostCopiedBytes), deadline);
  }
}

std::string& Channel::draft() { return out_.assign(sizeof(Length), '\0'); }

void Channel::send_draft(Deadline deadline) {
  store(out_.data(), static_cast<Length>(out_.size() - sizeof(Length)));
  socket_.write_all(out_, deadline);
}

void Channel::send_draft_while(Duration patience, const std::function<bool()>& is_peer_there) {
  store(out_.data(), static_cast<Length>(out_.size() - sizeof(Length)));
  for (std::string_view unsent = out_; !unsent.empty();) {
    const std::size_t sent = socket_.write_some(unsent, after(patience));
    if (sent == 0 && !is_peer_there()) {
      throw runtime::NetworkError("the peer went silent");
    }
    unsent.remove_prefix(sent);
  }
}

std::string_view Channel::receive(Deadline deadline) {
  fill(sizeof(Length), deadline);
  const std::size_t length = load<Length>(&in_[begin_]);
  if (length > max_message_bytes_) {
    throw runtime::NetworkError("the peer's message is too long");
  }
  fill(sizeof(Length) + length, deadline);
  begin_ += sizeof(Length) + length;
  return {in_.data() + begin_ - length, length};
}

bool Channel::has_message() const {
  const std::size_t unread = end_ - begin_;
  return unread >= sizeof(Length) && unread >= sizeof(Length) + load<Length>(&in_[begin_]);
}

// The buffer grows to twice the longest message, so that one read can bring in several.
void Channel::fill(std::size_t bytes, Deadline deadline) {
  if (end_ - begin_ >= bytes) {
    return;
  }
  std::memmove(in_.data(), in_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  in_.resize(std::max({in_.size(), 2 * bytes, std::size_t{4096}}));
  while (end_ < bytes) {
    const auto got = socket_.read_some(std::span(in_).subspan(end_), deadline, interruptible_);
    if (got.value_or(0) == 0) {
      throw runtime::NetworkError(got ? "the connection was closed" : "the peer went silent");
    }
    end_ += *got;
  }
}

}  // namespace baton::replication
