// `baton promote`, `baton reopen` and forgetting a standby, as admin.h describes them.
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cluster/etcd/partner_watch.h"
#include "cluster/protocol/region.h"
#include "cluster/protocol/tenure.h"
#include "server/admin.h"
#include "server/admin_calls.h"

namespace baton::server {
namespace {

using cluster::NodeStatus;
using cluster::Part;
using cluster::Purpose;
using cluster::Record;
using cluster::RegistryContents;
using namespace std::chrono_literals;

constexpr Duration kBetweenLooks = 20ms;
// The pause in writes includes the replay of this much.
constexpr std::uint64_t kMostLagBytes = 16 << 20;

const cluster::Partner& partner_in(const Config& config, const Record& record) {
  if (record.region.partner.name.empty()) {
    throw refusal("cluster \"{}\" is no standby, and has none", config.cluster->name);
  }
  return record.region.partner;
}

// For reaching the partner's etcd and nodes.
Config config_abroad(Config config, const Record& own) {
  config.cluster = settings_of(partner_in(config, own), *config.cluster);
  return config;
}

// It does nothing if another change came first.
void swap(const Config& config, const Record& last, const Record& next,
          std::optional<cluster::Tip> note = std::nullopt) {
  registry_of(config).perform({.revision = last.revision, .record = next, .note = note},
                              last.generation);
}

std::vector<NodeStatus> ask_all(const Config& config, const RegistryContents& contents) {
  return cluster::ask_each(members_of(contents),
                           [&](const cluster::Member& node) { return status_of(config, node); });
}

class PlannedSwitch {
 public:
  PlannedSwitch(const Config& config, const Record& own, Duration longest_warming)
      : config_(config),
        abroad_(config_abroad(config, own)),
        partners_(registry_of(abroad_)),
        longest_warming_(longest_warming) {}

  // Each step follows from the two records alone, so it goes on from wherever another has stopped.
  void take_turn() {
    for (bool has_asked = false;;) {
      const RegistryContents own = read_registry(config_);
      const Record& record = own.state.record;
      if (record.region.part == Part::kInCharge) {
        return;
      }
      if (record.region.part == Part::kForced) {
        throw refusal("a forced promotion has begun; finish it with baton promote --force");
      }
      const RegistryContents theirs = read_partner();
      const Record& partners = theirs.state.record;
      if (is_offered(partners, record)) {
        swap(config_, record, taken(record, partners), partners.region.handed);
      } else if (is_offered(record, partners)) {
        swap(abroad_, partners, given_back(partners, record));
      } else if (std::exchange(has_asked, true)) {
        throw refusal("{} has called the switch off, and goes on; try again", name());
      } else {
        ask_to_hand_over(own, theirs);
      }
    }
  }

 private:
  const std::string& name() const { return abroad_.cluster->name; }

  RegistryContents read_partner() try {
    RegistryContents contents = partners_.read();
    if (contents.cluster_id.empty() || !contents.objector.empty()) {
      throw cluster::RegistryError("its etcd has no record of it, or an old one");
    }
    if (contents.state.record.region.partner.name != config_.cluster->name) {
      throw refusal("{} does not have this cluster as its standby", name());
    }
    return contents;
  } catch (const cluster::RegistryError& error) {
    throw refusal("cannot hear from {}: {}", name(), error.what())
        .with_hint("Run this again once it answers. If it is lost, see baton promote --force.");
  }

  // The voters that could be elected at once, by the names that the partner knows them by.
  cluster::Names await_ready_voters(const RegistryContents& own, const Record& partners,
                                    const cluster::Member& primary) {
    const cluster::Names& voters = own.state.record.voters;
    // A voter that still had a log of its own could then win the election with it.
    const bool needs_all = partners.epoch <= own.state.record.epoch;
    for (const Deadline end = after(kOpeningLimit);; std::this_thread::sleep_for(kBetweenLooks)) {
      const NodeStatus source = status_of(config_, primary);
      cluster::Names ready;
      bool lacks_a_voter = false;
      for (const NodeStatus& node : ask_all(config_, own)) {
        lacks_a_voter |= cluster::contains(voters, node.name) && node.role == "down";
        if (cluster::contains(voters, node.name) && node.trusted && node.serving && node.current &&
            node.published + kMostLagBytes >= source.saved) {
          ready.push_back(cluster::name_abroad(config_.cluster->name, node.name));
        }
      }
      if (!takes_writes(source)) {
        throw refusal("{} has no working primary", name())
            .with_hint("Bring it back, or see baton promote --force.");
      }
      if (needs_all ? ready.size() == voters.size() : 2 * ready.size() > voters.size()) {
        return ready;
      }
      if (Clock::now() > end || (needs_all && lacks_a_voter)) {
        throw refusal("{} of {} must be running and have caught up; see baton status",
                      needs_all ? "all" : "two", fmt::join(voters, ", "));
      }
    }
  }

  // Returns once the partner has handed over, or surely has given up.
  void ask_to_hand_over(const RegistryContents& own, const RegistryContents& theirs) {
    const Record& partners = theirs.state.record;
    if (partners.region.part != Part::kInCharge || !theirs.members.contains(partners.primary)) {
      throw refusal("{} has no working primary", name());
    }
    const cluster::Member& primary = theirs.members.at(partners.primary);
    warm_up_heirs(config_, own, "", longest_warming_);
    ask(config_, primary,
        {.purpose = Purpose::kHandOver, .names = await_ready_voters(own, partners, primary)});
    for (const Deadline end = after(2 * cluster::kSwitchoverLimit);
         read_partner().state.record.epoch == partners.epoch && Clock::now() < end;) {
      std::this_thread::sleep_for(kBetweenLooks);
    }
  }

  const Config& config_;
  const Config abroad_;
  cluster::EtcdRegistry partners_;
  const Duration longest_warming_;
};

// Returns once the running nodes take no more of the partner's log.
std::vector<NodeStatus> await_nodes(const Config& config, const RegistryContents& contents) {
  const auto is_late = [&](const NodeStatus& node) {
    return node.role != "down" &&
           (node.epoch < contents.state.record.epoch || !node.upstream.empty());
  };
  for (const Deadline end = after(5s);; std::this_thread::sleep_for(kBetweenLooks)) {
    std::vector<NodeStatus> nodes = ask_all(config, contents);
    if (std::ranges::none_of(nodes, is_late) || Clock::now() > end) {
      return nodes;
    }
  }
}

bool is_standby_running(const Config& config, const cluster::Partner& partner) try {
  return cluster::EtcdRegistry(settings_of(partner, *config.cluster))
             .read()
             .state.record.region.partner.name == config.cluster->name;
} catch (const cluster::RegistryError&) {
  return false;
}

std::string force(const Config& config) {
  RegistryContents contents = read_registry(config);
  const cluster::Region before = contents.state.record.region;
  for (; contents.state.record.region.part == Part::kStandby; contents = read_registry(config)) {
    const Record& record = contents.state.record;
    const std::vector<cluster::KnownPast> nodes =
        cluster::canvass(members_of(contents), contents.cluster_id, peer_secret(config));
    const auto holds_commits = [&](const cluster::KnownPast& node) {
      return node.opening || !node.history.has_only_epochs();
    };
    const auto votes = [&](const auto& node) {
      return cluster::contains(record.voters, node.name);
    };
    if (std::ranges::count_if(nodes, votes) < 2 || std::ranges::none_of(nodes, holds_commits)) {
      throw refusal("two of {} must be running, and some node must have the data",
                    fmt::join(record.voters, ", "));
    }
    const Record remade = record_after(record, nodes, record.voters);
    Record next = forced(record, remade.spent);
    next.id_lead = std::max(record.id_lead, remade.id_lead);
    next.id_mark = remade.id_mark;
    const cluster::KnownPast& best = *std::ranges::max_element(nodes, {}, &cluster::KnownPast::tip);
    next.region.forcing = {
        next.epoch,
        given_up_since(record.region, best.tip().epoch,
                       status_of(config, contents.members.at(best.name)).last_commit_time)};
    swap(config, record, next);
  }
  const Deadline lease_end = after(wait_for_lease(before));
  const std::string& partner = before.partner.name;
  const std::int64_t last =
      std::ranges::max(await_nodes(config, contents), {}, &NodeStatus::last_commit_time)
          .last_commit_time;
  const std::int64_t since = contents.state.record.region.forcing.since;
  fmt::print(
      stderr, "commits that {} acknowledged after {} may be given up\n", partner,
      absl::FormatTime("%Y-%m-%d %H:%M:%E6S+00", absl::FromUnixMicros(since != 0 ? since : last),
                       absl::UTCTimeZone()));
  if (!before.is_leased) {
    fmt::print(stderr,
               "if {} is running but cut off, it goes on taking writes until it can reach this "
               "cluster's etcd; keep clients from it\n",
               partner);
  }
  if (before.lease_ms != 0) {
    fmt::print(stderr, "waiting {:.1f} s for the lease of {} to run out\n",
               std::chrono::duration<double>(wait_for_lease(before)).count(), partner);
    std::this_thread::sleep_until(lease_end);
  }
  contents = read_registry(config);
  const NodeStatus primary = status_of_primary(config, contents);
  return primary.role == "primary" ? await_primary_after(config, Epoch{}, kOpeningLimit)
                                   : open_from_running_voters(config, contents);
}

}  // namespace

std::string promote(const Config& config, Force by_force, Duration longest_warming) {
  const Record record = read_registry(config).state.record;
  partner_in(config, record);
  if (record.region.part != Part::kInCharge && by_force == Force::kYes) {
    return force(config);
  }
  PlannedSwitch(config, record, longest_warming).take_turn();
  return await_primary_after(config, Epoch{}, kOpeningLimit);
}

std::vector<NodeStatus> query_partner(const Config& config) try {
  return query_cluster(config_abroad(config, read_registry(config).state.record));
} catch (const cluster::RegistryError&) {
  return {};
}

std::string reopen(const Config& config) {
  const RegistryContents contents = read_registry(config);
  const Record& record = contents.state.record;
  const std::string& partner = partner_in(config, record).name;
  if (record.region.part != Part::kInCharge) {
    throw refusal("this cluster is the standby of {}; see baton promote", partner);
  }
  cluster::ask_each(members_of(contents), [&](const cluster::Member& node) {
    if (cluster::contains(record.voters, node.name) && status_of(config, node).role != "down") {
      ask(config, node, {.purpose = Purpose::kReopen});
    }
    return node.name;
  });
  return await_primary_after(config, Epoch{}, kOpeningLimit);
}

void forget_standby(const Config& config) {
  const RegistryContents contents = read_registry(config);
  const cluster::Region& region = contents.state.record.region;
  const std::string partner = partner_in(config, contents.state.record).name;
  const NodeStatus primary = status_of_primary(config, contents);
  if (region.part != Part::kInCharge || !takes_writes(primary)) {
    throw refusal("only a cluster that takes writes can forget its standby; see baton status");
  }
  if (is_standby_running(config, region.partner)) {
    throw refusal("{} is running; stop it first, with its etcd", partner);
  }
  ask(config, contents.members.at(primary.name), {.purpose = Purpose::kForgetStandby});
  for (const Deadline end = after(5s);
       !read_registry(config).state.record.region.partner.name.empty();
       std::this_thread::sleep_for(kBetweenLooks)) {
    if (Clock::now() > end) {
      throw refusal("the primary has not changed the record; try again");
    }
  }
}

}  // namespace baton::server
