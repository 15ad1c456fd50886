// How a replica's request about a change stream's slot reaches the primary (txn/slots.h).
#pragma once

#include <string>

#include "cluster/peers/peers.h"

namespace baton::cluster {

// As txn::Slots::Forwarder. It can be cancelled until the request is sent.
std::string ask_about_slot(Peers& peers, const std::string& primary, const std::string& request);

}  // namespace baton::cluster
