#include "cluster/peers/confirmer.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "cluster/json.h"
#include "replication/messages.h"
#include "runtime/idle_workers.h"
#include "runtime/lock_holders.h"
#include "runtime/thread.h"

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;
using Line = txn::WorkerLines::Line;
using Round = txn::ReadLease::Round;

constexpr Duration kIdleInterval = 1s;
constexpr Duration kFirstRedial = 2ms;
constexpr Duration kLongestRedial = 100ms;
// A line is late after so much more than two round trips, and closes once it has been idle so long.
constexpr Duration kLineSlack = 1ms;
constexpr Duration kLineIdleLimit = 100ms;
// What a busy machine adds to a round trip now and then.
constexpr Duration kRoundTripNoise = 300us;

// Waking a core takes longer than a round trip to a near voter, so both ends poll for this long:
// the primary for an answer and then for its client's next request, and the voter for a question
// (journal/confirming-every-reply.md).
constexpr Duration kPollingTime = 200us;

}  // namespace

Confirmer::Confirmer(txn::ReadLease& lease, Peers& peers, Epoch epoch, VoterIn voter_in)
    : lease_(lease), peers_(peers), epoch_(epoch), voter_in_(std::move(voter_in)) {
  lease_.require_confirmations();
  for (std::size_t seat = 0; seat < kSeats; ++seat) {
    threads_.emplace_back([this, seat] { run_thread(seat); });
  }
  lease_.lines().set_opener([this] { open_line(); });
}

Confirmer::~Confirmer() {
  lease_.lines().set_opener({});
  stop_.request_stop();
  lease_.stop_asking();
  while (lines_.load() != 0) {
    runtime::sleep_for(200us);
  }
}

void Confirmer::converse(std::size_t seat, absl::FunctionRef<void(Ask)> use) try {
  const std::string name = voter_in_(seat);
  if (name.empty()) {
    return;
  }
  replication::Channel channel = Peers::connect(peers_.find(name));
  const std::stop_callback hangs_up(stop_.get_token(), [&] { channel.shutdown(); });
  peers_.introduce(channel, Purpose::kConfirm, name, epoch_);
  const Member voter = nlohmann::json::parse(channel.receive(after(kSilenceLimit)));
  Duration last_took{};
  use([&](Round round, Line* line) {
    const Deadline asked = Clock::now();
    channel.send({}, after(kSilenceLimit));
    const bool polls = line != nullptr && last_took < 2 * kPollingTime;
    if (polls) {
      runtime::stay_awake(kPollingTime / 2);
    }
    if (line != nullptr) {
      line->set_late(!channel.await_message(after(2 * round_trips_[seat].load() + kLineSlack)));
    }
    channel.receive(after(kSilenceLimit));
    last_took = Clock::now() - asked;
    if (voter_in_(seat) != voter.name || !peers_.holds_name(voter)) {
      return false;
    }
    lease_.confirm(round);
    if (polls) {
      runtime::stay_awake(kPollingTime);
    }
    return !stop_.stop_requested();
  });
} catch (const runtime::NetworkError& error) {
  spdlog::debug("a voter does not confirm this primary: {}", error.what());
}

void Confirmer::run_thread(std::size_t seat) {
  runtime::describe_thread("confirmer", runtime::Priority::kCommits);
  std::atomic<Duration>& round_trip = round_trips_[seat];
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  for (Duration retry = kFirstRedial; !stop_.stop_requested();) {
    const Deadline began = Clock::now();
    converse(seat, [&](Ask ask) {
      for (Round round{};;) {
        round = lease_.begin_round(round, after(kIdleInterval));
        const Deadline asked = Clock::now();
        if (!ask(round, nullptr)) {
          return;
        }
        // It falls at once and rises slowly, since a stall says little about distance.
        const Duration took = Clock::now() - asked;
        const Duration before = round_trip.load();
        round_trip = before == Duration::zero() ? took : std::min(took, before + before / 4);
      }
    });
    round_trip = Duration::zero();
    retry =
        Clock::now() - began > kIdleInterval ? kFirstRedial : std::min(2 * retry, kLongestRedial);
    stopped.wait_for(lock, stop_.get_token(), retry, [] { return false; });
  }
}

bool Confirmer::is_near(std::size_t seat) const {
  const Duration own = round_trips_[seat];
  const Duration other = round_trips_[kSeats - 1 - seat];
  return own != Duration::zero() &&
         (other == Duration::zero() || own <= other + other / 4 + kRoundTripNoise);
}

void Confirmer::open_line() try {
  runtime::spawn_on(runtime::worker_number(), [this] {
    try {
      run_line();
    } catch (const std::exception& error) {  // As when memory is short.
      spdlog::debug("a worker's line to a voter has closed: {}", error.what());
    }
    --lines_;
  });
  ++lines_;  // The new fiber cannot run before this one waits.
} catch (const std::system_error& error) {
  spdlog::debug("a worker has no line to a voter: {}", error.what());
}

// All go to the same voter, which is then seldom asleep.
void Confirmer::run_line() {
  runtime::begin_short_work();
  const std::size_t seat = is_near(0) ? 0 : 1;
  if (!is_near(seat)) {
    return;
  }
  converse(seat, [&](Ask ask) {
    Line line(lease_.lines());
    const std::stop_callback ends_wait(stop_.get_token(), [&line] { line.close(); });
    runtime::note_holding_locks(true);  // Those who wait for it do.
    while (is_near(seat)) {
      line.set_late(false);
      const std::optional<Round> round = lease_.begin_round(line, after(kLineIdleLimit));
      runtime::begin_short_work();
      if (!round || !ask(*round, &line)) {
        return;
      }
    }
  });
}

void confirm_primary(replication::Channel& channel, const Peers& peers,
                     const std::function<bool()>& in_epoch) {
  runtime::describe_thread("peers", runtime::Priority::kCommits);  // Reports must not delay it.
  channel.send(to_text(peers.enrolled_self()), after(kSilenceLimit));
  while (true) {
    channel.receive(after(replication::kPatience));
    if (!in_epoch()) {
      return;
    }
    channel.send({}, after(kSilenceLimit));
    thread_local Deadline last_answer;
    const Deadline now = Clock::now();
    if (now - std::exchange(last_answer, now) < kPollingTime) {
      runtime::stay_awake(kPollingTime);
    }
  }
}

}  // namespace baton::cluster
