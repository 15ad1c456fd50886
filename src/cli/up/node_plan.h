// Decides each node's settings for `baton up`.
#pragma once

#include <string>
#include <vector>

#include "cli/up/up.h"
#include "server/config.h"

namespace baton::cli {

// Or as many as there are page servers, if that is fewer.
inline constexpr unsigned kDefaultPageCopies = 3;

// A random secret of letters and digits.
std::string make_secret();

// The first node of a new cluster, or a standalone node if no replicas are asked for.
server::Config first_node(const UpOptions& options, const std::string& password);

// Gives a new cluster's first node what it must share with `source`, a node of the cluster whose
// standby it is to be. Throws if either cannot be paired.
void make_standby(server::Config& first, const server::Config& source, const std::string& lease);

// Applies the options to the nodes that exist, and adds replicas like the first node until there
// are enough. Throws if the options would drop a node or make a standalone one into a cluster.
std::vector<server::Config> plan_nodes(std::vector<server::Config> nodes, const UpOptions& options);

}  // namespace baton::cli
