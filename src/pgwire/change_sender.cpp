#include "pgwire/change_sender.h"

#include "runtime/task.h"
#include "runtime/wait_event.h"

namespace baton::pgwire {
namespace {

using namespace std::chrono_literals;
using runtime::Interruptible;
using stream::put_integer;

constexpr std::size_t kMaxFeedbackBytes = 1000;
constexpr std::size_t kKeptBytes = 1 << 20;
constexpr Duration kLongestWait = 100ms;
// Commits that come closer together than this are sent together.
constexpr Duration kBatchPause = 2ms;
constexpr Duration kKeepalivePause = 50ms;
// As PostgreSQL's wal_sender_timeout. It frees the slot of a consumer whose machine has gone.
constexpr Duration kSilenceLimit = 60s;

Lsn read_position(MessageReader& body) {
  const std::uint64_t high = static_cast<std::uint32_t>(body.int32());
  return Lsn{high << 32 | static_cast<std::uint32_t>(body.int32())};
}

}  // namespace

ChangeSender::ChangeSender(Channel& channel, stream::SlotUser& user,
                           const stream::StreamRequest& request, const types::Context& printing,
                           absl::FunctionRef<void()> check_role)
    : channel_(channel), check_role_(check_role), changes_(user, request, printing, *this) {}

void ChangeSender::run() {
  changes_.claim().require_moving_log();
  channel_.write('W').byte(0).int16(0).finish();
  while (!stopped_) {
    const bool has_more = read_changes();
    keep_alive(!has_more);
    channel_.flush_until(
        after(kLongestWait));  // While the claim is sure. Renewing it can take long.
    do {
      attend();
    } while (!channel_.flush_until(after(kLongestWait)));
    channel_.trim_output(kKeptBytes);
    has_more ? runtime::yield_point() : wait_for_log();
  }
  channel_.write('c').finish();
  channel_.flush();
  try {
    changes_.claim().release();
  } catch (const SqlError& error) {
    // Without a primary the last progress is lost, and those commits are sent again.
    if (error.state != sqlstate::kTransactionResolutionUnknown &&
        (error.state != sqlstate::kConnectionFailure || error.ends_session)) {
      throw;
    }
  }
}

bool ChangeSender::read_changes() {
  send_time_ = types::current_timestamp();
  const Lsn limit = changes_.log().saved();
  check_role_();  // Only now, so that nothing is sent that came after a revocation.
  try {
    changes_.read(limit);
  } catch (const SqlError&) {  // Every try may end here, so the consumer needs what came before.
    channel_.write_raw(std::string_view(messages_).substr(0, message_start_));
    throw;
  }
  channel_.write_raw(messages_);
  messages_.clear();
  message_start_ = 0;
  if (messages_.capacity() > kKeptBytes) {
    messages_.shrink_to_fit();
  }
  return changes_.position() < limit;
}

std::string& ChangeSender::begin_message(Lsn position, TxnId /*transaction*/) {
  messages_.append("d\0\0\0\0w", 6);
  put_integer(raw(position), messages_);
  put_integer(raw(position), messages_);
  put_integer(send_time_, messages_);
  told_ = std::max(told_, position);
  return messages_;
}

void ChangeSender::end_message() {
  const std::size_t length = messages_.size() - message_start_ - 1;
  if (length > std::size_t{1} << 30) [[unlikely]] {
    throw SqlError(sqlstate::kProgramLimitExceeded, "a change cannot be sent if it exceeds 1 GB");
  }
  store(&messages_[message_start_ + 1], swap_bytes(static_cast<std::uint32_t>(length)));
  message_start_ = messages_.size();
}

// A consumer confirms the log that held nothing for it only once it has been told of it.
void ChangeSender::keep_alive(bool caught_up) {
  const Deadline now = Clock::now();
  if (now > heard_at_ + kSilenceLimit / 2 && !std::exchange(asked_for_reply_, true)) {
    send_keepalive(true);
  } else if (changes_.number() > told_ &&
             now > told_at_ + (caught_up ? kKeepalivePause : kLongestWait)) {
    send_keepalive(false);
  }
}

void ChangeSender::send_keepalive(bool wants_reply) {
  told_ = std::max(told_, changes_.number());
  told_at_ = Clock::now();
  std::string body = "k";
  put_integer(raw(changes_.number()), body);
  put_integer(types::current_timestamp(), body);
  channel_.write('d').bytes(body).byte(wants_reply ? 1 : 0).finish();
}

void ChangeSender::attend() {
  while (!stopped_) {
    const std::optional<Message> message = channel_.poll(kMaxFeedbackBytes);
    if (!message) {
      break;
    }
    handle(*message);
  }
  if (Clock::now() > heard_at_ + kSilenceLimit) {
    throw SqlError(sqlstate::kConnectionFailure,
                   "terminating walsender process due to replication timeout")
        .fatal();
  }
  check_role_();
  changes_.claim().renew_if_due();
}

void ChangeSender::handle(Message message) {
  heard_at_ = Clock::now();
  asked_for_reply_ = false;
  if (message.type == 'c') {
    stopped_ = true;
    return;
  }
  if (message.type == 'X') {
    throw runtime::NetworkError("the consumer closed the connection");
  }
  const char kind = message.type == 'd' ? message.body.byte() : '\0';
  if (kind != 'r' && kind != 'h') {  // A standby's feedback means nothing to a slot.
    throw SqlError(sqlstate::kProtocolViolation, "unexpected message from a consumer").fatal();
  }
  if (kind == 'r') {
    read_position(message.body);  // Written.
    changes_.confirm(changes_.log().numbering().position_of(read_position(message.body)));
    message.body.bytes(2 * sizeof(std::uint64_t));  // Applied, and the time.
    if (message.body.byte() != 0 && channel_.is_flushed()) {
      send_keepalive(false);
    }
  }
}

void ChangeSender::wait_for_log() {
  changes_.claim().require_primary_lately();
  static constexpr runtime::WaitEvent kWait{"Client", "WalSenderWaitForWAL"};
  const runtime::Waiting waiting(kWait);
  runtime::sleep_for(kBatchPause, Interruptible::kYes);
  changes_.log().wait_saved(changes_.position() + 1, after(kLongestWait), Interruptible::kYes);
  runtime::begin_short_work();
}

}  // namespace baton::pgwire
