// What the operators' commands share: reading etcd, and calling the nodes that it lists.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/etcd/registry.h"
#include "cluster/peers/call.h"
#include "cluster/recovery/known_past.h"
#include "cluster/status.h"
#include "server/config.h"

namespace baton::server {

inline constexpr Duration kAnswerLimit = std::chrono::seconds(1);
inline constexpr Duration kOpeningLimit = std::chrono::seconds(30);
// Commands are needed most when machines are struggling, and one stall must not end them half-way.
inline constexpr Duration kPersistence = std::chrono::seconds(15);

template <typename... Args>
SqlError refusal(fmt::format_string<Args...> format, Args&&... args) {
  return {sqlstate::kObjectNotInPrerequisiteState, format, std::forward<Args>(args)...};
}

nlohmann::json ask(const Config& config, const cluster::Member& node, cluster::Call call,
                   cluster::Lines* kept = nullptr);
cluster::NodeStatus status_of(const Config& config, const cluster::Member& node);

cluster::EtcdRegistry registry_of(const Config& config);
// Nodes enrol even in an etcd that has no record, and can then say what they are waiting for.
enum class Need : bool { kMembers, kRecord };
cluster::RegistryContents read_registry(const Config& config, Need need = Need::kRecord);
std::vector<cluster::Member> members_of(const cluster::RegistryContents& contents);

cluster::NodeStatus status_of_primary(const Config& config,
                                      const cluster::RegistryContents& contents);
bool takes_writes(const cluster::NodeStatus& status);
// Returns its name.
std::string await_primary_after(const Config& config, Epoch epoch, Duration election_limit);
// Has the voters that could take over, or only `target`, read the primary's hot pages.
void warm_up_heirs(const Config& config, const cluster::RegistryContents& contents,
                   const std::string& target, Duration longest);

// A record for those voters that is beyond all that the nodes and etcd know of, and whatever a node
// that is down may know.
cluster::Record record_after(const cluster::Record& in_etcd,
                             const std::vector<cluster::KnownPast>& nodes,
                             const cluster::Names& voters);
// As recover(), on the word that the running voters' disks will do.
std::string open_from_running_voters(const Config& config,
                                     const cluster::RegistryContents& contents);

}  // namespace baton::server
