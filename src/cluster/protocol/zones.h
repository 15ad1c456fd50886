// Which voters can be lost together. Zones only guide choices: no rule of safety rests on them.
#pragma once

#include <map>
#include <string>

#include "cluster/protocol/types.h"

namespace baton::cluster {

// A node with no zone shares none.
inline bool share_zone(const Zones& zones, const std::string& one, const std::string& other) {
  return one != other && zones.contains(one) && zones.contains(other) &&
         zones.at(one) == zones.at(other);
}

// What it costs to have `node` among the voters in place of `leaving`. Beside the primary it is
// worst, since a commit may then be in one zone only.
inline int crowding(const Zones& zones, const Record& record, const std::string& leaving,
                    const std::string& node) {
  int cost = 0;
  for (const std::string& voter : record.voters) {
    if (voter != leaving && share_zone(zones, node, voter)) {
      cost += voter == record.primary ? 2 : 1;
    }
  }
  return cost;
}

// Whether the synchronous replicas share a zone that the primary is not in. Each commit is then in
// two zones, and would not be if either of them led.
inline bool would_crowd_any_heir(const Zones& zones, const Record& record) {
  Names heirs = record.voters;
  std::erase(heirs, record.primary);
  return heirs.size() == 2 && share_zone(zones, heirs[0], heirs[1]) &&
         !share_zone(zones, heirs[0], record.primary);
}

}  // namespace baton::cluster
