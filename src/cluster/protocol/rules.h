// The five rules of README.md as checks, written apart from the code that keeps them. A node that
// broke one could lose a saved commit, so it stops instead.
#pragma once

#include <string>
#include <vector>

#include "cluster/protocol/quorum.h"
#include "cluster/protocol/types.h"

namespace baton::cluster {

// Before a node takes `next` for its record in place of `last`.
void check_succession(const Record& last, const Record& next);
// Before a candidate leads on these votes. `own` is its beacon.
void check_victory(const Beacon& own, const std::vector<Vote>& votes);
// Before these orders take effect.
void check_orders(const std::string& name, const Record& record, const Facts& facts,
                  const Orders& orders);

}  // namespace baton::cluster
