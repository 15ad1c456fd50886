// Operators' requests to running nodes. Each takes the settings of any one node, and throws a
// std::exception that says what is wrong.
#pragma once

#include <string>
#include <vector>

#include "cluster/status.h"
#include "replication/backup.h"
#include "server/config.h"

namespace baton::server {

// Asks the one node that `config` describes, without etcd. A node that does not answer within a
// second is reported as down.
cluster::NodeStatus query_node(const Config& config);

// Asks every node that etcd knows of, and sorts them by name. A primary that is shown as serving
// had every commit from before the call (confirmed_primary.h).
// If only the node of these settings is `wanted`, that one will do while etcd is away.
std::vector<cluster::NodeStatus> query_cluster(const Config& config,
                                               const std::string& wanted = "");

// Makes a synchronous replica the primary, and returns its name once it takes writes. An empty
// `target` picks either one. The replica first reads the primary's hot pages, for at most
// `longest_warming`, and standard error shows how that goes.
std::string switchover(const Config& config, const std::string& target, Duration longest_warming);

// Raises the cluster version as far as every member's release allows, by a switchover, and returns
// it. Refuses if a member, running or not, keeps it from rising at all.
ClusterVersion raise_version(const Config& config);

// Opens a cluster that cannot prove that it has every saved commit, from a log at least as good as
// the named voters'. They and a majority of voters must be running, if only on empty disks. They
// first take whatever saved log any other running node has, and commits that none holds are lost.
// If etcd has lost the record or gone back to an old one, `vouched` must name all of its last
// voters. Returns the new primary's name, which is empty if the cluster is a standby.
std::string recover(const Config& config, const std::vector<std::string>& vouched);

// Puts the standby of these settings in charge, and returns its primary once that takes writes. It
// loses nothing, and the partner becomes its standby. Run again, here or there, it finishes or
// undoes a switch that was interrupted. With force it asks the partner nothing, and gives up the
// commits that have not arrived. Standard error says which those may be.
enum class Force : bool { kNo, kYes };
std::string promote(const Config& config, Force by_force, Duration longest_warming);

// As query_cluster(), of the partner of the cluster of these settings. Empty if etcd does not tell.
std::vector<cluster::NodeStatus> query_partner(const Config& config);

// Opens a cluster that is shut because it cannot reach its standby, and returns its primary.
std::string reopen(const Config& config);

// The cluster has no standby from then on. That must be down.
void forget_standby(const Config& config);

// Founds the cluster at once. Only for an etcd that is new, and that no running node can have used.
void found_cluster(const Config& config);

// For the conversation of replication/backup.h. Throws runtime::NetworkError too.
replication::Channel call_for_backup(const Config& config, const std::string& node);

// Takes a node that is gone for good off the list of members. It must be down and not a voter. If
// it ever starts again, it joins as a new one.
void forget(const Config& config, const std::string& name);

}  // namespace baton::server
