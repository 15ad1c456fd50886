#include "replication/relay.h"

#include <spdlog/spdlog.h>

#include "replication/copying.h"
#include "replication/relay_tree.h"

namespace baton::replication {

Relay::Relay(txn::Store& store, std::string name, std::function<void()> hurry)
    : store_(store),
      name_(std::move(name)),
      hurry_(std::move(hurry)),
      streams_(store.log(), *this) {}

void Relay::serve(const Peer& follower, Channel& channel) {
  streams_.serve(follower.name, channel, [&] { return agree(follower, channel); });
}

// The follower has cut its log as the primary told it, but it may be ahead of ours. So the two
// are compared once ours has got there.
std::optional<Streams::Start> Relay::agree(const Peer& follower, Channel& channel) {
  Request request = Request::read(channel.receive(after(kPatience)));
  if (!(request.guest ? streams_.seat(follower.name, Seat::kGuest, kGuests)
                      : streams_.seat(follower.name, Seat::kChild, kFanOut))) {
    return std::nullopt;
  }
  if (store_.log().is_in_memory() && !follower.borrows) {  // The primary meant an earlier process.
    return std::nullopt;
  }
  std::unique_ptr<pages::FolderSource> copied;
  if (!request.has_folder) {
    spdlog::info("{} copies this node's {}", follower.name, follower.borrows ? "state" : "pages");
    send(channel, Answer{.copy = true});
    copied = send_copy(store_, channel, CopyFor{follower.borrows});
    request = Request::read(channel.receive(after(kPatience)));
  }
  const Lsn from = request.history.end;
  std::optional<log::Hold> hold = store_.log().hold(from);
  if (!request.has_folder || !hold) {
    return std::nullopt;
  }
  send(channel, Answer{.from = from});
  return Streams::Start{from, std::move(*hold), request.checksum};
}

void Relay::pass_on(const Batch& batch) {
  if (batch.synchronous && !voting_) {
    streams_.dismiss(Seat::kChild);  // Commits wait for this node now.
  }
  voting_ = batch.synchronous;
  if (batch.unpacked_bytes != 0) {
    streams_.parcels().add(
        {batch.from, batch.from + batch.unpacked_bytes, std::string(batch.bytes)});
  }
  for (const Confirmation& confirmation : batch.confirmations) {
    streams_.confirm(confirmation);
  }
  if (batch.pulse > pulse_) {
    const ThreadLock lock(mutex_);
    pulse_time_ = batch.pulse_time;
    slow_ = batch.slow;
    is_slow_ = std::ranges::count(slow_, name_) != 0;
    pulse_ = batch.pulse;
    pulse_rose_ = Clock::now();
    in_office_ = batch.in_office;
  }
  if (batch.level && !is_slow_) {
    was_level_ = pulse_rose_.load();  // Not now, or a loop would keep itself level.
  }
  streams_.wake();
}

std::vector<Standing> Relay::take_standings() {
  const ThreadLock lock(mutex_);
  std::vector<Standing> taken;
  taken.reserve(standings_.size() + 1);
  for (auto& [name, held] : std::exchange(standings_, {})) {
    auto& [standing, since] = held;
    standing.echo += standing.echo != Duration::zero() ? Clock::now() - since : Duration::zero();
    taken.push_back(std::move(standing));
  }
  return taken;
}

Duration Relay::echo() {
  const ThreadLock lock(mutex_);
  return pulse_ != 0 ? pulse_time_ + (Clock::now() - pulse_rose_.load()) : Duration::zero();
}

void Relay::describe_pulse(Batch& batch, Deadline /*now*/) {
  const ThreadLock lock(mutex_);
  batch.pulse_time = pulse_time_;
  batch.slow = slow_;
}

bool Relay::ready() const { return Clock::now() < was_level_.load() + kLevelLifetime; }

bool Relay::hears_primary() const {
  return in_office_ && Clock::now() < pulse_rose_.load() + kStaleLimit;
}

void Relay::hear(std::vector<Standing> standings) {
  bool urgent = false;
  ThreadLock lock(mutex_);
  for (Standing& standing : standings) {
    if (auto& [kept, since] = standings_[standing.name]; kept.stamp < standing.stamp) {
      urgent |= standing.urgent;
      kept = std::move(standing);
      since = Clock::now();
    }
  }
  lock.unlock();
  if (urgent) {
    hurry_();
  }
}

Relay::Health Relay::health(Deadline /*now*/) {
  return {pulse_, pulse_rose_, was_level_, in_office_};
}

}  // namespace baton::replication
