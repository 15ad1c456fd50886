#include "cluster/recovery/probation.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>

#include "cluster/protocol/protocol.h"
#include "log/frame.h"
#include "runtime/thread.h"

namespace baton::cluster {

constexpr Duration kBetweenComparisons = std::chrono::milliseconds(200);

bool has_unopened_epoch(const log::History& history, Epoch known) {
  constexpr std::size_t kEpochRecordBytes = sizeof(log::Frame) + log::kEpochPayloadBytes;
  bool has_opened = false;  // Until then there was nothing to skip.
  for (auto each = history.epochs.begin(); each != history.epochs.end(); ++each) {
    const log::EpochStart next =
        each + 1 != history.epochs.end() ? each[1] : log::EpochStart{known, history.end};
    const bool is_empty = next.start - each->start <= kEpochRecordBytes;
    has_opened |= !is_empty;
    if (has_opened && (is_empty || next.epoch > successor(each->epoch))) {
      return true;
    }
  }
  return false;
}

namespace {

// An empty one if the node gives none.
NodeStatus status_of_peer(Peers& peers, const std::string& name) try {
  const Member peer = peers.find(name);
  return ask({peer.host, peer.peer_port}, peers.secret(), {.purpose = Purpose::kStatus, .to = name},
             after(kSilenceLimit));
} catch (const runtime::NetworkError&) {
  return {};
} catch (const SqlError&) {
  return {};
}

}  // namespace

Probation::Probation(Memory& memory, Peers& peers, PageService& pages, Callbacks callbacks)
    : memory_(memory),
      peers_(peers),
      pages_(pages),
      callbacks_(std::move(callbacks)),
      is_over_(memory.at_start().cleared) {}

void Probation::attach(txn::Store& store, const std::string& source) {
  if (is_over_ || !has_unopened_epoch(store.log().history(), memory_.at_start().record.epoch)) {
    return clear();
  }
  likenesses_.clear();
  thread_ = std::jthread(
      [this, &store, source](const std::stop_token& stop) { examine(store, source, stop); });
}

void Probation::detach() {
  thread_ = {};
  has_failed_ = false;
}

void Probation::begin_again() {
  is_over_ = false;
  memory_.keep_cleared(false);
  show({});
}

void Probation::set_vouched(bool vouched) {
  vouched_until_ = vouched ? after(kVouchLifetime) : Deadline{};
}

void Probation::clear() {
  memory_.keep_cleared(true);
  show({});
  is_over_ = true;
}

std::string Probation::progress() const {
  const ThreadLock lock(mutex_);
  return progress_;
}

void Probation::show(std::string progress) {
  const ThreadLock lock(mutex_);
  progress_ = std::move(progress);
}

void Probation::examine(txn::Store& store, const std::string& source, const std::stop_token& stop) {
  runtime::describe_thread("probation");
  if (status_of_peer(peers_, source).cleared) {
    return clear();
  }
  spdlog::info("this node compares its pages with the voters' before it answers or leads");
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  do {
    try {
      if (!has_failed_ && store.has_recovered() && agrees_with_voters(store, stop)) {
        spdlog::info("this node's pages are sound");
        return clear();
      }
      // A disowned folder has no log to vote with, and no voter can win beside two of those.
      if (has_failed_ && has_primary()) {
        callbacks_.disown();
      }
    } catch (const SqlError& error) {
      show(error.message);
    }
  } while (
      !stopped.wait_for(lock, stop, kBetweenComparisons, [&] { return stop.stop_requested(); }));
}

// The node that it follows may be only a candidate, or the primary from before a restart.
bool Probation::has_primary() {
  const Voters voters = callbacks_.list_voters();
  return voters.leads || status_of_peer(peers_, voters.followed).role == "primary";
}

// No count of voters tells who is right, since 0.4.0 may have copied one's damage to another. So
// all must agree, or one that has been cleared. And only a page that is older than a voter's makes
// a node give its data up.
bool Probation::agrees_with_voters(txn::Store& store, const std::stop_token& stop) {
  const Voters voters = callbacks_.list_voters();
  std::vector<Member> others = peers_.find_others(voters.all);
  std::map<std::string, NodeStatus> said;
  for (const Member& voter : others) {
    said[voter.name] = status_of_peer(peers_, voter.name);
  }
  std::ranges::stable_partition(others,
                                [&](const Member& voter) { return said.at(voter.name).cleared; });
  std::size_t agreeing = contains(voters.all, peers_.self().name) ? 1 : 0;
  Names differing;
  Names awaited;
  bool lacks_log = false;
  for (const Member& voter : others) {
    const bool is_sound = said.at(voter.name).cleared;
    if (is_sound && seen_cleared_.insert(voter.name).second) {
      likenesses_.erase(voter.name);  // It may have been cleared by taking a copy.
    }
    const paging::Likeness likeness = compare_with(voter, lacks_log, store, stop);
    if (stop.stop_requested()) {
      return false;
    }
    if (likeness.unlike) {
      differing.push_back(voter.name);
      lacks_log |= likeness.lacks_a_change;
    } else if (!likeness.is_complete) {
      awaited.push_back(voter.name);
    } else if (is_sound && !lacks_log) {
      return true;
    } else {
      ++agreeing;
    }
    // A copy from a primary that has the same pages would mend nothing.
    if (lacks_log && (voters.leads || contains(differing, voters.followed))) {
      has_failed_ = true;
      show("its pages lack log, and it gives them up once there is a primary");
      spdlog::warn("this node's pages lack log");
      return false;
    }
  }
  show(differing.empty()
           ? "it is waiting for every voter to compare its pages with, or for baton recover"
           : fmt::format("its pages differ from those of {}; see the runbook",
                         fmt::join(differing, " and ")));
  const auto is_down = [&](const std::string& voter) {
    return said.at(voter).name.empty() && !likenesses_[voter].unlike;
  };
  const bool is_vouched = voters.leads && Clock::now() < vouched_until_.load() &&
                          differing.empty() && std::ranges::all_of(awaited, is_down);
  return is_vouched ? 2 * agreeing > voters.all.size()
                    : agreeing > 0 && agreeing == voters.all.size();
}

// What it found earlier counts only once the voter has confirmed it, so a failure gives nothing.
paging::Likeness Probation::compare_with(const Member& voter, bool ends_at_difference,
                                         txn::Store& store, const std::stop_token& stop) try {
  const std::unique_ptr<replication::Channel> channel = pages_.dial(voter)();
  const std::stop_callback hangs_up(stop, [&] { channel->shutdown(); });
  paging::Likeness& likeness = likenesses_[voter.name];
  paging::Comparison comparison(store, *channel, likeness, stop);
  comparison.confirm_difference();
  while (!likeness.is_complete && !likeness.lacks_a_change &&
         !(likeness.unlike && ends_at_difference)) {
    show(fmt::format("it has compared {} MB of its pages with {}'s",
                     raw(likeness.next) * pages::kPageBytes >> 20, voter.name));
    comparison.advance();
  }
  return likeness;
} catch (const std::exception& error) {
  spdlog::debug("cannot compare pages with {}: {}", voter.name, error.what());
  return {};
}

}  // namespace baton::cluster
