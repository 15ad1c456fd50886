// A node's status is its own belief, and one that has stalled may have been deposed unawares. So
// whoever takes a fact from "the primary" first looks at what the others said. This is a primary's
// round of confirmation (cluster/peers/confirmer.h), made by the caller, so it needs no clock and
// works with any release.
//
// A successor takes a new epoch in etcd, and then fences the other voters, before it commits
// anything. So if one of those is still in the primary's epoch, no successor had committed when it
// was asked.
#pragma once

#include <vector>

#include "cluster/protocol/types.h"
#include "cluster/status.h"

namespace baton::server {

// Marks each primary as not serving, and says why, unless etcd's record and another voter bear it
// out. The record and the statuses must have been read after the moment that the caller cares for.
// A record that is lost, or has gone back, does not count against it.
void doubt_unconfirmed_primaries(const cluster::Record& record,
                                 std::vector<cluster::NodeStatus>& nodes);

}  // namespace baton::server
