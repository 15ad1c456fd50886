// The part of `baton check` that compares the nodes with each other.
//
// Invariant: every node answers about a table under one snapshot, so any difference is a fault. A
// node is made to replace its data only if two voters agree on everything against it, and nothing
// was found wrong with either.
#pragma once

#include <string>
#include <vector>

#include "cli/client/connection.h"

namespace baton::cli {

// So that no user's function is taken for a built-in one, and run as the superuser.
inline constexpr const char* kOnlyBuiltIns = "SET search_path = ''";

struct CheckedNode {
  // For steps that say nothing until they have finished. It has run kOnlyBuiltIns.
  Connection connect(const std::string& conninfo) const;
  // The same, but an index's function gets its owner's search path. Each name needs its schema.
  Connection connect_for_indexes(const std::string& conninfo) const;

  Address address;
  bool is_sound = false;
};

// Prints each difference. Nodes that are outvoted or cannot be compared stop being sound, and all
// do if they differ and none is outvoted.
void compare_nodes(const std::string& conninfo, std::vector<CheckedNode>& nodes);

}  // namespace baton::cli
