#include "replication/feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "replication/copying.h"

namespace baton::replication {
namespace {

constexpr std::uint64_t kAnyBytes = std::numeric_limits<std::uint64_t>::max();

// Every parcel wakes several threads on every replica, so a large cluster gets fewer of them.
constexpr Duration kIntervalForEachReplica = std::chrono::microseconds(400);
constexpr Duration kLongestInterval = std::chrono::milliseconds(20);

}  // namespace

Feed::Feed(txn::Store& store, const std::vector<std::string>& replicas)
    : store_(store),
      log_(store.log()),
      leases_(std::in_place, store),
      kept_log_(std::in_place, store),
      tree_(Clock::now()),
      streams_(log_, *this) {
  for (const std::string& replica : replicas) {
    leases_->reserve(replica, Clock::now());
  }
  set_members(replicas);
  log_.set_listener([this] { streams_.wake(); });
}

Feed::~Feed() { close(); }

void Feed::close() {
  streams_.close();
  if (leases_) {
    log_.set_listener(nullptr);
    leases_.reset();
    kept_log_.reset();
  }
}

void Feed::expire_leases(Deadline now) {
  leases_->expire(now);
  kept_log_->trim([this](const std::string& replica) { return leases_->has(replica); });
}

void Feed::set_voters(const std::vector<std::string>& counted, const std::vector<std::string>& fed,
                      std::vector<std::string> voters) {
  voters.insert(voters.end(), fed.begin(), fed.end());
  const ThreadLock lock(mutex_);
  if (streams_.set_voters(counted, fed, voters)) {
    tree_.set_voters(std::move(voters));
  }
}

void Feed::withhold_confirmations(const std::vector<std::string>& replicas) {
  const ThreadLock lock(mutex_);
  unconfirmed_ = {replicas.begin(), replicas.end()};
}

std::map<std::string, Lsn> Feed::followers_abroad() {
  const ThreadLock lock(mutex_);
  return abroad_;
}

std::vector<RelayTree::Entry> Feed::replicas() {
  const ThreadLock lock(mutex_);
  return tree_.entries(Clock::now());
}

void Feed::serve(const Peer& follower, Channel& channel) {
  std::uint64_t placement = 0;
  streams_.serve(follower.name, channel, [&] { return agree(follower, channel, placement); });
  if (placement != 0) {
    const ThreadLock lock(mutex_);
    tree_.lose(follower.name, placement);
  }
}

// Sets `placement` if the follower's place is here.
std::optional<Streams::Start> Feed::agree(const Peer& follower, Channel& channel,
                                          std::uint64_t& placement) {
  const Request request = Request::read(channel.receive(after(kPatience)));
  if (request.only_compares) {
    const Lsn shared = log::shared_prefix(log_.history(), request.history);
    send(channel, Answer{.wait = kPatience,
                         .shared = log_.mark_at(shared),
                         .before_shared = log_.last_marks_up_to(shared)});
    return std::nullopt;
  }
  // Only log can bring a node up to date that stores some of the pages.
  std::optional<Lsn> from =
      grants_copy(follower.name, request)
          ? std::nullopt
          : start_for(request, follower.whole || follower.borrows ? kept_log_->longest_catch_up()
                                                                  : kAnyBytes);
  std::optional<log::Hold> hold = from ? log_.hold(*from) : std::nullopt;
  const log::Mark shared = log_.mark_at(log::shared_prefix(log_.history(), request.history));
  if (request.has_folder && shared.position == request.history.end &&
      shared.contradicts(request.checksum)) {
    spdlog::error("{} has other commits than this node, in the same epoch", follower.name);
    send(channel, Answer{.wait = kPatience, .shared = shared});
    return std::nullopt;
  }
  if (!hold) {
    kept_log_->note_copying(follower.name);
  }
  const log::Mark recent = log_.newest_mark();  // First, so that it is not past `appended`.
  Answer answer = place(follower, from);
  answer.shared = shared;
  answer.recent = recent;
  if (channel.protocol() >= kProtocolWithEarlierMarks) {
    answer.before_shared = log_.last_marks_up_to(shared.position);
  }
  if (from && answer.wait != Duration::zero()) {
    leases_->extend(follower.name, Clock::now());
  }
  if (answer.wait != Duration::zero() || !answer.relay.name.empty()) {
    answer_with_missed_log(channel, log_, request, answer);
    return std::nullopt;
  }
  placement = answer.placement;
  while (!hold) {
    spdlog::info("{} cannot catch up from the log, and {}", follower.name,
                 follower.borrows ? "starts at its end" : "copies pages");
    answer.copy = true;
    send(channel, answer);
    const auto copied = send_copy(store_, channel, CopyFor{follower.borrows});
    from = start_for(Request::read(channel.receive(after(kPatience))), kAnyBytes);
    hold = from ? log_.hold(*from) : std::nullopt;
    answer.shared = from ? log_.mark_at(*from) : log::Mark{};
  }
  answer.copy = false;
  answer.from = *from;
  answer.appended = log_.appended();
  send(channel, answer);
  return Streams::Start{*from, std::move(*hold)};
}

bool Feed::may_replace(const std::string& follower) {
  return replacing_damaged_ && streams_.can_spare(follower);
}

bool Feed::grants_copy(const std::string& follower, const Request& request) {
  const ThreadLock lock(mutex_);
  if (request.damaged && !may_replace(follower)) {
    awaiting_copy_.insert(follower);
    return false;
  }
  awaiting_copy_.erase(follower);
  return request.damaged;
}

std::optional<Lsn> Feed::start_for(const Request& request, std::uint64_t most_bytes) const {
  const log::History ours = log_.history();
  const Lsn shared = log::shared_prefix(ours, request.history);
  if (request.has_folder && shared >= request.saved && ours.end - shared < most_bytes) {
    return shared;
  }
  return std::nullopt;
}

Answer Feed::place(const Peer& follower, std::optional<Lsn> from) {
  const ThreadLock lock(mutex_);
  if (follower.is_abroad) {
    abroad_[follower.name] = {};
    // Sending costs more than the bytes do, and the distance makes it later than this anyway.
    streams_.set_least_interval(follower.name, kLongestInterval);
  }
  const std::optional<RelayTree::Place> place =
      tree_.place(follower, from, {.oldest = log_.oldest(), .guests = streams_.count(Seat::kGuest)},
                  Clock::now());
  streams_.set_interval(
      std::clamp(kIntervalForEachReplica * static_cast<Duration::rep>(tree_.size()),
                 Streams::kShortestInterval, kLongestInterval));
  if (!place) {
    return {.wait = tree_.pause(follower.name, Clock::now())};
  }
  if (place->relay.name.empty()) {  // The tree has counted the seats.
    streams_.seat(follower.name, place->guest ? Seat::kGuest : Seat::kChild,
                  std::numeric_limits<std::size_t>::max());
  }
  return {.copy = place->copy,
          .from = from.value_or(Lsn{}),
          .appended = log_.appended(),
          .placement = place->placement,
          .guest = place->guest,
          .relay = place->relay};
}

// The lock is taken for one at a time, since a voter's next acknowledgement may be waiting.
void Feed::hear(std::vector<Standing> standings) {
  const Deadline now = Clock::now();
  for (const Standing& standing : standings) {
    const std::optional<TxnId> held = leases_->renew(standing, now);
    if (!held) {
      continue;
    }
    kept_log_->note_durable(standing.name, standing.durable);
    const ThreadLock lock(mutex_);
    if (const auto far = abroad_.find(standing.name); far != abroad_.end()) {
      far->second = standing.durable;
    }
    if (standing.ticket != 0 && !unconfirmed_.contains(standing.name)) {
      streams_.confirm({standing.name, standing.stamp.placement, standing.ticket, *held});
    }
    const bool may_copy = awaiting_copy_.contains(standing.name) && may_replace(standing.name);
    if (!tree_.hear(standing, now) || may_copy) {
      streams_.dismiss(standing.name);
    }
  }
}

// Commits wait for a voter's sender, and a voter is nobody's parent.
void Feed::describe_pulse(Batch& batch, Deadline now) {
  batch.pulse_time = now.time_since_epoch();
  if (!batch.synchronous) {
    const ThreadLock lock(mutex_);
    batch.slow = tree_.slow(now);
  }
}

Feed::Health Feed::health(Deadline now) {
  return {static_cast<std::uint64_t>(now.time_since_epoch() / kHeartbeat), now, now, in_office_};
}

}  // namespace baton::replication
