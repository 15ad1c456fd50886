#include "replication/follower.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <limits>

#include "base/error.h"
#include "runtime/thread.h"
#include "txn/read_lease.h"
#include "txn/retention.h"

namespace baton::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportInterval = 100ms;
// There may be a thousand replicas below the roots, and the primary hears from every one.
constexpr Duration kRelayedStandingInterval = 350ms;
// Beyond this much unreplayed log, a replica leaves the rest with its source.
constexpr std::uint64_t kMostBacklogBytes = 1 << 30;
constexpr Duration kConfirmationLimit = 10s;  // Long enough for a failover.

}  // namespace

Follower::Follower(txn::Store& store, std::string name, const std::atomic<Deadline>* assents_until)
    : store_(store), log_(store.log()), name_(std::move(name)), assents_until_(assents_until) {
  store.set_pin_confirmer([this](TxnId xmin) { return confirm_pin(xmin); });
}

Answer Follower::request(Channel& channel, bool guest, bool damaged, bool differed) {
  Answer answer = ask(channel, {.damaged = damaged,
                                .guest = guest,
                                .saved = log_.saved(),
                                .history = log_.history(),
                                .checksum = log_.mark_at(log_.appended()).checksum});
  const log::Checksum own = log_.mark_at(answer.shared.position).checksum;
  const bool is_same = own == answer.shared.checksum && own != log::Checksum::kUnknown;
  if (answer.shared.contradicts(own) || (differed && !is_same)) {
    throw OtherHistory();
  }
  if (answer.copy || answer.wait != Duration::zero()) {
    return answer;
  }
  if (answer.from < log_.appended()) {
    spdlog::info("cutting {} bytes of log that were never saved", log_.appended() - answer.from);
  }
  log_.cut(answer.from);  // Also forgets how far the last primary had saved.
  return answer;
}

void Follower::follow(Channel& channel, const Answer& place, Relay& relay, Duration silence,
                      const std::function<void()>& caught_up) {
  Uplink uplink{channel, relay, place.placement,
                place.relay.name.empty() ? Duration::zero() : kRelayedStandingInterval};
  const auto report_through = [this](Uplink* through) {
    const ThreadLock lock(mutex_);
    uplink_ = through;
  };
  report_through(&uplink);
  const absl::Cleanup disconnects = [&] {
    channel.shutdown();
    report_through(nullptr);
    synchronous_ = false;
    runtime::describe_thread("follower");
  };
  runtime::describe_thread("follower", runtime::Priority::kReplay);
  bool behind = true;
  bool was_level = false;
  Lsn acknowledged{};
  Deadline report_due{};
  const auto report_if_due = [&] {
    if (const Deadline now = Clock::now(); now >= report_due) {
      report();
      report_due = now + kReportInterval;
    }
  };
  while (true) {
    while (!log_.await_room(after(kReportInterval))) {
      report();  // It throws once the channel is closed.
    }
    const Batch batch = Batch::read(channel.receive(after(silence), report_if_due));
    set_synchronous(batch.synchronous);
    take(batch, place.placement);
    relay.pass_on(batch);
    // One sync serves everything that has arrived.
    if (batch.synchronous && !channel.has_message() && log_.flush() != acknowledged) {
      acknowledged = log_.durable();
      acknowledge();
    }
    if (batch.level && !std::exchange(was_level, true)) {
      report_due = {};
    }
    report_if_due();
    if (behind && log_.appended() >= place.appended) {
      if (log_.contradicts(place.recent)) {  // From a relay that has yet to notice.
        throw OtherHistory();
      }
      log_.wait_durable(place.appended, kNever);
      behind = false;
      caught_up();
    }
    if (place.guest && !behind && batch.level && !batch.synchronous && !awaits_confirmation()) {
      return;
    }
    if (!behind && !batch.synchronous) {
      let_replay_catch_up();
    }
  }
}

// Each wait is short, so that reports go on and a closed channel is noticed.
void Follower::let_replay_catch_up() {
  if (const Lsn saved = log_.saved(); saved > store_.published() + kMostBacklogBytes) {
    store_.wait_published(Lsn{raw(saved) - kMostBacklogBytes}, after(kHeartbeat));
  }
}

void Follower::set_synchronous(bool synchronous) {
  if (std::exchange(synchronous_, synchronous) != synchronous) {
    runtime::describe_thread(
        "follower", synchronous ? runtime::Priority::kCommits : runtime::Priority::kReplay);
  }
}

void Follower::take(const Batch& batch, std::uint64_t placement) {
  const auto kind = batch.synchronous ? log::Log::Bytes::kPerhapsUnsaved : log::Log::Bytes::kSaved;
  if (batch.unpacked_bytes != 0) {
    unpack(batch.bytes, batch.unpacked_bytes, unpacked_);
    log_.append_bytes(batch.from, unpacked_, kind);
  } else if (!batch.bytes.empty()) {
    log_.append_bytes(batch.from, batch.bytes, kind);
  }
  log_.follow_saved(batch.saved);
  for (const Confirmation& confirmation : batch.confirmations) {
    // One for another placement may be meant for an earlier process, whose tickets were its own.
    if (confirmation.name == name_ && confirmation.placement == placement &&
        confirmation.ticket > answered_.value()) {
      held_ = confirmation.held;
      answered_.advance(confirmation.ticket);
    }
  }
}

// The clock is read last, so that what is acknowledged was here before the lease ran out.
Lsn Follower::position_to_acknowledge() const {
  const Lsn durable = log_.durable();
  const Deadline until = assents_until_ != nullptr ? assents_until_->load() : kNever;
  return until == kNever || txn::ReadLease::now() < until ? durable
                                                          : std::min(durable, log_.saved());
}

void Follower::acknowledge() {
  const ThreadLock lock(mutex_);
  send(uplink_->channel, Report{.durable = position_to_acknowledge()});
}

void Follower::report() {
  const ThreadLock lock(mutex_);
  if (uplink_ == nullptr) {
    return;
  }
  Uplink& uplink = *uplink_;
  Report report{.durable = position_to_acknowledge(), .standings = uplink.relay.take_standings()};
  // First, so that the xmin covers the pin of every ticket up to it.
  const std::uint64_t ticket = awaits_confirmation() ? tickets_.load() : 0;
  const bool ready = uplink.relay.ready();
  const bool urgent = ticket > ticket_sent_ || ready != uplink.said_ready;
  if (const Deadline now = Clock::now(); urgent || now >= uplink.standing_due) {
    report.standings.push_back({.name = name_,
                                .stamp = {uplink.placement, ++sequence_},
                                .xmin = store_.oldest_xmin(),
                                .ticket = ticket,
                                .oldest = log_.oldest_to_offer(),
                                .durable = report.durable,
                                .appended = log_.appended(),
                                .replayed = store_.published(),
                                .ready = ready,
                                .guests = uplink.relay.guests(),
                                .urgent = urgent,
                                .out_of_room = store_.options().storage.disk->is_out_of_room(),
                                .echo = uplink.relay.echo(),
                                .room_for_chores = txn::own_room_for_chores(store_)});
    ticket_sent_ = std::max(ticket_sent_, ticket);
    uplink.said_ready = ready;
    uplink.standing_due = now + uplink.standing_interval;
  }
  send(uplink.channel, report);
}

// The floor may have passed this node while it had no lease. It is then held where it was.
bool Follower::may_take_clients() {
  return store_.has_recovered() &&
         (is_unconfirmed_ || (answered_.value() != 0 && store_.oldest_xmin() >= held_.load()));
}

void Follower::hurry() {
  try {
    report();
  } catch (const runtime::NetworkError& error) {
    spdlog::debug("the next connection will carry an urgent report: {}", error.what());
  }
}

bool Follower::confirm_pin(TxnId xmin) {
  const std::uint64_t ticket = ++tickets_;
  runtime::run_blocking([this] { hurry(); });
  if (!answered_.wait(ticket, after(kConfirmationLimit), runtime::Interruptible::kYes)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "could not import the requested snapshot")
        .with_detail("This replica cannot reach the primary to have the snapshot's rows kept.");
  }
  return held_.load() <= xmin;
}

void Follower::stop_confirming() {
  held_ = TxnId{};
  answered_.advance(std::numeric_limits<std::uint64_t>::max());
}

}  // namespace baton::replication
