// The JSON forms of what nodes send each other and keep in etcd.
#pragma once

#include <nlohmann/json.hpp>

#include "cluster/protocol/types.h"
#include "cluster/registry.h"

namespace baton::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tip, epoch, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, revision, epoch, primary, incarnation, voters, vouched)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, name, incarnation, host, port, peer_port, page_server)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Beacon, from, incarnation, sequence, record, note, stance,
                                   fenced, trusted, promised, tip, replayed, full, lapsed,
                                   lease_asked, lease_granted)

// Users' text, such as a session's name in a status, need not be UTF-8.
inline std::string to_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace baton::cluster
