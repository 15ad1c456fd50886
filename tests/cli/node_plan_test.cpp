#include "cli/up/node_plan.h"

#include <gmock/gmock.h>

namespace baton::cli {
namespace {

using testing::ElementsAre;

std::vector<server::Config> new_cluster(const UpOptions& options) {
  return plan_nodes({first_node(options, "password")}, options);
}

TEST(NodePlan, TheFirstThreeNodesVote) {
  EXPECT_FALSE(new_cluster({.replicas = 0}).at(0).cluster);
  EXPECT_THAT(new_cluster({.replicas = 1}).at(1).cluster->first_voters,
              ElementsAre("node0", "node1"));
  EXPECT_THAT(new_cluster({.replicas = 12}).at(12).cluster->first_voters,
              ElementsAre("node0", "node1", "node2"));
  EXPECT_EQ(new_cluster({}).size(), 3);
}

TEST(NodePlan, NodesShareHalfOfTheMachine) {
  EXPECT_EQ(new_cluster({.replicas = 0}).at(0).memory_percent, 50);
  for (const server::Config& node : plan_nodes(new_cluster({}), {.replicas = 4})) {
    EXPECT_FALSE(node.memory_bytes);
    EXPECT_EQ(node.memory_percent, 10);
  }
}

TEST(NodePlan, ASecondStartKeepsWhatItIsNotGiven) {
  std::vector<server::Config> nodes =
      new_cluster({.port = 7000, .memory_bytes = 1 << 30, .replica_memory_bytes = 1 << 28});
  nodes[1].max_connections = 77;
  nodes = plan_nodes(nodes, {.replicas = 3});
  EXPECT_EQ(nodes[0].memory_bytes, 1 << 30);
  EXPECT_EQ(nodes[1].max_connections, 77);
  EXPECT_EQ(nodes.at(3).memory_bytes, 1 << 28);
  EXPECT_EQ(nodes[3].port, 7003);
  EXPECT_EQ(nodes[3].data_dir, "node3");
  EXPECT_EQ(nodes[3].cluster->secret, nodes[0].cluster->secret);
}

TEST(NodePlan, NodesAreNeverDroppedAndAStandaloneNodeStaysAlone) {
  EXPECT_THROW(plan_nodes(new_cluster({.replicas = 4}), {.replicas = 3}), std::runtime_error);
  EXPECT_THROW(plan_nodes(new_cluster({.replicas = 0}), {.replicas = 1}), std::runtime_error);
}

}  // namespace
}  // namespace baton::cli
