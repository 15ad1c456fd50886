#include "cluster/roles/page_service.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "cluster/json.h"
#include "paging/shard_copy.h"

namespace baton::paging {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Server, name, process, host, peer_port, wanted,
                                                held, spare, durable, zone)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Placement, version, servers)

}  // namespace baton::paging

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;
using pages::Keeping;
using pages::ShardSet;

constexpr const char* kPlacementKey = "placement";
constexpr Duration kBusyStep = 100ms;
constexpr Duration kSteadyStep = 300ms;
constexpr Duration kIdleStep = 1s;
constexpr Duration kLinesLinger = 10s;
// Each group of shards costs a checkpoint, and is lost if a copy is cut short.
constexpr unsigned kShardsAtOnce = 8;
// Well within the newest log that every node keeps.
constexpr std::uint64_t kMostLogLeftWithServers = 64 << 20;

Keeping keeping_of(const Settings& settings, const Member& self) {
  if (settings.page_copies == 0 && !self.borrows) {
    return Keeping::kEverything;
  }
  return self.page_server ? Keeping::kShards : Keeping::kNothing;
}

paging::Placement parse_placement(const std::string& text) {
  return text.empty() ? paging::Placement{} : nlohmann::json::parse(text).get<paging::Placement>();
}

Member as_member(const paging::Server& server) {
  return {.name = server.name, .host = server.host, .peer_port = server.peer_port};
}

ShardSet first_few(ShardSet shards) {
  ShardSet few{};
  while (few != shards && count(few) < kShardsAtOnce) {
    few = few | pages::only(first_shard(shards - few));
  }
  return few;
}

Names absent_among(const paging::Sightings& lenders) {
  Names absent;
  for (const auto& [name, seen] : lenders) {
    if (!seen.connected && seen.silent > paging::kSilenceLimit) {
      absent.push_back(name);
    }
  }
  return absent;
}

// Latching a lost page borrows it, and it is then written like any changed page. It starts after
// the `last` one that it tried, so one that nobody has keeps no other waiting.
void repair_lost_pages(pages::Storage& storage, PageId& last, const std::stop_token& stop) {
  std::vector<PageId> lost = storage.holdings().lost_pages();
  std::ranges::sort(lost);
  std::ranges::rotate(lost, std::ranges::upper_bound(lost, last));
  for (const PageId page : lost) {
    if (!stop.stop_requested()) {
      last = page;
      const pages::WriteGuard repaired = storage.pool().write(page);
    }
  }
}

}  // namespace

PageService::PageService(const Settings& settings, const Folder& folder, Memory& memory,
                         Peers& peers)
    : settings_(settings),
      folder_(folder),
      memory_(memory),
      peers_(peers),
      keeping_(keeping_of(settings, peers.self())),
      newest_(parse_placement(memory.at_start().placement)),
      fetcher_([this] {
        const ThreadLock lock(mutex_);
        lines_wanted_ = true;
        changed_.notify_all();
      }),
      watcher_([this](const std::stop_token& stop) { watch(stop); }) {}

PageService::~PageService() { detach(); }

void PageService::configure(pages::StorageOptions& options) {
  options.keeping = keeping_;
  options.keeps_log = !peers_.self().borrows;
  options.peers = &fetcher_;
}

void PageService::attach(txn::Store& store) {
  const ThreadLock lock(mutex_);
  store_ = &store;
  belongs_ = true;
  lender_ = std::make_shared<paging::Lender>(store, [this](paging::Report& report) {
    report.caught_up = caught_up_;
    report.obeyed = obeyed_;
  });
  tender_ = std::jthread([this, &store](const std::stop_token& stop) { tend(store, stop); });
  changed_.notify_all();
}

void PageService::detach() {
  ThreadLock lock(mutex_);
  store_ = nullptr;
  const std::shared_ptr<paging::Lender> lender = std::move(lender_);
  lock.unlock();
  tender_ = {};
  if (lender) {
    lender->close();
  }
  fetcher_.set_pace_limit(Lsn{UINT64_MAX});
}

void PageService::set_roles(const std::string& primary, const Names& voters) {
  const ThreadLock lock(mutex_);
  primary_ = primary;
  voters_ = voters;
  has_new_roles_ = true;
}

bool PageService::may_discard(txn::Store* store, Holders least) {
  {
    const ThreadLock lock(mutex_);
    belongs_ = true;
    changed_.notify_all();
  }
  const Lsn durable = store != nullptr ? store->log().durable() : Lsn{};
  const ShardSet held = store != nullptr ? store->storage().holdings().held() : ShardSet::kAll;
  const Lsn passed = least == Holders::kLevel && store != nullptr ? Lsn{raw(durable) - 1} : durable;
  return keeping_ != Keeping::kShards || durable == log::kLogStart ||
         held - whole_beyond(fetcher_.sightings(), passed) == ShardSet::kNone;
}

std::optional<Member> PageService::find_log_donor(Lsn saved) const {
  if (keeping_ != Keeping::kNothing) {
    return std::nullopt;
  }
  ThreadLock lock(mutex_);
  const std::vector<Member> lenders = lenders_;
  lock.unlock();
  std::optional<Member> donor;
  Lsn best = has_loan_beyond(saved) ? saved : saved + kMostLogLeftWithServers;
  for (const auto& [name, seen] : fetcher_.sightings()) {
    if (const auto lender = std::ranges::find(lenders, name, &Member::name);
        lender != lenders.end() && seen.connected && seen.report && seen.report->replayed > best) {
      best = seen.report->replayed;
      donor = *lender;
    }
  }
  return donor;
}

Lsn PageService::log_for_questions() const {
  ThreadLock lock(mutex_);
  const std::shared_ptr<paging::Lender> lender = lender_;
  lock.unlock();
  return lender ? lender->awaited() : Lsn{};
}

Lenders PageService::lenders_for(const Member& borrower) const {
  ThreadLock lock(mutex_);
  const std::string primary = primary_;
  const Names voters = voters_;
  lock.unlock();
  return choose_lenders(borrower, peers_.members(), primary, voters);
}

void PageService::serve(replication::Channel& channel) {
  ThreadLock lock(mutex_);
  const std::shared_ptr<paging::Lender> lender = lender_;
  lock.unlock();
  if (lender) {
    channel.send(peers_.self().name, after(paging::kSilenceLimit));
    lender->serve(channel);
  }
}

void PageService::describe(txn::Store& store, NodeStatus& status) const {
  pages::Storage& storage = store.storage();
  status.counters["pages_borrowed"] = storage.borrower().pages_borrowed();
  status.counters["pages_repaired"] = storage.borrower().pages_repaired();
  status.counters["hedged_page_reads"] = fetcher_.hedges();
  status.damaged_pages = storage.holdings().lost_pages().size();
  if (keeping_ == Keeping::kShards) {
    for (const auto& slice : storage.local().tree_slices()) {
      slice->file().with_blocks([&](const pages::BlockAllocator& blocks) {
        status.counters["page_file_bytes"] += std::uint64_t{blocks.size()} * io::kBlockBytes;
        status.counters["page_file_bytes_live"] += blocks.live_bytes();
      });
    }
    return describe_shards(storage.holdings().held(), status);
  }
  if (keeping_ == Keeping::kEverything) {
    return describe_horizon(store, status);
  }
  // A borrowed page can wait for a primary, and `baton recover` needs a status when there is none.
  describe_horizon(store, status, txn::Store::Count::kRough);
  const paging::Sightings seen = fetcher_.sightings();
  if (settings_.page_copies == 0) {
    return status.mention(held_beyond(seen, Lsn{}) != ShardSet::kAll,
                          "no node that lends it pages is within reach");
  }
  if (const unsigned few = count(short_of_copies(seen, settings_.page_copies, status.saved));
      few != 0 && status.unprotected.empty()) {
    status.unprotected = fmt::format("{} shards are on fewer than {} working page servers", few,
                                     settings_.page_copies);
  }
  if (const unsigned exposed = count(in_one_zone(placement(), seen));
      exposed != 0 && status.unprotected.empty()) {
    status.unprotected = fmt::format("{} shards have all their copies in one zone", exposed);
  }
  const unsigned away = count(ShardSet::kAll - held_beyond(seen, Lsn{}));
  if (away != 0 && status.detail.empty()) {
    status.detail = fmt::format("{} shards have no page server within reach", away);
  }
}

void PageService::describe_shards(ShardSet held, NodeStatus& status) const {
  const paging::Placement now = placement();
  const paging::Server* self = now.find(peers_.self().name);
  const ShardSet wanted = self != nullptr ? self->wanted : ShardSet::kNone;
  for (unsigned shard = 0; shard < pages::kShards; ++shard) {
    if (has_shard(held, shard)) {
      status.shards.push_back(shard);
    }
  }
  status.shards_to_copy = count(wanted - held);
  if (status.detail.empty()) {
    status.detail =
        wanted - held == ShardSet::kNone
            ? fmt::format("{} shards", count(held))
            : fmt::format("{} shards, copying {} more", count(held), count(wanted - held));
  }
}

// Returns false when it is time to stop.
bool PageService::pause(const std::stop_token& stop, Duration longest) {
  ThreadLock lock(mutex_);
  changed_.wait_for(lock, stop, longest, [] { return false; });
  return !stop.stop_requested();
}

// Another node may have taken over the address, and its copies must not count as this one's.
paging::Dial PageService::dial(const Member& peer) {
  return [this, peer] {
    std::unique_ptr<replication::Channel> channel(new auto(Peers::connect(peer)));
    peers_.introduce(*channel, Purpose::kPages);
    if (const std::string_view name = channel->receive(after(paging::kSilenceLimit));
        name != peer.name) {
      throw runtime::NetworkError(fmt::format("{} answers at the address of {}", name, peer.name));
    }
    return channel;
  };
}

paging::Placement PageService::placement() const {
  const ThreadLock lock(mutex_);
  return placement_;
}

void PageService::watch(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "page watcher");
  if (keeping_ == Keeping::kEverything) {
    return call_voters(stop);
  }
  if (settings_.page_copies == 0) {
    return call_full_copies(stop);
  }
  {
    ThreadLock lock(mutex_);  // Until then, the folder may prove to be another cluster's.
    changed_.wait(lock, stop, [this]() REQUIRES_LOCK(mutex_) { return belongs_; });
  }
  EtcdRegistry registry(settings_);
  for (Duration step{}; pause(stop, step);) {
    try {
      step = follow_placement(registry);
    } catch (const std::exception& error) {
      spdlog::debug("the placement of pages stays as it was: {}", error.what());
      step = kIdleStep;
    }
  }
}

void PageService::call_voters(const std::stop_token& stop) {
  ThreadLock lock(mutex_);
  for (Deadline until{};
       changed_.wait(lock, stop, [this]() REQUIRES_LOCK(mutex_) { return lines_wanted_; });) {
    const Names voters = voters_;
    lock.unlock();
    until = fetcher_.is_idle() ? until : after(kLinesLinger);
    std::vector<paging::Contact> contacts;
    for (const Member& voter : peers_.find_others(Clock::now() < until ? voters : Names{})) {
      contacts.push_back({voter.name, raw(voter.incarnation), dial(voter)});
    }
    fetcher_.set_lenders(contacts);
    if (!pause(stop, kBusyStep)) {
      return;
    }
    lock.lock();
    lines_wanted_ = !contacts.empty() || !fetcher_.is_idle();
  }
}

// There may be a thousand borrowers, so a reserve is spared even their lines until it is needed.
void PageService::call_full_copies(const std::stop_token& stop) {
  Lenders chosen;
  Names absent;
  LenderAdvice advice(peers_);
  do {
    ThreadLock lock(mutex_);
    const bool chooses = std::exchange(has_new_roles_, false);
    const std::string primary = primary_;
    const Names voters = voters_;
    lock.unlock();
    const Names were_absent = std::exchange(absent, absent_among(fetcher_.sightings()));
    if (advice.refresh(primary, voters) || chooses || absent != were_absent) {
      chosen = choose_lenders(peers_.self(), advice.members(), primary, voters, absent);
    }
    std::vector<Member> lenders = chosen.usual;
    if (const Deadline needed = fetcher_.last_need_of_reserve();
        needed != Deadline{} && Clock::now() < needed + kLinesLinger) {
      lenders.insert(lenders.end(), chosen.reserve.begin(), chosen.reserve.end());
    }
    std::vector<paging::Contact> contacts;
    contacts.reserve(lenders.size());
    for (const Member& each : lenders) {
      const paging::Resort resort = contacts.size() < chosen.usual.size() ? paging::Resort::kUsual
                                    : each.name == primary                ? paging::Resort::kLast
                                                           : paging::Resort::kReserve;
      contacts.push_back({each.name, raw(each.incarnation), dial(each), resort});
    }
    fetcher_.set_lenders(contacts);
    lock.lock();
    lenders_ = std::move(lenders);
  } while (pause(stop, kBusyStep));
}

// Returns how long to wait before the next look.
Duration PageService::follow_placement(EtcdRegistry& registry) {
  const std::string cluster = folder_.cluster_id();
  EtcdRegistry::Entry entry = registry.read_key(cluster, kPlacementKey);
  paging::Placement next = parse_placement(entry.value);
  const bool went_back = next.version < newest_.version;
  if (const paging::Placement revised = revise(went_back ? bring_back(newest_, next) : next);
      revised != next) {
    entry = registry.swap_key(cluster, kPlacementKey,
                              EtcdRegistry::Entry{to_text(revised), entry.revision});
    next = parse_placement(entry.value);
  }
  if (next.version < newest_.version) {
    return kBusyStep;
  }
  if (went_back) {
    spdlog::warn("etcd had lost the newest placement of pages, and has it again");
  }
  newest_ = next;
  memory_.keep_placement(entry.value);
  std::vector<paging::Contact> contacts;
  std::vector<Member> lenders;
  for (const paging::Server& server : next.servers) {
    if (server.name != peers_.self().name) {
      lenders.push_back(as_member(server));
      contacts.push_back({server.name, server.process, dial(as_member(server))});
    }
  }
  fetcher_.set_lenders(contacts);
  const ThreadLock lock(mutex_);
  lenders_ = std::move(lenders);
  const bool changed = std::exchange(placement_, next) != next;
  if (changed || next.servers.empty()) {
    return kBusyStep;
  }
  const bool leads = store_ != nullptr && store_->is_primary();
  return leads || keeping_ == Keeping::kShards ? kSteadyStep : kIdleStep;
}

paging::Placement PageService::revise(const paging::Placement& placement) {
  const Member& self = peers_.self();
  if (keeping_ == Keeping::kShards) {
    const paging::Server* listed = placement.find(self.name);
    return listed != nullptr && listed->process == raw(self.incarnation)
               ? placement
               : enrol(placement, {.name = self.name,
                                   .process = raw(self.incarnation),
                                   .host = self.host,
                                   .peer_port = self.peer_port,
                                   .zone = self.zone});
  }
  ThreadLock lock(mutex_);
  // The lines must be to this placement's processes, or what they say is about others.
  if (store_ == nullptr || !store_->is_primary() || placement != placement_) {
    return placement;
  }
  const paging::LogSpan log{store_->log().oldest(), store_->log().saved()};
  lock.unlock();
  return plan(placement, fetcher_.sightings(), settings_.page_copies, log);
}

void PageService::tend(txn::Store& store, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "page tender");
  std::string last_problem;
  PageId last_repair{};
  for (Duration step{}; pause(stop, step);) {
    step = keeping_ == Keeping::kShards || (keeping_ == Keeping::kNothing && store.is_primary())
               ? kBusyStep
               : kIdleStep;
    const auto attempt = [&](const auto& work) {
      try {
        work();
      } catch (const SqlError& error) {
        if (std::exchange(last_problem, error.message) != error.message && !stop.stop_requested()) {
          spdlog::warn("cannot copy pages from other nodes yet: {}", error.message);
        }
        step = kIdleStep;
      }
    };
    if (keeping_ == Keeping::kNothing) {
      set_limits(store);
    } else if (keeping_ == Keeping::kShards) {
      attempt([&] { step = obey_placement(store, stop) ? Duration::zero() : step; });
    }
    store.storage().borrower().finish_lingering();
    attempt([&] { repair_lost_pages(store.storage(), last_repair, stop); });
    for (const PageId page : store.storage().holdings().lost_pages()) {
      store.storage().borrower().look_again(page);
    }
  }
}

void PageService::set_limits(txn::Store& store) {
  const paging::Sightings seen = fetcher_.sightings();
  fetcher_.set_oldest_needed_log(oldest_needed_log(placement(), seen));
  fetcher_.set_saved(store.log().saved());
  fetcher_.set_urgent(store.is_primary());
  if (store.is_primary()) {
    fetcher_.set_pace_limit(pace_limit(seen, store.log().saved()));
    store.storage().room().set_peers(pages::Room::Peers::kPageServers, rooms_of(seen));
  }
}

// Returns whether it has copied some shards, so that there may be more.
bool PageService::obey_placement(txn::Store& store, const std::stop_token& stop) {
  const auto directions = [this] {
    const paging::Placement now = placement();
    const paging::Server* self = now.find(peers_.self().name);
    const bool ours = self != nullptr && self->process == raw(peers_.self().incarnation);
    paging::Server own = ours ? *self : paging::Server{};
    own.spare = own.spare & in_place(now, fetcher_.sightings(), settings_.page_copies);
    return std::pair(now.version, own);
  };
  pages::Holdings& holdings = store.storage().holdings();
  const auto let_go = [&] {
    const auto [version, self] = directions();
    if (const ShardSet spare = self.spare & holdings.held(); spare != ShardSet::kNone) {
      holdings.release(spare, store.log());
      spdlog::info("let {} shards go, and holds {}", count(spare), count(holdings.held()));
    }
    obeyed_ = version;
    return self.wanted;
  };
  const ShardSet sources = held_beyond(fetcher_.sightings(), Lsn{});
  const ShardSet lacking = (let_go() - holdings.held()) & sources;
  if (lacking == ShardSet::kNone || !caught_up_ || !store.has_recovered()) {
    rebuilding_pace_.reset();
    return false;
  }
  if (!rebuilding_pace_) {
    rebuilding_pace_.emplace([this] {
      return std::ranges::any_of(fetcher_.sightings(), [](const auto& each) {
        const paging::Sighting& lender = each.second;
        return lender.connected && lender.report && lender.report->strains_commits;
      });
    });
  }
  // One that could not be copied waits until all the others have had their turn.
  tried_ = lacking - tried_ == ShardSet::kNone ? ShardSet::kNone : tried_;
  const ShardSet shards = first_few(lacking - tried_);
  tried_ = tried_ | shards;
  paging::copy_shards(store, shards, *rebuilding_pace_, [&] {
    return stop.stop_requested() || (shards & let_go()) == ShardSet::kNone;
  });
  spdlog::info("holds {} shards", count(holdings.held()));
  return true;
}

}  // namespace baton::cluster
