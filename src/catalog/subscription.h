// A subscription's settings. How far it has got is in a tree of its own (stream/progress.h).
#pragma once

#include "catalog/shape.h"

namespace baton::catalog {

inline constexpr Oid kSubscriptionTable = 6100;  // pg_subscription.

struct Subscription {
  // A restored copy of the cluster must not take changes from under the original.
  bool is_enabled_in(std::uint64_t own_cluster) const { return enabled && cluster == own_cluster; }

  Oid oid = kNoOid;
  std::string name;
  std::uint64_t revision = 0;  // Rises with every ALTER.
  std::string connection;
  std::vector<std::string> publications;
  std::string slot;  // Empty for NONE.
  bool enabled = true;
  std::uint64_t cluster = 0;  // That made it, or last enabled it.
  bool binary = false;
  bool disable_on_error = false;
  bool run_as_owner = false;
  bool any_origin = true;
  bool failover = false;
  bool streaming = false;  // These two are only recorded.
  std::string synchronous_commit = "off";
  Lsn skipped{};  // The publisher's position of a transaction to leave out.
  TreeId progress{};
  // Tables that were empty, and are being copied in several transactions. Nobody else may write to
  // them, so a copy that is cut short can empty them again.
  std::vector<Oid> filling;
};

}  // namespace baton::catalog
