#include "server/confirmed_primary.h"

#include <algorithm>

namespace baton::server {

void doubt_unconfirmed_primaries(const cluster::Record& record,
                                 std::vector<cluster::NodeStatus>& nodes) {
  for (cluster::NodeStatus& node : nodes) {
    if (node.role != "primary" || !node.serving) {
      continue;
    }
    // A voter that was replaced may not know, and no successor need have fenced it.
    const auto confirms = [&](const cluster::NodeStatus& other) {
      return other.role == "sync" && other.epoch == node.epoch &&
             (record.epoch < node.epoch || cluster::contains(record.voters, other.name));
    };
    const bool is_superseded = last_used(record) > node.epoch;
    node.serving = !is_superseded && std::ranges::any_of(nodes, confirms);
    node.mention(!node.serving, is_superseded ? "etcd has a later epoch than this node's"
                                              : "no other voter confirms that it is the primary");
  }
}

}  // namespace baton::server
