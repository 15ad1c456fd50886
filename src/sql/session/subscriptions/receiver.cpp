#include "sql/session/subscriptions/receiver.h"

#include <absl/numeric/int128.h>

#include <deque>

#include "runtime/heap.h"
#include "stream/heartbeat.h"
#include "stream/trickle.h"

namespace baton::sql::subscriptions {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBytesInAStretch = 32 << 10;
constexpr std::size_t kWorkspaceForEachStretch = 16 << 20;
// While changes keep coming. Local writers may wait this long for a row.
constexpr Duration kLongestBatch = 20ms;
// A stream that is so far behind its commits is left unread for this long whenever it trickles.
constexpr std::chrono::microseconds kBacklog = 200ms;
constexpr Duration kGathering = 20ms;
// For a position with no change before it, which costs a commit all the same.
constexpr Duration kPauseBetweenIdleSaves = 250ms;
constexpr Duration kPauseBetweenReports = 2s;
constexpr Duration kPublisherSilenceLimit = 60s;

class Receiver {
 public:
  Receiver(SubscriberSession& session, stream::Publisher& publisher, Applier& applier)
      : session_(session), publisher_(publisher), applier_(applier) {}

  [[noreturn]] void run() {
    for (;;) {
      const bool has_work = !applier_.is_in_transaction() && applier_.has_unsaved_changes();
      if (stretches_.empty() && Clock::now() < gathers_until_) {
        runtime::sleep_for(gathers_until_ - Clock::now(), runtime::Interruptible::kYes);
      }
      if (refusal_ && stretches_.empty()) {
        save_between_transactions();
        session_.update_status(
            [&](Status& status) { status.refused_after = applier_.confirmable(); });
        throw SqlError(*refusal_);
      }
      if (!refusal_ && Clock::now() >= gathers_until_) {
        read_ahead(has_work ? Deadline() : after(kPauseBetweenIdleSaves));
        if (is_drained_ && is_behind_ && trickle_.has_trickled()) {
          gathers_until_ = after(kGathering);
        }
      }
      if (!stretches_.empty()) {
        heartbeat_.beat_during([&] { take(stretches_.front()); });
        stretches_.pop_front();
        heard_at_ = Clock::now();
      }
      if (is_drained_ && stretches_.empty() && !refusal_) {
        heartbeat_.beat_during([&] { applier_.rest(); });
      }
      const Deadline now = Clock::now();
      if (applier_.has_unsaved_changes() ? is_drained_ && stretches_.empty()
                                         : (applier_.has_unsaved_position() || has_new_standing_) &&
                                               now > saved_at_ + kPauseBetweenIdleSaves) {
        heartbeat_.beat_during([&] { save_between_transactions(); });
      }
      if (now > heard_at_ + kPublisherSilenceLimit) {
        throw SqlError(sqlstate::kConnectionFailure, "the publisher has been silent for a minute");
      }
      if (!refusal_ && (owes_report_ || now > reported_at_ + kPauseBetweenReports)) {
        report(now > heard_at_ + kPublisherSilenceLimit / 6);
      }
    }
  }

 private:
  struct Stretch {
    Arena arena;
    std::vector<stream::input::Frame> frames;
    std::size_t bytes = 0;
    std::optional<LeafFetch> fetch;
  };

  // Changes are applied one by one. So while pages are missed, those of the next few stretches are
  // read meanwhile. It waits only if it has nothing, and reads nothing past a large row.
  void read_ahead(Deadline deadline) {
    const std::uint64_t misses = store_.page_misses();
    if (std::exchange(misses_seen_, misses) != misses) {
      foresees_until_ = after(1s);
    }
    const bool foresees = Clock::now() < foresees_until_;
    for (is_drained_ = false; !is_drained_ && (stretches_.empty() ||
                                               (foresees && stretches_.size() < most_stretches_ &&
                                                stretches_.back().bytes < 2 * kBytesInAStretch));) {
      const Deadline first = stretches_.empty() ? deadline : Deadline();
      Stretch& stretch = stretches_.emplace_back();
      receive(stretch, first);
      if (stretch.frames.empty()) {
        stretches_.pop_back();
      } else if (foresees) {
        foresee(stretch);
      }
    }
  }

  // What came before a missing publication is applied first, since every try would end there.
  std::optional<std::string_view> next_frame(Deadline deadline) try {
    return publisher_.receive_frame(deadline);
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kUndefinedObject) {
      throw;
    }
    refusal_ = error;
    return std::nullopt;
  }

  void receive(Stretch& stretch, Deadline deadline) {
    for (; stretch.bytes < kBytesInAStretch; deadline = {}) {
      const std::optional<std::string_view> message = next_frame(deadline);
      if (!message) {
        is_drained_ = true;
        break;
      }
      const runtime::heap::Refusable refusable;
      stretch.frames.push_back(stream::input::decode_frame(stretch.arena.copy(*message)));
      stretch.bytes += message->size();
    }
    if (!stretch.frames.empty()) {
      sent_at_ = stretch.frames.back().time;
      received_at_ = types::current_timestamp();
    }
  }

  void foresee(Stretch& stretch) {
    for (const stream::input::Frame& frame : stretch.frames) {
      if (!frame.message.empty()) {
        applier_.foresee(frame.message);
        pace_.step(kStepsForAMessage);
      }
    }
    if (ForeseenKeys foreseen = applier_.take_foreseen(); !foreseen.keys.empty()) {
      stretch.fetch.emplace(store_, std::move(foreseen), fetches_++);
    }
  }

  void take(Stretch& stretch) {
    if (stretch.fetch) {
      stretch.fetch->await();
    }
    for (const stream::input::Frame& frame : stretch.frames) {
      take(frame);
    }
  }

  void take(const stream::input::Frame& frame) {
    received_ = std::max(received_, frame.sent_through);
    if (frame.message.empty()) {
      applier_.pass(frame.sent_through);
      owes_report_ |= frame.wants_reply;
      is_behind_ = false;
      return;
    }
    applier_.take(frame.message);
    is_behind_ = absl::int128(frame.time) - applier_.commit_time() > kBacklog.count();
    pace_.step(kStepsForAMessage);
    if (!applier_.is_in_transaction() && applier_.has_unsaved_changes() &&
        (applier_.must_end_batch() || Clock::now() > saved_at_ + kLongestBatch)) {
      save_between_transactions();
    }
  }

  void save_between_transactions() {
    if (!applier_.is_in_transaction()) {
      applier_.save();
      saved_at_ = Clock::now();
      owes_report_ = true;
      has_new_standing_ = false;
      runtime::heap::settle(runtime::heap::Keeps::kNothing);
      runtime::begin_short_work();
    }
  }

  void report(bool wants_reply) {
    const Lsn saved = applier_.confirmable();
    heartbeat_.report(std::max(received_, saved), saved, wants_reply);
    reported_at_ = Clock::now();
    owes_report_ = false;
    const bool is_owing = applier_.is_owing();
    bool is_sound = false;
    session_.update_status([&](Status& status) {
      status.received = std::max(received_, saved);
      status.confirmed = saved;
      status.sent_at = sent_at_;
      status.received_at = received_at_;
      status.confirmed_at = types::current_timestamp();
      if (saved > std::max(status.failed_commit, status.refused_after) && !is_owing) {
        has_new_standing_ |= status.error || status.was_stopped.value_or(false);
        is_sound = true;
        status.error.reset();
        status.was_stopped = false;
        status.failed_commit = status.refused_after = {};
        status.failures_in_a_row = 0;
        status.hosts_passed_over = 0;
      }
    });
    Environment& env = session_.env();
    // An idle stream would not store the first standing after the version has been raised.
    const bool can_store = stream::can_store_standing(env.transaction);
    has_new_standing_ |= std::exchange(could_store_standing_, can_store) != can_store;
    if (is_sound && applier_.needs_proof()) {
      env.engine.subscribers->start_proof(session_.subscription().oid);
    }
  }

  static constexpr std::size_t kStepsForAMessage = 2048;

  SubscriberSession& session_;
  stream::Publisher& publisher_;
  Applier& applier_;
  stream::Heartbeat heartbeat_{publisher_};
  stream::TrickleWatch trickle_{publisher_};
  std::optional<SqlError> refusal_;
  bool is_behind_ = false;
  Deadline gathers_until_{};
  runtime::Pace pace_;
  txn::Store& store_ = session_.env().engine.store;
  // A small pool would evict what is fetched further ahead before it is used.
  const std::size_t most_stretches_ = std::clamp<std::size_t>(
      session_.env().engine.workspace.memory_bytes() / kWorkspaceForEachStretch, 2, 6);
  std::deque<Stretch> stretches_;
  Deadline foresees_until_{};
  unsigned fetches_ = 0;
  bool is_drained_ = false;
  std::uint64_t misses_seen_ = 0;
  Lsn received_{};
  std::int64_t sent_at_ = 0;
  std::int64_t received_at_ = 0;
  Deadline heard_at_ = Clock::now();
  Deadline saved_at_{};
  Deadline reported_at_{};
  bool owes_report_ = false;
  bool has_new_standing_ = false;
  bool could_store_standing_ = false;
};

}  // namespace

void receive_changes(SubscriberSession& session, stream::Publisher& publisher, Applier& applier) {
  Receiver(session, publisher, applier).run();
}

}  // namespace baton::sql::subscriptions
