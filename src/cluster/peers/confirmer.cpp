#include "cluster/peers/confirmer.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "cluster/json.h"
#include "replication/messages.h"
#include "runtime/thread.h"

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostOtherVoters = 2;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kFirstRedial = 2ms;
constexpr Duration kLongestRedial = 100ms;

}  // namespace

Confirmer::Confirmer(txn::ReadLease& lease, Peers& peers, Epoch epoch,
                     std::function<Names()> counted)
    : lease_(lease), peers_(peers), epoch_(epoch), counted_(std::move(counted)) {
  lease_.require_confirmations();
  for (std::size_t seat = 0; seat < kMostOtherVoters; ++seat) {
    threads_.emplace_back([this, seat](const std::stop_token& stop) { run(seat, stop); });
  }
}

Confirmer::~Confirmer() {
  for (std::jthread& thread : threads_) {
    thread.request_stop();
  }
  lease_.stop_asking();
}

std::string Confirmer::voter_in(std::size_t seat) const {
  const Names voters = counted_();
  return seat < voters.size() ? voters[seat] : "";
}

void Confirmer::run(std::size_t seat, const std::stop_token& stop) {
  runtime::describe_thread("confirmer", runtime::Priority::kCommits);
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  for (Duration retry = kFirstRedial; !stop.stop_requested();) {
    const Deadline began = Clock::now();
    try {
      ask(seat, stop);
    } catch (const runtime::NetworkError& error) {
      spdlog::debug("a voter does not confirm this primary: {}", error.what());
    }
    retry =
        Clock::now() - began > kIdleInterval ? kFirstRedial : std::min(2 * retry, kLongestRedial);
    stopped.wait_for(lock, stop, retry, [] { return false; });
  }
}

void Confirmer::ask(std::size_t seat, const std::stop_token& stop) {
  const std::string name = voter_in(seat);
  if (name.empty()) {
    return;
  }
  replication::Channel channel = Peers::connect(peers_.find(name));
  const std::stop_callback hangs_up(stop, [&] { channel.shutdown(); });
  peers_.introduce(channel, Purpose::kConfirm, name, epoch_);
  const Member voter = nlohmann::json::parse(channel.receive(after(kSilenceLimit)));
  for (txn::ReadLease::Round round{}; !stop.stop_requested();) {
    round = lease_.begin_round(round, after(kIdleInterval));
    channel.send({}, after(kSilenceLimit));
    channel.receive(after(kSilenceLimit));
    if (voter_in(seat) != voter.name || !peers_.holds_name(voter)) {
      return;
    }
    lease_.confirm(round);
  }
}

void confirm_primary(replication::Channel& channel, const Peers& peers,
                     const std::function<bool()>& in_epoch) {
  channel.send(to_text(peers.enrolled_self()), after(kSilenceLimit));
  while (true) {
    channel.receive(after(replication::kPatience));
    if (!in_epoch()) {
      return;
    }
    channel.send({}, after(kSilenceLimit));
  }
}

}  // namespace baton::cluster
