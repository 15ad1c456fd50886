#include "cluster/node.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <random>

#include "base/error.h"
#include "cluster/etcd/pace.h"
#include "cluster/json.h"
#include "cluster/peers/confirmer.h"
#include "cluster/peers/machine.h"
#include "runtime/thread.h"
#include "txn/read_lease.h"

namespace baton::cluster {
namespace {

using nlohmann::json;
using txn::ReadLease;  // The protocol runs on its clock.
using namespace std::chrono_literals;

Incarnation new_incarnation() {
  std::random_device random;
  return Incarnation{std::uniform_int_distribution<std::uint64_t>(1)(random)};
}

bool is_in_force(Deadline lease) { return lease == kNever || ReadLease::now() < lease; }

const char* role_of(const Member& node, const Record& record, bool leads) {
  if (node.page_server) {
    return "pages";
  }
  if (record.region.part == Part::kStandby) {
    return "replica";
  }
  if (leads) {
    return "primary";
  }
  return contains(record.voters, node.name) ? "sync" : "replica";
}

std::vector<NodeStatus> nodes_in(const std::map<std::string, Member>& members,
                                 const Record& record) {
  std::vector<NodeStatus> nodes;
  nodes.reserve(members.size());
  for (const auto& [name, member] : members) {
    nodes.push_back({.name = name,
                     .role = role_of(member, record, name == record.primary),
                     .host = member.host,
                     .port = member.port});
  }
  return nodes;
}

}  // namespace

Node::Node(const NodeOptions& options, Door& door, std::function<void(const std::string&)> failed)
    : Node(options, door, std::move(failed),
           runtime::Listener(options.peer_address, runtime::Congestion::kLossBased)) {}

Node::Node(const NodeOptions& options, Door& door, std::function<void(const std::string&)> failed,
           runtime::Listener listener)
    : failed_(std::move(failed)),
      has_page_servers_(options.cluster.page_copies != 0),
      door_(door),
      folder_(options.store.storage.dir, options.cluster.name),
      memory_(options.store.storage.dir, !folder_.cluster_id().empty()),
      peers_({.name = options.name,
              .incarnation = new_incarnation(),
              .host = options.peer_address.host,
              .port = options.sql_port,
              .peer_port = listener.port(),
              .page_server = options.page_server,
              .folder = memory_.at_start().folder,
              .machine = machine_behind(options.peer_address.host),
              .zone = options.zone,
              .never_votes = options.never_votes || options.borrows,
              .newest_version = kThisRelease.newest,
              .borrows = options.borrows},
             options.cluster.secret, {options.cluster.name, options.cluster.etcd}),
      receipts_(options.store.storage.dir, options.cluster.secret, peers_.self().incarnation),
      protocol_(options.name, peers_.self().incarnation, ReadLease::now(),
                memory_.at_start().record),
      password_(options.password_verifier, options.cluster.secret, memory_),
      membership_(options.cluster, folder_, memory_, peers_, password_, receipts_),
      traffic_(options.store.storage.dir, options.store.storage.log_home),
      cpu_(options.cores),
      standby_voters_(options.cluster, peers_),
      etcd_watch_(options.cluster),
      pages_(options.cluster, folder_, memory_, peers_),
      role_runner_(options.store, folder_, memory_, receipts_, door, peers_, pages_,
                   {.facts_changed = [this] { tell([] {}); }, .failed = failed_}),
      partner_watch_(options.cluster, std::bind_front(&Node::on_sighting, this)) {
  door.show_replicas([this] { return role_runner_.replicas(); });
  folder_.publish_peer_port(listener.port());
  acceptor_.emplace(
      std::move(listener), options.cluster.secret,
      [this](replication::Channel& channel) { answer(channel); },
      replication::Acceptor::Serves::kOnFiber);
  registrar_ = std::jthread([this](const std::stop_token& stop) { serve_registry(stop); });
  driver_ = std::jthread([this](const std::stop_token& stop) { drive(stop); });
}

// Peers take a closed port to mean that this node answers no client, so the port closes last.
Node::~Node() {
  tell([this]() REQUIRES_LOCK(mutex_) { stopping_ = true; });
  role_runner_.take_last_checkpoint();
  registrar_.request_stop();
  driver_ = {};
  canvasser_ = {};
  role_runner_.stop();
  acceptor_.reset();
  registrar_ = {};
  const ThreadLock lock(mutex_);
  if (!receipts_.own() || !is_voter()) {
    receipts_.discard();
  }
}

NodeStatus Node::status() {
  const Member& self = peers_.self();
  NodeStatus status{.name = self.name, .host = self.host, .port = self.port, .pid = ::getpid()};
  status.zone = self.zone;
  status.borrows = self.borrows;
  status.release = kThisRelease.name;
  status.newest_version = self.newest_version;
  std::string complaint;
  std::string obstacle;
  {
    const ThreadLock lock(mutex_);
    const Stance stance = protocol_.stance();
    status.cluster_version = protocol_.known().version;
    status.epoch = protocol_.record().epoch;
    status.role =
        role_of(self, protocol_.record(), stance == Stance::kLeading || stance == Stance::kAiling);
    status.unprotected = registry_problem_.empty() ? protocol_.weakness() : registry_problem_;
    status.unprotected = status.unprotected.empty() ? etcd_watch_.problem() : status.unprotected;
    status.record_went_back = protocol_.record_went_back();
    complaint = protocol_.complaint();
    const Region& region = protocol_.record().region;
    status.partner = region.partner.name;
    status.is_standby = region.part == Part::kStandby;
    status.hears_partner = protocol_.hears_partner();
    obstacle = region.partner.name.empty() ? "" : protocol_.obstacle();
  }
  role_runner_.describe(status);
  status.mention(!complaint.empty(), complaint);
  // Every node of two regions may be answering queries while neither has a primary.
  status.mention(status.detail.find(obstacle) == std::string::npos, obstacle);
  door_.describe(status);
  return status;
}

void Node::tell(const std::function<void()>& event) {
  const ThreadLock lock(mutex_);
  event();
  step_due_ = true;
  changed_.notify_all();
}

void Node::drive(const std::stop_token& stop) {
  runtime::describe_thread("protocol");
  ThreadLock lock(mutex_);
  while (!stop.stop_requested()) {
    step_due_ = false;
    Facts facts = role_runner_.facts();
    facts.stopping = stopping_;
    for (Link& link : links_) {
      link.add_round_trip(facts);
    }
    if (is_voter()) {
      traffic_.add_facts(facts);
      cpu_.add_facts(facts);
      facts.device_probes = (probe_ ? *probe_ : probe_.emplace(folder_.dir())).count();
    }
    kept_abroad_.add_facts(facts, is_voter());
    Orders orders = protocol_.step(facts, ReadLease::now());
    const bool joined = protocol_.record().revision != 0;
    assents_until_ = orders.assents_until;
    epoch_ = protocol_.record().epoch;
    peers_.learn(protocol_.holders());
    watch_partner(facts);
    role_runner_.obey(orders, protocol_.record(),
                      joined ? protocol_.obstacle() : registry_problem_);
    if (joined) {
      log_changes(protocol_.record(), protocol_.stance(), protocol_.obstacle());
    }
    if (orders.request) {
      request_ = std::move(orders.request);
      requested_.notify_all();
    }
    etcd_watch_.set_active(facts.open);
    if (orders.canvass) {
      canvasser_ = std::jthread(&Node::canvass_others, this, protocol_.record().voters);
    }
    const Haste as_replica = facts.connected ? Haste::kFollowing : Haste::kCutOff;
    if (const Haste haste = is_voter() ? Haste::kVoter : as_replica; haste != haste_) {
      haste_ = haste;
      requested_.notify_all();
    }
    if (orders.beacon) {
      lock.unlock();
      send(*orders.beacon);
      standby_voters_.step(*orders.beacon);
      lock.lock();
    }
    changed_.wait_for(lock, stop,
                      is_voter() ? cpu_.plan_pause(orders.longest_pause) : orders.longest_pause,
                      [this]() REQUIRES_LOCK(mutex_) { return step_due_; });
  }
}

// A voter's reads are its lease, and how it hears of a promotion. A standby's find the primary.
void Node::watch_partner(const Facts& facts) {
  constexpr Duration kQuickPause = 100ms;
  constexpr Duration kVotersPause = 250ms;
  const Region& region = protocol_.record().region;
  const bool is_standby = region.part == Part::kStandby;
  const bool is_lost = is_standby && !facts.connected;
  const Duration turn =
      Duration(1s) * static_cast<Duration::rep>(peers_.member_count()) /
      static_cast<Duration::rep>(is_lost ? kUrgentReadsPerSecond : kIdleReadsPerSecond);
  peers_.set_partner(region.partner);
  partner_watch_.watch(protocol_.record(), folder_.cluster_id(),
                       is_voter() ? (is_lost ? kQuickPause : kVotersPause)
                                  : std::max<Duration>(turn, is_lost ? kQuickPause : 1s),
                       is_voter());
}

void Node::on_sighting(Sighting sighting, const RegistryContents& contents) {
  ThreadLock lock(mutex_);
  const bool is_partner =
      !sighting.is_outdated && names(protocol_.record().region, sighting.cluster);
  lock.unlock();
  if (is_partner) {
    peers_.learn_abroad(sighting.cluster.name, contents);
  }
  tell([&]() REQUIRES_LOCK(mutex_) {
    if (is_partner && sighting.record.region.part != Part::kStandby &&
        protocol_.record().region.part == Part::kStandby) {
      partners_password_ = contents.password;
    }
    protocol_.on_sighting(std::move(sighting));
  });
}

std::string Node::why_turned_away(const Call& call) {
  if (!is_abroad(call.from.name)) {
    return "";
  }
  const ThreadLock lock(mutex_);
  return has_page_servers_ ? "a cluster with page servers cannot have a standby"
                           : protocol_.admit(call.cluster);
}

void Node::hand_over(const Call& call, replication::Channel& channel) {
  if (!call.names.empty()) {
    return obey_operator(channel, "hand over to the standby", [&]() REQUIRES_LOCK(mutex_) {
      protocol_.begin_handover(call.names, call.generation);
    });
  }
  answer_call(channel, [&] {
    bool is_called_off = false;
    tell([&]() REQUIRES_LOCK(mutex_) { is_called_off = protocol_.call_off_handover(); });
    return json(is_called_off);
  });
}

void Node::forget_standby(replication::Channel& channel) {
  const bool feeds_it = std::ranges::any_of(role_runner_.replicas(),
                                            [](const auto& each) { return each.peer.is_abroad; });
  obey_operator(channel, "forget the standby", [&]() REQUIRES_LOCK(mutex_) {
    if (feeds_it) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} is running; stop it first, with its etcd",
                     protocol_.record().region.partner.name);
    }
    protocol_.forget_partner();
  });
}

void Node::canvass_others(const Names& voters) {
  runtime::describe_thread("canvasser");
  std::vector<Member> others = peers_.find_others(peers_.other_members());
  std::erase_if(others, [&](const Member& member) { return contains(voters, member.name); });
  const Findings findings =
      findings_of(canvass(others, folder_.cluster_id(), peers_.secret()), others.size());
  tell([&]() REQUIRES_LOCK(mutex_) { protocol_.on_findings(findings); });
}

KnownPast Node::tell_past() {
  KnownPast known_past = role_runner_.tell_past();
  known_past.name = peers_.self().name;
  known_past.cluster_id = folder_.cluster_id();
  const ThreadLock lock(mutex_);
  known_past.record = protocol_.known();
  return known_past;
}

void Node::send(const Beacon& beacon) {
  const std::string text = to_text(beacon);
  const auto gone = [this](Incarnation process) {
    tell([&]() REQUIRES_LOCK(mutex_) { protocol_.on_gone(process); });
  };
  Names others = beacon.record.voters;
  std::erase(others, beacon.from);
  for (std::size_t i = 0; i < others.size(); ++i) {
    (i < links_.size() ? links_[i] : links_.emplace_back(peers_, gone)).post(others[i], text);
  }
}

void Node::log_changes(const Record& record, Stance stance, const std::string& obstacle) {
  static constexpr std::array kStances = {"following", "without a primary", "a candidate",
                                          "the primary", "stepping aside"};
  std::string line =
      record.region.part == Part::kStandby
          ? fmt::format("this cluster is the standby of {}{}{}", record.region.partner.name,
                        obstacle.empty() ? "" : ": ", obstacle)
          : fmt::format("epoch {} is {}'s, with voters {}; this node is {}{}{}", raw(record.epoch),
                        record.primary, fmt::join(record.voters, ", "), kStances.at(raw(stance)),
                        obstacle.empty() ? "" : ": ", obstacle);
  if (line != last_logged_) {
    spdlog::info("{}", line);
    last_logged_ = std::move(line);
  }
}

void Node::serve_registry(const std::stop_token& stop) {
  runtime::describe_thread("etcd client");
  constexpr std::size_t kMostProblemsLogged = 16;
  Names logged;  // Since etcd last worked.
  ThreadLock lock(mutex_);
  while (requested_.wait(lock, stop,
                         [this]() REQUIRES_LOCK(mutex_) { return request_.has_value(); })) {
    const RegistryRequest request = *std::exchange(request_, std::nullopt);
    wait_for_turn(lock, stop);
    const bool hurry = is_voter();
    lock.unlock();
    std::optional<RegistryState> state;
    std::string problem;
    try {
      state = consult_registry(request, hurry);
    } catch (const RegistryError& error) {
      problem = error.what();
    } catch (const SqlError& error) {
      failed_(error.message);
      return;
    }
    tell([&]() REQUIRES_LOCK(mutex_) {
      protocol_.set_cluster(peers_.cluster());
      protocol_.on_registry(state, ReadLease::now());
      if (state && protocol_.record_went_back()) {
        problem = kRecordWentBack;
      }
      registry_problem_ = problem;
    });
    if (problem.empty() && !std::exchange(logged, {}).empty()) {
      spdlog::info("etcd works");
    } else if (!problem.empty() && !contains(logged, problem) &&
               logged.size() < kMostProblemsLogged) {
      spdlog::warn("there is no failover: {}", logged.emplace_back(problem));
    }
    lock.lock();
  }
}

void Node::wait_for_turn(ThreadLock& lock, const std::stop_token& stop) {
  const auto turn = [this](std::size_t reads_per_second) {
    return last_consulted_ + pause_for_rate(peers_.member_count(), reads_per_second);
  };
  requested_.wait_until(lock, stop, turn(kIdleReadsPerSecond),
                        [this]() REQUIRES_LOCK(mutex_) { return haste_ != Haste::kFollowing; });
  requested_.wait_until(lock, stop, turn(kUrgentReadsPerSecond),
                        [this]() REQUIRES_LOCK(mutex_) { return haste_ == Haste::kVoter; });
  last_consulted_ = Clock::now();
}

RegistryState Node::consult_registry(const RegistryRequest& request, bool hurry) try {
  ThreadLock lock(mutex_);
  const std::string partners_password = std::exchange(partners_password_, {});
  lock.unlock();
  if (!partners_password.empty()) {
    password_.reconcile(partners_password);
  }
  RegistryState state = membership_.consult(request, hurry);
  if (state.went_back) {
    ask_voters_for_password(request);
  } else {
    use_password();
    const std::string primary =
        state.record.region.part == Part::kStandby ? "" : state.record.primary;
    pages_.set_roles(primary, state.record.voters);
    share_calls_.set_roles(primary, state.record.voters);
    door_.list_nodes(nodes_in(peers_.members(), state.record));
  }
  return state;
} catch (const RegistryError&) {
  ask_voters_for_password(request);
  throw;
}

void Node::use_password() {
  door_.set_password(password_.verifier());
  std::string sealed = password_.sealed();
  const ThreadLock lock(mutex_);
  sealed_password_ = std::move(sealed);
}

// Each call takes the last one's answers, since a silent voter must not hold up an election.
void Node::ask_voters_for_password(const RegistryRequest& request) {
  if (voters_passwords_.valid()) {
    if (voters_passwords_.wait_for(0s) != std::future_status::ready) {
      return;
    }
    for (const std::string& sealed : voters_passwords_.get()) {
      password_.reconcile(sealed);
    }
    use_password();
  }
  if (request.revision == 0 || Clock::now() < next_password_call_) {
    return;
  }
  next_password_call_ = after(1s);
  const auto ask_one = [secret = peers_.secret(),
                        generation = request.known.generation](const Member& voter) -> std::string {
    try {
      return ask({voter.host, voter.peer_port}, secret,
                 {.purpose = Purpose::kPassword, .to = voter.name, .generation = generation},
                 after(kSilenceLimit));
    } catch (const runtime::NetworkError&) {
      return {};
    }
  };
  voters_passwords_ =
      std::async(std::launch::async, [ask_one, voters = peers_.find_others(request.known.voters)] {
        return ask_each(voters, ask_one);
      });
}

// On a fiber, so whatever may wait for the store or the disk goes to a thread.
void Node::answer(replication::Channel& channel) {
  const Call call = receive_call(channel);
  if (!call.to.empty() && call.to != peers_.self().name && call.to != peers_.own_name_abroad()) {
    if (!misdialled_.exchange(true)) {
      spdlog::warn("a call for {} has reached this node; check how its name resolves", call.to);
    }
    return;
  }
  // Before it is admitted, or a second standby's nodes would take the names of the first one's.
  if (const std::string why = why_turned_away(call); !why.empty()) {
    return call.purpose == Purpose::kFollow ? channel.send(to_text(why), after(kSilenceLimit))
                                            : void();
  }
  const bool from_operator = call.purpose >= Purpose::kStatus &&
                             call.purpose != Purpose::kSnapshot &&
                             call.purpose != Purpose::kFreshReads;
  from_operator ? converse(call, channel)
                : peers_.admit(call, channel, [&] { converse(call, channel); });
}

void Node::converse(const Call& call, replication::Channel& channel) {
  switch (call.purpose) {
    case Purpose::kBeacons:
      return hear_beacons(channel);
    case Purpose::kConfirm:
      return confirm_primary(channel, peers_, [&] {
        return epoch_.load() == call.epoch && is_in_force(assents_until_);
      });
    case Purpose::kFollow:
      return feed(call, channel);
    case Purpose::kPages:
      return replication::converse_on_thread(channel, [&] {
        call.from.borrows ? role_runner_.lend_if_readable(channel) : pages_.serve(channel);
      });
    case Purpose::kSlot:
      return request_threads_.converse(channel, [&] { role_runner_.answer_about_slot(channel); });
    case Purpose::kSnapshot:
      return snapshot_threads_.converse(channel,
                                        [&] { role_runner_.answer_about_snapshot(channel); });
    case Purpose::kFreshReads:
      return replication::converse_on_thread(channel,
                                             [&] { role_runner_.answer_fresh_reads(channel); });
    case Purpose::kLog:
      return request_threads_.converse(channel, [&] { role_runner_.answer_about_log(channel); });
    case Purpose::kRescue:
      return request_threads_.converse(channel, [&] { role_runner_.donate(channel); });
    case Purpose::kShares:
      return ShareCalls::serve(channel, door_);
    case Purpose::kReaders:
      return answer_call(channel, [&] { return json(share_calls_.readers_near(call.from)); });
    case Purpose::kLenders:
      return answer_call(channel, [&] { return json(pages_.lenders_for(call.from).usual); });
    case Purpose::kKnownPast:
      return answer_call(channel, [&] { return json(tell_past()); });
    case Purpose::kFetch:
      return answer_call(channel, [&] {
        role_runner_.fetch_from(call.names.at(0), call.may_copy);
        return json();
      });
    case Purpose::kBackup:
      return replication::converse_on_thread(channel, [&] { role_runner_.send_backup(channel); });
    case Purpose::kStatus:
      return status_threads_.converse(
          channel, [&] { answer_call(channel, [&] { return json(status()); }); });
    case Purpose::kInventory:
      return status_threads_.converse(channel, [&] {
        answer_call(channel, [&] { return json(role_runner_.take_inventory()); });
      });
    case Purpose::kSwitchover:
      return answer_call(channel, [&] {
        std::string target;
        tell([&]() REQUIRES_LOCK(mutex_) {
          target = protocol_.begin_switchover(call.names.at(0), call.version);
        });
        return json(target);
      });
    case Purpose::kPassword:
      return answer_call(channel, [&] {
        const ThreadLock lock(mutex_);
        return json(call.generation == protocol_.record().generation ? sealed_password_ : "");
      });
    case Purpose::kHotPages:
      return request_threads_.converse(
          channel, [&] { role_runner_.understudy().answer_about_hot_pages(channel); });
    case Purpose::kWarmUp:
      return role_runner_.understudy().warm_up(channel);
    case Purpose::kVouch:
      return take_operators_word(call, channel);
    case Purpose::kHandOver:
      return hand_over(call, channel);
    case Purpose::kReopen:
      return obey_operator(channel, "go on without the standby",
                           [&]() REQUIRES_LOCK(mutex_) { protocol_.reopen(ReadLease::now()); });
    case Purpose::kForgetStandby:
      return forget_standby(channel);
  }
}

void Node::obey_operator(replication::Channel& channel, std::string_view what,
                         const std::function<void()>& event) {
  spdlog::warn("an operator asks this node to {}", what);
  answer_call(channel, [&] {
    tell(event);
    return json();
  });
}

void Node::take_operators_word(const Call& call, replication::Channel& channel) {
  call.names.empty()
      ? spdlog::warn("the operator's word is taken back")
      : spdlog::warn("an operator vouches for the disks of {}", fmt::join(call.names, ", "));
  std::uint64_t word = 0;
  tell([&]() REQUIRES_LOCK(mutex_) {
    protocol_.vouch(call.names, call.given_up);
    role_runner_.set_vouched(!call.names.empty());
    word = ++words_heard_;
  });
  const absl::Cleanup ends_with_caller = [&] {
    tell([&]() REQUIRES_LOCK(mutex_) {
      if (call.stays && word == words_heard_) {
        protocol_.vouch({});
        role_runner_.set_vouched(false);
      }
    });
  };
  answer_call(channel, [] { return json(); });
  if (call.stays) {
    channel.receive(after(kVouchLifetime));  // It throws when the caller has gone.
  }
}

// Commits wait for a voter, so it waits for no other follower. A node that wrongly takes itself for
// one gets nothing, or it would become trusted and could help to elect a second primary.
void Node::feed(const Call& call, replication::Channel& channel) {
  ThreadLock lock(mutex_);
  const bool votes = contains(protocol_.record().voters, call.from.name);
  lock.unlock();
  if (call.votes && !votes) {
    return;
  }
  // Again, now that a change of partner would end the call.
  if (const std::string why = why_turned_away(call); !why.empty()) {
    return channel.send(to_text(why), after(kSilenceLimit));
  }
  const auto work = [&] { role_runner_.feed(call.from, call.epoch, channel); };
  votes ? replication::converse_on_thread(channel, work)
        : follower_threads_.converse(channel, work);
}

void Node::hear_beacons(replication::Channel& channel) {
  while (true) {
    const Beacon beacon = json::parse(channel.receive(after(replication::kPatience)));
    tell([&]() REQUIRES_LOCK(mutex_) { protocol_.on_beacon(beacon, ReadLease::now()); });
    channel.send({}, after(kSilenceLimit));
  }
}

}  // namespace baton::cluster
