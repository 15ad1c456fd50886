// How a replica's request about a slot or a kept snapshot reaches the primary.
#pragma once

#include <string>

#include "cluster/peers/peers.h"

namespace baton::cluster {

// As the Forwarder of txn::Slots or txn::KeptSnapshots. It can be cancelled until the request is
// sent.
std::string ask_primary(Peers& peers, const std::string& primary, Purpose purpose,
                        const std::string& request);

}  // namespace baton::cluster
