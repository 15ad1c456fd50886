#include "server/admin.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/forms.h"
#include "cluster/etcd/registry.h"
#include "cluster/folder.h"
#include "cluster/peers/call.h"
#include "cluster/protocol/region.h"
#include "replication/messages.h"
#include "server/admin_calls.h"
#include "server/confirmed_primary.h"
#include "server/partner_calls.h"

namespace baton::server {
namespace {

using cluster::Member;
using cluster::NodeStatus;
using cluster::Purpose;
using namespace std::chrono_literals;

// Without asking etcd.
Member member_of(const Config& config) {
  return {.name = config.name,
          .host = config.host,
          .port = config.port,
          .peer_port = cluster::Folder::read_peer_port(config.data_dir).value_or(config.peer_port)};
}

// A distant replica may be all that is left, and its own settings say where it is.
cluster::RegistryContents registry_or_own(const Config& config, const std::string& wanted) {
  try {
    if (config.cluster) {
      return read_registry(config, Need::kMembers);
    }
  } catch (const cluster::RegistryError&) {
    if (wanted != config.name) {
      throw;
    }
  }
  cluster::RegistryContents alone;
  alone.members.emplace(config.name, member_of(config));
  return alone;
}

// One that does not answer is left to the switchover, which says what is wrong with it.
void warm_up(const Config& config, const Member& voter, Deadline deadline) try {
  constexpr Duration kBetweenNotes = 2s;
  cluster::Lines line;
  Deadline next_note = after(kBetweenNotes);
  for (nlohmann::json pages = ask(config, voter, {.purpose = Purpose::kWarmUp}, &line);
       !pages.is_null() && Clock::now() < deadline;
       pages = cluster::receive_answer(line.front(), after(kAnswerLimit))) {
    if (Clock::now() >= next_note) {
      fmt::print(stderr, "{} has read {} of the primary's pages so far\n", voter.name,
                 pages.get<std::uint64_t>());
      next_note = after(kBetweenNotes);
    }
  }
} catch (const runtime::NetworkError& error) {
  spdlog::debug("{} does not warm up: {}", voter.name, error.what());
}

// They take the same log, so they must know the same version.
std::vector<Member> members_of_standby(const Config& config, const cluster::Record& record) try {
  const std::string& standby = record.region.partner.name;
  std::vector<Member> members;
  if (!standby.empty()) {
    members = members_of(Abroad(config, record).read());
  }
  for (Member& member : members) {
    member.name = cluster::name_abroad(standby, member.name);
  }
  return members;
} catch (const cluster::RegistryError& error) {
  throw refusal("cannot tell which release the standby, {}, runs: {}", record.region.partner.name,
                error.what())
      .with_hint("Bring its etcd back, or run baton forget --standby.");
}

}  // namespace

void warm_up_heirs(const Config& config, const cluster::RegistryContents& contents,
                   const std::string& target, Duration longest) {
  const cluster::Record& record = contents.state.record;
  std::vector<Member> heirs = members_of(contents);
  std::erase_if(heirs, [&](const Member& member) {
    return !cluster::contains(record.voters, member.name) ||
           (member.name == record.primary && record.region.part != cluster::Part::kStandby) ||
           (!target.empty() && member.name != target);
  });
  if (longest > 0s && admits(record.version, NewForm::kHotPages)) {
    cluster::ask_each(heirs, [&, deadline = after(longest)](const Member& heir) {
      if (status_of(config, heir).serving) {
        warm_up(config, heir, deadline);
      }
      return heir.name;
    });
  }
}

NodeStatus query_node(const Config& config) {
  const Member node = member_of(config);
  if (node.peer_port == 0) {
    return {
        .name = node.name, .host = node.host, .port = node.port, .detail = "it has not started"};
  }
  return status_of(config, node);
}

std::vector<NodeStatus> query_cluster(const Config& config, const std::string& wanted) {
  if (!config.cluster) {
    return {query_node(config)};
  }
  const cluster::RegistryContents contents = registry_or_own(config, wanted);
  std::vector<NodeStatus> nodes = cluster::ask_each(
      members_of(contents), [&](const Member& member) { return status_of(config, member); });
  doubt_unconfirmed_primaries(contents.state.record, nodes);
  return nodes;
}

std::string switchover(const Config& config, const std::string& target, Duration longest_warming) {
  const cluster::RegistryContents contents = read_registry(config);
  const cluster::Record& record = contents.state.record;
  if (!takes_writes(status_of_primary(config, contents))) {
    throw refusal("cannot switch over: the cluster has no working primary");
  }
  if (target == record.primary) {
    return target;
  }
  warm_up_heirs(config, contents, target, longest_warming);
  const std::string chosen = ask(config, contents.members.at(record.primary),
                                 {.purpose = Purpose::kSwitchover, .names = {target}});
  std::string primary = await_primary_after(config, record.epoch, 5s);
  if (!target.empty() && primary != chosen) {
    throw refusal("{} became the primary instead of {}", primary, chosen);
  }
  return primary;
}

ClusterVersion raise_version(const Config& config) {
  const cluster::RegistryContents contents = read_registry(config);
  const cluster::Record& record = contents.state.record;
  if (!takes_writes(status_of_primary(config, contents))) {
    throw refusal("cannot raise the version: the cluster has no working primary");
  }
  std::vector<Member> members = members_of(contents);
  if (std::ranges::max(members, {}, &Member::newest_version).newest_version <= record.version) {
    return record.version;
  }
  std::ranges::move(members_of_standby(config, record), std::back_inserter(members));
  const Member oldest = std::ranges::min(members, {}, &Member::newest_version);
  if (oldest.newest_version <= record.version) {
    throw refusal("{} last ran a release that goes up to version {}; upgrade it, or forget it",
                  oldest.name, raw(oldest.newest_version));
  }
  ask(config, contents.members.at(record.primary),
      {.purpose = Purpose::kSwitchover, .names = {""}, .version = oldest.newest_version});
  await_primary_after(config, record.epoch, 5s);
  if (read_registry(config).state.record.version < oldest.newest_version) {
    throw refusal("a failover came first, and the version is as it was; try again");
  }
  return oldest.newest_version;
}

void found_cluster(const Config& config) { registry_of(config).create(); }

replication::Channel call_for_backup(const Config& config, const std::string& node) {
  const std::vector<Member> members = members_of(registry_or_own(config, node));
  const auto found = std::ranges::find(members, node, &Member::name);
  if (found == members.end()) {
    throw refusal("the cluster has no node called {}", node);
  }
  const Member& source = *found;
  const Deadline deadline = after(replication::kPatience);
  replication::Channel channel(runtime::Socket::connect({source.host, source.peer_port}, deadline));
  cluster::place_call(channel, peer_secret(config), {.purpose = Purpose::kBackup}, deadline);
  return channel;
}

void forget(const Config& config, const std::string& name) {
  const cluster::RegistryContents contents = read_registry(config);
  const auto member = contents.members.find(name);
  if (member == contents.members.end()) {
    throw refusal("cluster \"{}\" has no node called {}", config.cluster->name, name);
  }
  if (cluster::contains(contents.state.record.voters, name)) {
    throw refusal("{} is a voter; stop it, and wait until a replica has taken its place", name);
  }
  if (status_of(config, member->second).role != "down" ||
      registry_of(config).strike_off(name, contents.enrolled_at.at(name)).members.contains(name)) {
    throw refusal("{} is running; stop it first", name);
  }
}

}  // namespace baton::server
