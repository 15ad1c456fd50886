// The steward's work as a replica: asking the primary for a place, and taking log there.

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "cluster/pace.h"
#include "cluster/steward.h"

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;
using replication::Answer;
using replication::Channel;

constexpr Duration kFirstRetry = 5ms;
constexpr Duration kLongestRetry = 200ms;
constexpr std::uint64_t kMostLogInsteadOfCopy = 128 << 20;

}  // namespace

void Steward::follow(const Duty& duty) {
  update([&] { duty_ = duty; });
  const absl::Cleanup stops_relaying = [this] { stop_relaying(); };
  const auto turn = [this] {
    const std::scoped_lock lock(mutex_);
    return contains(voters_, peers_.self().name)
               ? Duration::zero()
               : pause_for_rate(peers_.member_count(), kCallsPerSecond);
  };
  Duration retry = kFirstRetry;
  std::string last_problem;
  for (Duration pause = turn(); !wait_for_change(duty, pause);) {
    pause = {};
    const Deadline began = Clock::now();
    try {
      pause = duty.follow.empty() ? kLongestRetry : follow_once(duty);
    } catch (const runtime::NetworkError& error) {
      // A candidate refuses followers until it has won, which is not worth a line.
      if ((connected_ || retry == kLongestRetry) && last_problem != error.what()) {
        last_problem = error.what();
        spdlog::info("cannot follow {}: {}", duty.follow, last_problem);
      }
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDataCorrupted) {
        throw;
      }
      spdlog::error("a peer sent damaged data: {}", error.message);
      pause = 1s;
    }
    const bool lasted = connected_ && Clock::now() - began > kLongestRetry * 5;
    retry = std::min(lasted ? kFirstRetry : retry * 3 / 2, kLongestRetry);
    const bool in_turn = !connected_ || retry == kLongestRetry;
    pause = std::max({pause, retry, in_turn ? turn() : Duration::zero()});
    update([&] { connected_ = false; });
  }
}

// A node that keeps no pages copies only a checkpoint and the little log after it. A voter keeps
// its log for its vote, and a replica that is answering keeps its sessions.
bool Steward::copying_is_quicker(const Answer& place) {
  const std::scoped_lock lock(mutex_);
  return options_.storage.keeping == pages::Keeping::kNothing && store_ && !place.copy &&
         !readable_ && !contains(voters_, peers_.self().name) &&
         place.appended > store_->log().appended() + kMostLogInsteadOfCopy;
}

Duration Steward::follow_once(const Duty& duty) {
  if (keeps_only_copy_) {
    open_store();  // A voter may be there by now to mend its log.
  }
  const auto request = [this](Channel& channel, const Answer& place) {
    return store_ && !place.copy ? follower_->request(channel, place.guest, folder_.damaged())
                                 : replication::request_copy(channel, place.guest);
  };
  Answer place;
  call(duty, peers_.find(duty.follow), [&](Channel& channel) {
    place = request(channel, {.copy = std::exchange(asks_for_copy_, false)});
    update([&] { connected_ = true; });
    if (copying_is_quicker(place)) {
      asks_for_copy_ = true;
      place = {};
      return;
    }
    if (place.wait == Duration::zero() && place.relay.name.empty()) {
      take_log(channel, duty.follow, place, place);
    }
  });
  if (const replication::Peer& relay = place.relay; !relay.name.empty()) {
    call(duty, {.host = relay.address.host, .peer_port = relay.address.port},
         [&](Channel& channel) { take_log(channel, relay.name, request(channel, place), place); });
  }
  return roughly(place.wait);
}

void Steward::call(const Duty& duty, const Member& peer,
                   const std::function<void(Channel&)>& converse) {
  Channel channel = Peers::connect(peer);
  const absl::Cleanup forgets_channel = [this] {
    update([&] {
      upstream_ = nullptr;
      upstream_name_.clear();
    });
  };
  update([&] {
    upstream_ = &channel;
    if (superseded(duty)) {
      channel.shutdown();
    }
  });
  peers_.introduce(channel, Purpose::kFollow, duty.epoch);
  converse(channel);
}

// `answer` is from the node at the other end of `channel`, and `place` from the primary. So what it
// takes to catch up is the primary's word, however stale a relay may be.
void Steward::take_log(Channel& channel, const std::string& from, Answer answer, Answer place) {
  update([&] { upstream_name_ = from; });
  while (answer.copy) {
    update([&] { trusted_ = false; });
    if (pages::inspect_folder(options_.storage) == pages::FolderState::kWhole &&
        !pages_.may_discard(store_.get())) {
      update([&] { keeps_only_copy_ = true; });
      wait_for_change(duty_, 1s);
      update([&] { connected_ = false; });
      throw runtime::NetworkError(
          "this node cannot go on from its own log, and keeps its pages until other page servers "
          "that have them are up");
    }
    spdlog::info("replacing this node's data with a copy from {}", from);
    close_store();
    replication::receive_copy(channel, options_.storage);
    folder_.set_damaged(false);
    open_store();
    answer = store_ ? follower_->request(channel, place.guest, folder_.damaged())
                    : replication::request_copy(channel, place.guest);
    place.appended = std::max(place.appended, answer.appended);
  }
  update([&] { keeps_only_copy_ = false; });
  if (!relay_) {
    auto relay = std::make_shared<replication::Relay>(*store_, [this] { follower_->hurry(); });
    update([&] { relay_ = std::move(relay); });
  }
  spdlog::info("following {} in epoch {}", from, raw(duty_.epoch));
  follower_->follow(channel, place, *relay_, kSilenceLimit, [&] {
    update([&] {
      trusted_ = true;
      readable_at_ = place.appended;
    });
  });
}

void Steward::stop_relaying() {
  std::shared_ptr<replication::Relay> relay;
  update([&] { relay = std::move(relay_); });
  if (relay) {
    relay->close();
  }
}

}  // namespace baton::cluster
