// Getting a sound copy of damaged log from another node. Both ends block.
#pragma once

#include <string>

#include "cluster/peers/peers.h"
#include "log/log.h"

namespace baton::cluster {

// Records from `from` on, from the first of `lenders` that has them. Empty if none does.
std::string borrow_log(Peers& peers, const Names& lenders, Lsn from, const log::History& history);

// Answers the request that borrow_log() sent.
std::string lend_log(log::Log& log, std::string_view request);

}  // namespace baton::cluster
