#include "cluster/peers/link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace baton::cluster {

Link::Link(Peers& peers, std::function<void(Incarnation)> gone)
    : peers_(peers),
      gone_(std::move(gone)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Link::post(const std::string& to, const std::string& beacon) {
  const ThreadLock lock(mutex_);
  to_ = to;
  newest_ = beacon;
  posted_.notify_one();
}

void Link::add_round_trip(Facts& facts) {
  if (const std::optional<Duration> time = round_trip_.take()) {
    const ThreadLock lock(mutex_);
    facts.quickest_round_trips[to_] = *time;
    facts.late_round_trips[to_] = late_round_trips_.exchange(0);
  }
}

// Tries once for each beacon, so a node that has stopped sending them stops dialling too.
void Link::run(const std::stop_token& stop) {
  ThreadLock lock(mutex_);
  while (posted_.wait(lock, stop, [this]() REQUIRES_LOCK(mutex_) { return !newest_.empty(); }) &&
         !stop.stop_requested()) {
    const std::string to = to_;
    lock.unlock();
    Member peer;
    try {
      peer = peers_.find(to);
      carry(peer, stop);
    } catch (const runtime::NetworkError& error) {
      spdlog::debug("no link to {}: {}", to, error.what());
      if (error.error_number == ECONNREFUSED) {
        gone_(peer.incarnation);
      }
    }
    lock.lock();
    if (to_ == to) {
      newest_.clear();
    }
  }
}

// The peer returns an empty message for each beacon. Without that, a connection would outlive a
// partition, and TCP would wait ever longer before it tried again.
void Link::carry(const Member& peer, const std::stop_token& stop) {
  replication::Channel channel = Peers::connect(peer);
  const std::stop_callback hangs_up(stop, [&] { channel.shutdown(); });
  peers_.introduce(channel, Purpose::kBeacons, peer.name);
  // TCP waits at least 200 ms before it sends a lone packet again.
  constexpr Duration kLateness = std::chrono::milliseconds(150);
  std::array<Duration, 2> last_times{kSilenceLimit, kSilenceLimit};
  while (true) {
    ThreadLock lock(mutex_);
    if (!posted_.wait(lock, stop, [this]() REQUIRES_LOCK(mutex_) { return !newest_.empty(); }) ||
        to_ != peer.name) {
      return;
    }
    const std::string beacon = std::exchange(newest_, {});
    lock.unlock();
    const Deadline sent = Clock::now();
    channel.send(beacon, after(kSilenceLimit));
    channel.receive(after(kSilenceLimit));
    const Duration time = Clock::now() - sent;
    late_round_trips_ += time > std::ranges::min(last_times) + kLateness ? 1 : 0;
    last_times = {last_times.back(), time};
    round_trip_.note(time);
  }
}

}  // namespace baton::cluster
