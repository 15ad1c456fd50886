#include "cluster/roles/following.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "cluster/etcd/pace.h"
#include "cluster/protocol/region.h"
#include "cluster/recovery/making_way.h"
#include "cluster/recovery/rescue.h"
#include "cluster/roles/relay_watch.h"
#include "replication/copying.h"
#include "txn/pins.h"
#include "txn/records.h"
#include "txn/store.h"

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;
using replication::Answer;
using replication::Channel;

constexpr Duration kFirstRetry = 5ms;
constexpr Duration kLongestRetry = 200ms;
constexpr Duration kBetweenDonations = 20ms;
// An operator can reach one that has just started before this node can: it may not know the new
// address yet, and the donor hangs up on other nodes until etcd has answered it.
constexpr Duration kWaitForDonor = 5s;
constexpr std::uint64_t kMostLogInsteadOfCopy = 128 << 20;
constexpr TxnId kSparesNobody{UINT64_MAX};

TxnId oldest_pin(txn::Store& store) {
  TxnId oldest = kSparesNobody;
  for (const txn::PinRegistry::Holder& holder : store.snapshot_holders()) {
    oldest = std::min(oldest, holder.xmin);
  }
  return oldest;
}

// An epoch that a node has not heard of would make its own primary look as if it had lost commits.
// A floor ends the snapshots that it passes.
bool goes_too_far(Epoch known, TxnId spared, const log::Record& record) {
  return record.type == log::RecordType::kEpoch
             ? ByteReader(record.payload).fixed<Epoch>() > known
             : record.type == log::RecordType::kFloor &&
                   txn::FloorRecord::decode(record.payload).floor > spared;
}

}  // namespace

void Following::follow(const Duty& duty) {
  role_state_.update([&]() REQUIRES_ROLE_LOCK { role_state_.duty = duty; });
  const absl::Cleanup ends = [this] {
    keeper_.stop_relaying();
    role_state_.update([&]() REQUIRES_ROLE_LOCK { errand_.reset(); });
  };
  const auto turn = [this] {
    const RoleLock lock(role_state_);
    return contains(role_state_.voters, peers_.self().name)
               ? Duration::zero()
               : pause_for_rate(peers_.member_count(), kCallsPerSecond);
  };
  Duration retry = kFirstRetry;
  std::string last_problem;
  for (Duration pause = turn(); !role_state_.wait_for_change(duty, pause);) {
    pause = {};
    run_errand();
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
    at_home_from_ = connected_ ? after(kShutAfter) : at_home_from_;
    role_state_.update([&]() REQUIRES_ROLE_LOCK { connected_ = false; });
    catch_up_at_home(duty);
    if (!lasted) {
      keep_up_with_lenders(duty, after(std::min(Clock::now() - began, kSilenceLimit)));
    }
  }
}

// Lenders have only the newest copy of a page, which is of no use before replay has reached it.
void Following::keep_up_with_lenders(const Duty& duty, Deadline until) try {
  if (const RoleLock lock(role_state_);
      !keeper_.readable() || !role_state_.trusted || folder_.stranded() || errand_) {
    return;
  }
  log::Log& log = keeper_.store()->log();
  Deadline next_loan_by{};  // A scan asks for its next pages as soon as it has these.
  do {
    const Lsn saved = log.saved();
    if (const std::optional<Member> donor = pages_.find_log_donor(saved)) {
      const TxnId spared =
          pages_.has_loan_beyond(saved) ? kSparesNobody : oldest_pin(*keeper_.store());
      call(duty, *donor, Purpose::kRescue, [&](Channel& channel) {
        extend_saved_log(log, std::bind_front(goes_too_far, duty.log_epoch(), spared),
                         after(kSilenceLimit), channel);
      });
      next_loan_by = log.saved() > saved ? after(kLongestRetry) : Deadline{};
    }
  } while (Clock::now() < std::min(until, next_loan_by) &&
           !role_state_.wait_for_change(duty, kBetweenDonations));
} catch (const runtime::NetworkError& error) {
  spdlog::debug("cannot take log from a page server: {}", error.what());
} catch (const SqlError& error) {
  if (error.state != sqlstate::kDataCorrupted) {
    throw;
  }
  spdlog::error("cannot take log from a page server: {}", error.message);
}

void Following::note_record(const Record& record) {
  forced_in_ = record.region.part == Part::kStandby ? std::optional(record.region.forcing.epoch)
                                                    : std::nullopt;
}

// Its own disk may have gone back, so it answers only once it has all that most of the voters have,
// and all that any running one has. A log that lacks the last forced promotion may be given up.
void Following::catch_up_at_home(const Duty& duty) try {
  RoleLock lock(role_state_);
  if (!forced_in_ || Clock::now() < at_home_from_ || keeper_.readable() || !keeper_.store() ||
      folder_.stranded() || folder_.damaged() || peers_.self().borrows) {
    return;
  }
  const Epoch forced_in = *forced_in_;
  const Names voters = role_state_.voters;
  lock.unlock();
  at_home_from_ = after(kSilenceLimit);
  log::Log& log = keeper_.store()->log();
  std::size_t witnesses = contains(voters, peers_.self().name) ? 1 : 0;
  for (const KnownPast& voter :
       canvass(peers_.find_others(voters), folder_.cluster_id(), peers_.secret())) {
    const auto is_ahead = [&] { return voter.goes_beyond(log.history().before(log.saved())); };
    if (is_ahead()) {
      call(duty, peers_.find(voter.name), Purpose::kRescue, [&](Channel& channel) {
        extend_saved_log(
            log, [](const log::Record&) { return false; }, after(kSilenceLimit), channel);
      });
    }
    if (voter.opening || is_ahead()) {
      return;
    }
    witnesses += voter.history.has_only_epochs() ? 0 : 1;
  }
  if (2 * witnesses > voters.size() &&
      (forced_in == Epoch{} || opening_of(forced_in, log.history().before(log.saved())))) {
    keeper_.follower().go_on_unconfirmed();
    role_state_.update([&]() REQUIRES_ROLE_LOCK { keeper_.set_readable_at(log.saved()); });
  }
} catch (const runtime::NetworkError& error) {
  spdlog::debug("cannot take log from a voter: {}", error.what());
} catch (const SqlError& error) {
  if (error.state != sqlstate::kDataCorrupted) {
    throw;
  }
  spdlog::error("cannot take log from a voter: {}", error.message);
}

KnownPast Following::tell_past() const {
  KnownPast known_past = keeper_.tell_past();
  known_past.fetching = errand_.has_value();
  const bool is_copying = errand_ || upstream_ != nullptr;
  known_past.opening = keeper_.is_closed() && !is_copying;
  return known_past;
}

void Following::take_donation(const Errand& errand, const KnownPast& own) {
  bool has_begun = false;
  const auto begin = [&](Lsn parted_at) {
    has_begun = true;
    folder_.set_rescued(true);
    folder_.note_parting(parted_at);
    role_state_.update([&]() REQUIRES_ROLE_LOCK { role_state_.distrust(); });
  };
  for (const Deadline end = after(kWaitForDonor);;) {
    try {
      return call(role_state_.duty, peers_.find(errand.donor), Purpose::kRescue,
                  [&](Channel& channel) {
                    receive_donation(keeper_, own, errand.donor, errand.may_copy, channel, begin);
                  });
    } catch (const runtime::NetworkError&) {
      if (has_begun || Clock::now() > end ||
          role_state_.wait_for_change(role_state_.duty, kLongestRetry)) {
        throw;
      }
    }
  }
}

void Following::run_errand() {
  RoleLock lock(role_state_);
  const std::optional<Errand> errand = errand_;
  const KnownPast own = errand ? tell_past() : KnownPast{};
  lock.unlock();
  if (!errand) {
    return;
  }
  spdlog::warn("taking the saved log that {} has", errand->donor);
  try {
    take_donation(*errand, own);
  } catch (const std::exception& error) {
    spdlog::error("cannot take log from {}: {}", errand->donor, error.what());
  }
  keeper_.open();
  role_state_.update([&]() REQUIRES_ROLE_LOCK { errand_.reset(); });
}

// Records what the verdict shows, and throws if the node must stay as it is.
Verdict Following::judge(const DataFacts& facts) {
  const Verdict verdict = judge_data(keeper_, facts);
  if (verdict.fate == Fate::kStrand) {
    folder_.note_parting(verdict.from);
  }
  if (verdict.has_parted) {
    keeper_.set_stranded(true);
  }
  // What only a copy has to wait for is not known until the primary asks for one.
  if (facts.copy || verdict.has_parted) {
    note_fate(verdict.fate);
  }
  if (verdict.allows_copy()) {
    return verdict;
  }
  if (facts.copy) {  // Each try has the peer start a copy.
    role_state_.wait_for_change(role_state_.duty, 1s);
    role_state_.update([&]() REQUIRES_ROLE_LOCK { connected_ = false; });
  }
  throw runtime::NetworkError(
      verdict.fate == Fate::kKeepShards
          ? "this node cannot go on from its own log, and keeps its pages until other page "
            "servers that have them are up"
      : verdict.has_parted ? "it lacks saved commits"
                           : "this node must first set its data aside");
}

void Following::note_fate(Fate fate) {
  const RoleLock lock(role_state_);
  if (std::exchange(fate_, fate) == fate) {
    return;
  }
  if (keeps_lost_commits()) {
    spdlog::error("this node has saved commits that {} lacks, and keeps them",
                  role_state_.duty.follow);
  }
  if (fate == Fate::kAwaitRoom) {
    spdlog::error("this node has no room to set its data aside; move its folder away");
  }
}

bool Following::keeps_lost_commits() const {
  return fate_ == Fate::kStrand ||
         (fate_ == Fate::kAwaitRoom && folder_.stranded() && !folder_.disowned());
}

DataFacts Following::meet_primary(const Duty& duty, const nlohmann::json& history) const {
  if (history.is_null()) {
    throw runtime::NetworkError("it does not lead yet");
  }
  if (history.is_string()) {
    throw runtime::NetworkError(history.get<std::string>());
  }
  if (folder_.misfit()) {
    throw runtime::NetworkError("its pages may be the ones that lack log");
  }
  const RoleLock lock(role_state_);
  DataFacts facts{.own = tell_past(), .other = history, .is_standby = is_abroad(duty.follow)};
  // A folder that does not open may no longer have the log that differed.
  facts.comparison.differs =
      differs_in_ == duty.log_epoch() || (facts.own.is_shut() && folder_.stranded());
  return facts;
}

// Adds what the primary's checksums show to the facts.
Answer Following::ask_primary(const Duty& duty, Channel& channel, DataFacts& facts) try {
  const auto compare = [&](const Answer& answer) {
    std::vector<log::Mark> marks = answer.before_shared;
    marks.insert(marks.begin(), answer.shared);
    facts.comparison = compare_with_own_log(keeper_, marks);
    if (facts.comparison.differs) {
      throw replication::OtherHistory();
    }
  };
  // The epochs show that the two have parted, but only checksums show that it was no earlier.
  if (!facts.comparison.differs && judge_data(keeper_, facts).fate == Fate::kStrand &&
      channel.protocol() >= replication::kProtocolWithEarlierMarks) {
    compare(
        replication::ask(channel, {.history = facts.own.on_disk().history, .only_compares = true}));
  }
  const bool must_copy = judge(facts).fate == Fate::kSetAside;
  Answer place;
  if (!keeper_.store() && !facts.own.is_shut()) {
    return replication::request_rest_of_copy(channel, keeper_.storage_options());
  }
  if (std::exchange(asks_for_copy_, false) || must_copy || !keeper_.store()) {
    place = replication::request_copy_in_place_of(channel, facts.own.on_disk().history);
  } else {
    place = keeper_.follower().request(channel, false, folder_.damaged(), folder_.stranded());
    keeper_.set_stranded(false);
  }
  if (!must_copy) {
    compare(place);
  }
  return place;
} catch (const replication::OtherHistory&) {
  differs_in_ = duty.log_epoch();
  throw;
}

// A node that keeps no pages copies only a checkpoint and the little log after it. A voter keeps
// its log for its vote, and a replica that is answering keeps its sessions.
bool Following::copying_is_quicker(const Answer& place) {
  const RoleLock lock(role_state_);
  return keeper_.storage_options().keeping == pages::Keeping::kNothing && keeper_.store() &&
         !place.copy && !keeper_.readable() && !contains(role_state_.voters, peers_.self().name) &&
         place.appended > keeper_.store()->log().appended() + kMostLogInsteadOfCopy;
}

Duration Following::follow_once(const Duty& duty) {
  // A voter may be there by now to mend its log, or a copy may have failed before it began.
  if (fate_ == Fate::kKeepShards || keeper_.is_closed()) {
    keeper_.open();
  }
  const auto request = [this](Channel& channel, const Answer& place) {
    return keeper_.store() && !place.copy
               ? keeper_.follower().request(channel, place.guest, folder_.damaged())
               : replication::request_copy(channel, place.guest);
  };
  const auto greeting = [](Channel& channel) {
    return nlohmann::json::parse(channel.receive(after(kSilenceLimit)));
  };
  Answer place;
  DataFacts facts;
  call(duty, peers_.find(duty.follow), Purpose::kFollow, [&](Channel& channel) {
    facts = meet_primary(duty, greeting(channel));
    place = ask_primary(duty, channel, facts);
    role_state_.update([&]() REQUIRES_ROLE_LOCK {
      connected_ = true;
      errand_.reset();
    });
    if (copying_is_quicker(place)) {
      asks_for_copy_ = true;
      place = {};
      return;
    }
    if (place.wait == Duration::zero() && place.relay.name.empty()) {
      take_log(channel, duty.follow, place, place, facts);
    }
  });
  if (const replication::Peer& relay = place.relay; !relay.name.empty()) {
    const std::string name = peers_.name_here(relay.name, duty.follow);
    call(duty, {.name = name, .host = relay.address.host, .peer_port = relay.address.port},
         Purpose::kFollow, [&](Channel& channel) {
           greeting(channel);
           take_log(channel, name, request(channel, place), place, facts);
         });
  }
  return roughly(place.wait);
}

void Following::call(const Duty& duty, const Member& peer, Purpose purpose,
                     const std::function<void(Channel&)>& converse) {
  Channel channel = Peers::connect(peer, /*is_patient=*/peers_.self().never_votes);
  const absl::Cleanup forgets_channel = [this] {
    role_state_.update([&]() REQUIRES_ROLE_LOCK {
      upstream_ = nullptr;
      upstream_name_.clear();
      copy_progress_.clear();
    });
  };
  bool votes = false;
  role_state_.update([&]() REQUIRES_ROLE_LOCK {
    // The primary refuses a false voter so that it gains no trust. One that has it needs its log.
    votes = contains(role_state_.voters, peers_.self().name) && !role_state_.trusted;
    upstream_ = &channel;
    if (role_state_.supersedes(duty)) {
      channel.shutdown();
    }
  });
  peers_.introduce(channel, purpose, peer.name, duty.log_epoch(), votes);
  converse(channel);
}

// A copy overwrites the folder, and the other region may be lost before it ends. So a standby's
// voter with the furthest log takes none from there, and waits until another of its nodes is whole.
void Following::require_spare_at_home(const std::string& source) {
  RoleLock lock(role_state_);
  const KnownPast own = tell_past();
  const Names voters = role_state_.voters;
  const Epoch primarys = role_state_.duty.log_epoch();
  lock.unlock();
  const std::string& name = peers_.self().name;
  // A log that was given up may have a higher epoch than the primary's.
  const auto rank = [&](const KnownPast& past, const std::string& of) {
    return std::tuple(past.saved_tip().epoch <= primarys, past.saved_tip(), of);
  };
  const auto outranks = [&](const KnownPast& voter) {
    return !voter.history.has_only_epochs() &&
           (!contains(voters, name) || rank(voter, voter.name) > rank(own, name));
  };
  const bool is_needed =
      is_abroad(source) && !own.history.has_only_epochs() && !peers_.self().borrows &&
      std::ranges::none_of(
          canvass(peers_.find_others(voters), folder_.cluster_id(), peers_.secret()), outranks);
  role_state_.update([&]() REQUIRES_ROLE_LOCK {
    awaits_spare_ = is_needed;
    connected_ &= !is_needed;
  });
  if (is_needed) {  // Each try has the peer start a copy.
    role_state_.wait_for_change(role_state_.duty, 1s);
    throw runtime::NetworkError(kAwaitsSpare);
  }
}

// `answer` is from the node at the other end of `channel`, and `place` from the primary. So what it
// takes to catch up is the primary's word, however stale a relay may be.
void Following::take_log(Channel& channel, const std::string& from, Answer answer, Answer place,
                         DataFacts facts) {
  role_state_.update([&]() REQUIRES_ROLE_LOCK { upstream_name_ = from; });
  while (answer.copy) {
    require_spare_at_home(from);
    role_state_.update([&]() REQUIRES_ROLE_LOCK { role_state_.distrust(); });
    facts.copy = facts_for_copy(keeper_);
    facts.copy->has_only_shards =
        pages::inspect_folder(keeper_.storage_options()) == pages::FolderState::kWhole &&
        !pages_.may_discard(keeper_.store());
    const Verdict verdict = judge(facts);
    spdlog::info("replacing this node's data with a copy from {}", from);
    make_way_for_copy(keeper_, verdict);
    facts = {};  // From now on it has only what that node has sent.
    const auto show = [this](std::string text) {
      const RoleLock lock(role_state_);
      copy_progress_ = std::move(text);
    };
    replication::receive_copy(
        channel, keeper_.storage_options(), [&](const pages::CopyProgress& progress) {
          show(progress.total_bytes > 0 ? replication::describe(progress) : "");
        });
    show({});
    keeper_.note_new_data(from);
    differs_in_.reset();
    keeper_.open();
    answer = keeper_.store() ? keeper_.follower().request(channel, place.guest, folder_.damaged())
                             : replication::request_copy(channel, place.guest);
    place.appended = std::max(place.appended, answer.appended);
  }
  note_fate(Fate::kGiveWay);
  role_state_.update([&]() REQUIRES_ROLE_LOCK { awaits_spare_ = false; });
  replication::Relay& relay = keeper_.relay();
  spdlog::info("following {} in epoch {}", from, raw(role_state_.duty.log_epoch()));
  std::optional<RelayWatch> watch;
  if (peers_.self().page_server && !place.relay.name.empty()) {
    watch.emplace(
        keeper_.store()->log(), [this] { return pages_.log_for_questions(); },
        [&] {
          spdlog::info("leaving {}, since pages are wanted and it sends no log", from);
          channel.shutdown();
        });
  }
  keeper_.follower().follow(channel, place, relay, kSilenceLimit, [&] {
    keeper_.forget_rescue();
    role_state_.update([&]() REQUIRES_ROLE_LOCK {
      role_state_.trusted = true;
      keeper_.set_readable_at(place.appended);
    });
  });
}

void Following::hang_up() {
  if (upstream_ != nullptr) {
    upstream_->shutdown();
  }
}

}  // namespace baton::cluster
