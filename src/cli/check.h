// `baton check`: has each node verify its pages, its trees, and its indexes against their tables.
#pragma once

#include <cstddef>
#include <string>

namespace baton::cli {

struct CheckOptions {
  std::string conninfo;
  std::size_t jobs = 2;  // Sessions on each node.
  bool discover = true;  // Check every node of the cluster, and not only the one in `conninfo`.
};

// Prints each finding. Throws if there are any, or if a node could not be checked.
void check(const CheckOptions& options);

}  // namespace baton::cli
