#pragma once

#include <cstdint>
#include <string>

namespace baton::sql {

// A row of baton_nodes: a member of the cluster, and where it takes SQL.
struct NodeRow {
  std::string name;
  std::string role;
  std::string host;
  std::uint16_t port = 0;
};

}  // namespace baton::sql
