// `baton status`: what the nodes say about themselves.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "cluster/status.h"
#include "server/config.h"

namespace baton::cli {

// Asks the nodes side by side, and returns their answers in the same order.
std::vector<cluster::NodeStatus> query_nodes(const std::vector<server::Config>& configs);

struct StatusOptions {
  bool json = false;
  bool watch = false;  // Then show_status() never returns.
};

void show_status(const StatusOptions& options,
                 const std::function<std::vector<cluster::NodeStatus>()>& query);

// What --watch shows: a table of lag and of rates since `before`, then one of whatever holds
// cleanup back.
std::string activity_as_text(const std::vector<cluster::NodeStatus>& nodes,
                             const std::vector<cluster::NodeStatus>& before, Duration interval);

}  // namespace baton::cli
