#include "server/admin.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>
#include <thread>

#include "base/error.h"
#include "cluster/call.h"
#include "cluster/folder.h"
#include "cluster/protocol/quorum.h"
#include "cluster/registry.h"
#include "replication/messages.h"

namespace baton::server {
namespace {

using cluster::Member;
using cluster::NodeStatus;
using cluster::Purpose;
using namespace std::chrono_literals;

constexpr Duration kAnswerLimit = 1s;
constexpr Duration kOpeningLimit = 30s;
constexpr std::size_t kNodesAskedAtOnce = 64;

template <typename... Args>
SqlError refusal(fmt::format_string<Args...> format, Args&&... args) {
  return {sqlstate::kObjectNotInPrerequisiteState, format, std::forward<Args>(args)...};
}

nlohmann::json ask(const Config& config, const Member& node, const cluster::Call& call) {
  return cluster::ask({node.host, node.peer_port}, peer_secret(config), call, after(kAnswerLimit));
}

NodeStatus status_of(const Config& config, const Member& node) {
  NodeStatus down{.name = node.name, .host = node.host, .port = node.port};
  try {
    NodeStatus status = ask(config, node, {.purpose = Purpose::kStatus});
    if (status.name == node.name) {
      return status;
    }
    down.detail = "another node has its peer port";
  } catch (const runtime::NetworkError& error) {
    down.detail = error.what();
  }
  return down;
}

// Without asking etcd.
Member member_of(const Config& config) {
  return {.name = config.name,
          .host = config.host,
          .port = config.port,
          .peer_port = cluster::Folder::read_peer_port(config.data_dir).value_or(config.peer_port)};
}

cluster::Registry registry_of(const Config& config) {
  if (!config.cluster) {
    throw refusal("{} is a standalone node, not part of a cluster", config.name);
  }
  return cluster::Registry(*config.cluster);
}

// Nodes enrol even in an etcd that has no record, and can then say what they are waiting for.
enum class Need : bool { kMembers, kRecord };

cluster::RegistryContents read_registry(const Config& config, Need need = Need::kRecord) {
  cluster::RegistryContents contents = registry_of(config).read();
  if (need == Need::kRecord ? contents.cluster_id.empty()
                            : contents.members.empty() && contents.cluster_id.empty()) {
    throw refusal("etcd does not know cluster \"{}\"", config.cluster->name);
  }
  for (const std::string& voter : contents.state.record.voters) {
    contents.members.try_emplace(voter, Member{.name = voter});
  }
  return contents;
}

NodeStatus status_of_primary(const Config& config, const cluster::RegistryContents& contents) {
  return status_of(config, contents.members.at(contents.state.record.primary));
}

bool takes_writes(const NodeStatus& status) { return status.role == "primary" && status.serving; }

std::string await_primary_after(const Config& config, Epoch epoch, Duration election_limit) {
  const Deadline start = Clock::now();
  while (true) {
    const cluster::RegistryContents contents = read_registry(config);
    const NodeStatus primary = status_of_primary(config, contents);
    if (primary.epoch > epoch && primary.epoch == contents.state.record.epoch &&
        takes_writes(primary)) {
      return primary.name;
    }
    if (Clock::now() - start > (primary.epoch > epoch ? kOpeningLimit : election_limit)) {
      throw refusal("no new primary has opened yet{}{}; see baton status",
                    primary.detail.empty() ? "" : ": ", primary.detail);
    }
    std::this_thread::sleep_for(20ms);
  }
}

void recreate_record(const Config& config, const cluster::Names& voters,
                     cluster::Registry& registry, std::uint64_t revision) {
  const std::size_t wanted = config.cluster->first_voters.size();
  if (std::set(voters.begin(), voters.end()).size() != wanted || voters.size() != wanted) {
    throw refusal("etcd has lost the record of cluster \"{}\": name all {} of its last voters",
                  config.cluster->name, wanted);
  }
  for (const NodeStatus& node : query_cluster(config)) {
    if (node.serving && (node.role == "primary" || node.role == "sync") &&
        !cluster::contains(voters, node.name)) {
      throw refusal("{} is running as a voter, so it must be among those named", node.name);
    }
  }
  const std::string id = cluster::Folder::read_cluster_id(config.data_dir, config.cluster->name);
  if (id.empty()) {
    throw refusal(
        "etcd has lost the record of cluster \"{}\", and {} is new: use a node that has data",
        config.cluster->name, config.data_dir.string());
  }
  registry.recreate(id, voters, revision);
}

// Commits cannot be taken out of pages again.
void check_page_servers(const Config& config, const cluster::Names& voters, cluster::Tip note) {
  constexpr std::string_view kWayBack =
      "Bring back a voter's disk that has them, or make a new cluster and restore a dump into it.";
  if (config.cluster->page_copies == 0) {
    return;
  }
  const std::vector<NodeStatus> nodes = query_cluster(config);
  Lsn best{};
  for (const NodeStatus& node : nodes) {
    best = cluster::contains(voters, node.name) ? std::max(best, node.durable) : best;
  }
  cluster::Names ahead;
  for (const NodeStatus& node : nodes) {
    if (node.role == "pages" && node.saved > best) {
      ahead.push_back(node.name);
    }
  }
  if (!ahead.empty()) {
    throw refusal("these page servers have commits that would be lost, and could not rejoin: {}",
                  fmt::join(ahead, ", "))
        .with_detail("Nothing has been changed. To go on without their pages, stop them first.")
        .with_hint(std::string(kWayBack));
  }
  if (note.end > best) {
    fmt::print(
        stderr,
        "Saved commits are being given up, and a page server that has any of them "
        "cannot rejoin. If that leaves shards without a server, the tables cannot be read. {}\n",
        kWayBack);
  }
}

// To say who the voters were is not to vouch for their disks.
void await_election_or_doubt(const Config& config) {
  for (const Deadline end = after(kOpeningLimit); Clock::now() < end;) {
    const cluster::RegistryContents contents = read_registry(config);
    if (contents.state.record.epoch != Epoch{}) {
      return;
    }
    if (status_of_primary(config, contents).detail == cluster::kTwoDisksLost) {
      throw refusal("the record is made again, but {}", cluster::kTwoDisksLost);
    }
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace

NodeStatus query_node(const Config& config) {
  const Member node = member_of(config);
  if (node.peer_port == 0) {
    return {
        .name = node.name, .host = node.host, .port = node.port, .detail = "it has not started"};
  }
  return status_of(config, node);
}

std::vector<NodeStatus> query_cluster(const Config& config) {
  if (!config.cluster) {
    return {query_node(config)};
  }
  std::vector<std::shared_future<NodeStatus>> answers;
  for (const auto& [name, member] : read_registry(config, Need::kMembers).members) {
    if (answers.size() >= kNodesAskedAtOnce) {
      answers[answers.size() - kNodesAskedAtOnce].wait();
    }
    answers.push_back(std::async(std::launch::async, status_of, std::cref(config), member));
  }
  std::vector<NodeStatus> nodes(answers.size());
  std::ranges::transform(answers, nodes.begin(), [](const auto& answer) { return answer.get(); });
  return nodes;
}

std::string switchover(const Config& config, const std::string& target) {
  const cluster::RegistryContents contents = read_registry(config);
  const cluster::Record& record = contents.state.record;
  if (!takes_writes(status_of_primary(config, contents))) {
    throw refusal("cannot switch over: the cluster has no working primary");
  }
  if (target == record.primary) {
    return target;
  }
  const std::string chosen = ask(config, contents.members.at(record.primary),
                                 {.purpose = Purpose::kSwitchover, .names = {target}});
  std::string primary = await_primary_after(config, record.epoch, 5s);
  if (!target.empty() && primary != chosen) {
    throw refusal("{} became the primary instead of {}", primary, chosen);
  }
  return primary;
}

std::string recover(const Config& config, const std::vector<std::string>& vouched) {
  cluster::Registry registry = registry_of(config);
  const std::uint64_t revision = registry.read().state.record.revision;
  if (revision == 0 || std::ranges::any_of(query_cluster(config), &NodeStatus::record_went_back)) {
    recreate_record(config, vouched, registry, revision);
    await_election_or_doubt(config);
    return await_primary_after(config, Epoch{}, kAnswerLimit);
  }
  const cluster::RegistryContents contents = read_registry(config);
  const cluster::Record& record = contents.state.record;
  if (const NodeStatus primary = status_of_primary(config, contents); takes_writes(primary)) {
    throw refusal("there is nothing to recover: {} is a working primary", primary.name);
  }
  cluster::Names running = record.voters;
  std::erase_if(running, [&](const std::string& voter) {
    return status_of(config, contents.members.at(voter)).role == "down";
  });
  const auto is_running = [&](const std::string& name) { return cluster::contains(running, name); };
  if (vouched.empty() || !std::ranges::all_of(vouched, is_running)) {
    throw refusal("name one or more running voters; the voters are {}",
                  fmt::join(record.voters, ", "));
  }
  if (running.size() < 2) {
    throw refusal("a commit needs two voters: start another of {}, if only on an empty disk",
                  fmt::join(record.voters, ", "));
  }
  check_page_servers(config, running, contents.state.note);
  for (const std::string& voter : running) {
    ask(config, contents.members.at(voter), {.purpose = Purpose::kVouch, .names = vouched});
  }
  return await_primary_after(config, record.epoch, 10s);
}

replication::BackupFacts fetch_backup(const Config& config, const std::string& node,
                                      const std::filesystem::path& folder) {
  const Member source = config.cluster ? read_registry(config).members.at(node) : member_of(config);
  const Deadline deadline = after(replication::kPatience);
  replication::Channel channel(runtime::Socket::connect({source.host, source.peer_port}, deadline));
  cluster::place_call(channel, peer_secret(config), {.purpose = Purpose::kBackup}, deadline);
  return replication::receive_backup(channel, folder);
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
  if (status_of(config, member->second).role != "down") {
    throw refusal("{} is running; stop it first", name);
  }
  registry_of(config).strike_off(name);
}

}  // namespace baton::server
