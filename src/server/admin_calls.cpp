#include "server/admin_calls.h"

#include <thread>

namespace baton::server {

using cluster::Member;
using cluster::NodeStatus;
using cluster::Purpose;
using namespace std::chrono_literals;

nlohmann::json ask(const Config& config, const Member& node, cluster::Call call,
                   cluster::Lines* kept) {
  if (node.host.empty()) {
    throw runtime::NetworkError(fmt::format("etcd has no address for {}; start it", node.name));
  }
  const bool for_status = call.purpose == Purpose::kStatus;
  call.to = for_status ? "" : node.name;  // A status says who it is from.
  return cluster::ask({node.host, node.peer_port}, peer_secret(config), call,
                      after(for_status ? kAnswerLimit : kPersistence), kept);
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

cluster::EtcdRegistry registry_of(const Config& config) {
  if (!config.cluster) {
    throw refusal("{} is a standalone node, not part of a cluster", config.name);
  }
  cluster::EtcdRegistry registry(*config.cluster);
  registry.set_persistence(kPersistence);
  return registry;
}

cluster::RegistryContents read_registry(const Config& config, Need need) {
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

std::vector<Member> members_of(const cluster::RegistryContents& contents) {
  std::vector<Member> members;
  members.reserve(contents.members.size());
  for (const auto& [name, member] : contents.members) {
    members.push_back(member);
  }
  return members;
}

}  // namespace baton::server
