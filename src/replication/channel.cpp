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

class Channel::Patience {
 public:
  Patience(const Channel& channel, Deadline deadline)
      : deadline_(deadline),
        span_(channel.max_message_bytes_ == kMaxMessageBytes && deadline != kNever
                  ? deadline - Clock::now()
                  : Duration::zero()) {}

  Deadline deadline() const { return deadline_; }
  void renew() { deadline_ = span_ > Duration::zero() ? after(span_) : deadline_; }

 private:
  Deadline deadline_;
  const Duration span_;
};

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
  Patience patience(*this, deadline);
  write(out_, patience);
  if (message.size() > kMostCopiedBytes) {
    patience.renew();
    write(message.substr(kMostCopiedBytes), patience);
  }
}

std::string& Channel::draft() { return out_.assign(sizeof(Length), '\0'); }

void Channel::send_draft(Deadline deadline) {
  store(out_.data(), static_cast<Length>(out_.size() - sizeof(Length)));
  Patience patience(*this, deadline);
  write(out_, patience);
}

void Channel::write(std::string_view bytes, Patience& patience,
                    const std::function<bool()>& is_peer_there) {
  for (;; patience.renew()) {
    const std::size_t sent = socket_.write_some(bytes, patience.deadline());
    if (sent == 0 && !(is_peer_there && is_peer_there())) {
      throw runtime::NetworkError("the peer went silent", ETIMEDOUT);
    }
    bytes.remove_prefix(sent);
    if (bytes.empty()) {
      return;
    }
  }
}

void Channel::send_draft_while(Duration patience, const std::function<bool()>& is_peer_there) {
  store(out_.data(), static_cast<Length>(out_.size() - sizeof(Length)));
  Patience renewed(*this, after(patience));
  write(out_, renewed, is_peer_there);
}

std::string_view Channel::receive(Deadline deadline, Meanwhile meanwhile) {
  Patience patience(*this, deadline);
  fill(sizeof(Length), patience, meanwhile);
  const std::size_t length = load<Length>(&in_[begin_]);
  if (length > max_message_bytes_) {
    throw runtime::NetworkError("the peer's message is too long");
  }
  fill(sizeof(Length) + length, patience, meanwhile);
  begin_ += sizeof(Length) + length;
  return {in_.data() + begin_ - length, length};
}

bool Channel::has_message() const {
  const std::size_t unread = end_ - begin_;
  return unread >= sizeof(Length) && unread >= sizeof(Length) + load<Length>(&in_[begin_]);
}

bool Channel::await_message(Deadline deadline) {
  return end_ > begin_ || read_more(sizeof(Length), deadline);
}

// The buffer grows to twice the longest message, so that one read can bring in several.
bool Channel::read_more(std::size_t wanted_bytes, Deadline deadline) {
  if (begin_ != 0) {
    std::memmove(in_.data(), in_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  in_.resize(std::max({in_.size(), 2 * wanted_bytes, std::size_t{4096}}));
  const auto got = socket_.read_some(std::span(in_).subspan(end_), deadline, interruptible_);
  if (got == 0) {
    throw runtime::NetworkError("the connection was closed");
  }
  end_ += got.value_or(0);
  return got.has_value();
}

void Channel::fill(std::size_t bytes, Patience& patience, Meanwhile meanwhile) {
  while (end_ - begin_ < bytes) {
    if (!read_more(bytes, patience.deadline())) {
      throw runtime::NetworkError("the peer went silent");
    }
    if (end_ < bytes) {
      meanwhile();
      patience.renew();
    }
  }
}

}  // namespace baton::replication
