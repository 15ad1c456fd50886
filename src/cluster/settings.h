#pragma once

#include <string>
#include <vector>

namespace baton::cluster {

// The same on every node of one cluster.
struct Settings {
  std::string name;
  std::string secret;             // Peers prove to each other that they know it.
  std::vector<std::string> etcd;  // Such as "http://127.0.0.1:2379".
  // Two or three node names, the first primary first. Only read when the cluster is created.
  std::vector<std::string> first_voters;
};

}  // namespace baton::cluster
