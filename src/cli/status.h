// `baton status`: what the nodes say about themselves.
#pragma once

#include <string>
#include <vector>

#include "cluster/status.h"
#include "server/config.h"

namespace baton::cli {

// Asks the nodes side by side, and returns their answers in the same order.
std::vector<cluster::NodeStatus> query_nodes(const std::vector<server::Config>& configs);

// A table of the nodes, then one of whatever holds cleanup back.
std::string status_as_text(const std::vector<cluster::NodeStatus>& nodes);

std::string status_as_json(const std::vector<cluster::NodeStatus>& nodes);

}  // namespace baton::cli
