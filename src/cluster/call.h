// The first message on every connection to a node's peer port, which says what it is for.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

#include "cluster/protocol/types.h"
#include "cluster/registry.h"
#include "replication/channel.h"

namespace baton::cluster {

enum class Purpose : std::uint8_t {
  kBeacons,  // The caller's beacons follow.
  kFollow,   // The conversation of replication/messages.h follows.
  kPages,    // That of paging/messages.h.
  kSlot,     // One request of txn/slots.h follows, and gets one answer.
  kLog,      // The same, of log_calls.h.
  // An operator's requests, which get one answer.
  kStatus,
  kSwitchover,
  kVouch,
  kBackup,  // The answer is that of replication/backup.h.
};

struct Call {
  Purpose purpose = Purpose::kStatus;
  // From a node only.
  std::string generation;
  Member from;
  Epoch epoch{};
  // A switchover's target, or the disks that are vouched for.
  Names names;
};

// Proves the secret on a new connection and sends the call.
void place_call(replication::Channel& channel, const replication::Secret& secret, const Call& call,
                Deadline deadline);
Call receive_call(replication::Channel& channel);

// Answers an operator with what `work` returns, or with the SqlError that it throws.
void answer_call(replication::Channel& channel, const std::function<nlohmann::json()>& work);
// The operator's end of that. Throws runtime::NetworkError, or SqlError if the node refused.
nlohmann::json ask(const runtime::Address& node, const replication::Secret& secret,
                   const Call& call, Deadline deadline);

}  // namespace baton::cluster
