// The first message on every connection to a node's peer port, which says what it is for.
#pragma once

#include <cstdint>
#include <future>
#include <list>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cluster/etcd/registry.h"
#include "cluster/protocol/types.h"
#include "replication/channel.h"
#include "runtime/resolver.h"

namespace baton::cluster {

enum class Purpose : std::uint8_t {
  kBeacons,  // The caller's beacons follow.
  kFollow,   // A primary's log::History follows, or a null or a refusal, then
             // replication/messages.h.
  kPages,    // The conversation of paging/messages.h.
  kSlot,     // One request of txn/slots.h follows, and gets one answer.
  kLog,      // The same, of log_calls.h.
  kRescue,   // The conversation of rescue.h.
  kConfirm,  // That of confirmer.h.
  // An operator's requests, which get one answer.
  kStatus,
  kSwitchover,
  kVouch,
  kKnownPast,   // Voters ask this too.
  kFetch,       // Starts a rescue.
  kBackup,      // The answer is that of replication/backup.h.
  kInventory,   // Of fresh_start.h. Only nodes ask this.
  kReaders,     // Of share_calls.h. The same.
  kShares,      // The same, with any number of requests.
  kPassword,    // Sealed (etcd/password.h). Only nodes ask this.
  kSnapshot,    // As kSlot, of txn/kept_snapshots.h. It is no operator's, but came later.
  kHotPages,    // Of roles/understudy.h. The same.
  kWarmUp,      // Of the same, with many answers.
  kFreshReads,  // The conversation of fresh_asker.h. Only nodes ask this.
  // An operator's again, as in protocol/protocol.h.
  kHandOver,  // With no names, it calls one off.
  kReopen,
  kForgetStandby,
  kLenders,  // Of roles/lenders.h. Only nodes ask this.
};

struct Call {
  Purpose purpose = Purpose::kStatus;
  // If not empty, no other node answers. An address may have passed to one.
  std::string to;
  std::string generation;  // In a handover, the standby's. Otherwise the callee's, from a node.
  // From a node only.
  Member from;
  Epoch epoch{};
  bool votes = false;  // As far as it knows.
  // A switchover's target, the disks that are vouched for, or the node to fetch from.
  Names names;
  bool may_copy = false;     // In that fetch.
  ClusterVersion version{};  // The least after a switchover.
  bool stays = false;        // The caller vouches only until it hangs up.
  Partner cluster{};         // The caller's own, if that is not the callee's.
  Names given_up{};          // Beside the disks: the voters whose logs count as empty.
};

// Proves the secret on a new connection and sends the call.
void place_call(replication::Channel& channel, const replication::Secret& secret, const Call& call,
                Deadline deadline);
Call receive_call(replication::Channel& channel);

// Answers an operator with what `work` returns, or with the SqlError that it throws.
void answer_call(replication::Channel& channel, const std::function<nlohmann::json()>& work);
using Lines = std::list<replication::Channel>;  // Of calls that stay.
// The operator's end of that. Throws runtime::NetworkError, or SqlError if the node refused.
nlohmann::json ask(const runtime::Address& node, const replication::Secret& secret,
                   const Call& call, Deadline deadline, Lines* kept = nullptr);
// Its last step, after place_call().
nlohmann::json receive_answer(replication::Channel& channel, Deadline deadline);

// Runs `ask_one` for each member, many at once, and returns the answers in the same order.
template <typename Ask>
auto ask_each(const std::vector<Member>& members, const Ask& ask_one) {
  constexpr std::size_t kAtOnce = 64;
  using Answer = decltype(ask_one(members.front()));
  for (const Member& member : members) {
    runtime::resolve_ahead(member.host);
  }
  runtime::await_first_look_ups();  // Before any deadline starts.
  std::vector<std::future<Answer>> pending;
  for (const Member& member : members) {
    if (pending.size() >= kAtOnce) {
      pending[pending.size() - kAtOnce].wait();
    }
    pending.push_back(std::async(std::launch::async, [&] { return ask_one(member); }));
  }
  std::vector<Answer> answers(pending.size());
  std::ranges::transform(pending, answers.begin(), [](auto& each) { return each.get(); });
  return answers;
}

}  // namespace baton::cluster
