// Makes, lends and drops the slots of change streams, from any node. Thread-safe.
//
// The primary decides everything about a lasting slot, and a replica passes requests on to it. A
// slot has one user in the whole cluster, since a second would confirm changes that the first has
// not had. A user on another node keeps its claim by renewing it. The log says which slots have
// such a user, and a new primary keeps those for it for as long as a claim lasts.
//
// After commits may have been given up, every older slot is in doubt: its consumer may have some of
// them. Such a slot keeps its log, but neither moves nor gives anything until the consumer has
// shown that it has none.
//
// An error means that the request changed nothing that a user can tell. If that is not known, the
// error is 08007, which ends the session with no reply.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "txn/slot_table.h"

namespace baton::txn {

struct Core;

inline constexpr std::size_t kMaxSlots = 100;
inline constexpr Duration kSlotClaimLength = std::chrono::seconds(5);

struct SlotRequest {
  enum class Kind : std::uint8_t {
    kCreate,   // Claims it too. It is ready once a position has been confirmed.
    kClaim,    // This and the next two also take the consumer's progress.
    kRenew,    // Does not wait for anything to be saved.
    kRelease,  // A slot that is not ready is dropped.
    kDrop,
    kMark,  // Inside: the primary's part in making a temporary slot.
  };

  // That the consumer has no commit that was given up.
  enum class Proof : std::uint8_t { kNone, kBeingChecked, kChecked };

  Kind kind;
  Slot slot;  // Its name, its ID if that is known, and the consumer's progress.
  std::int32_t pid = 0;
  // For kRenew: whether to log the progress. Doing so every time would keep an idle log moving.
  bool worth_logging = false;
  Proof proof = Proof::kNone;
  // The last loss that the log had when the asker began to read it. By default, its last loss now.
  std::optional<Epoch> loss;
};

struct SlotReply {
  Slot slot;
  // For kCreate. Any snapshot in which this ID and all below it have finished can start the slot.
  TxnId mark{};
  Lsn saved{};  // On the node that answered.
};

struct SlotStatus {
  Slot slot;
  std::optional<std::int32_t> user;  // A replica knows only of its own sessions.
  std::int64_t bytes_to_limit = 0;
};

// The epoch that followed the last loss of commits, or zero.
Epoch epoch_of_last_loss(const log::Log& log);
bool is_in_doubt(const Slot& slot, const log::Log& log);

// 55000. `why` says what the consumer has failed to show.
SqlError slot_in_doubt(const Slot& slot, std::string_view why);
// 08006.
SqlError primary_unavailable();
// 08007.
SqlError slot_outcome_unknown();

class Slots {
 public:
  // Carries a request to answer() on the primary, and returns the reply. Throws
  // slot_outcome_unknown() if the request may have arrived and no reply has, and any other error
  // only if it has not.
  using Forwarder = std::function<std::string(const std::string&)>;

  Slots(Core& core, std::string_view encoded);

  SlotTable& table() { return table_; }

  // Throws 42704 if there is no such slot, 55006 if another session has it, and 55000 if it is
  // lost, or in doubt with no proof. Waits until the outcome is saved.
  SlotReply perform(SlotRequest request);
  std::vector<SlotStatus> list();
  void drop_temporary(std::int32_t pid);
  // Whether new snapshots on this node can start the slot.
  bool has_passed(TxnId mark);

  // Call just before this node becomes the primary.
  void inherit_claims();
  // On a primary: when an archiver last had its claim granted, or else when this node took over.
  Deadline archive_claimed() const { return archive_claimed_; }
  void set_forwarder(Forwarder forwarder);
  std::string answer(std::string_view request);

  // Gives up the slots that keep too much log, and those whose maker has gone. Call before each
  // checkpoint, since nothing else releases log.
  void enforce_limit();

 private:
  struct User {
    std::uint64_t node;  // Zero for an earlier primary's borrower that has yet to renew.
    std::int32_t pid;
    bool operator==(const User&) const = default;
  };
  struct Claim {
    User user;
    Deadline until;
    Lsn confirmed{};  // Ahead of the slot's, if that was not worth logging.
  };

  bool means_temporary(const SlotRequest& request);
  SlotReply ask_primary(const SlotRequest& request);
  SlotReply forward(const SlotRequest& request);
  SlotReply create_temporary(const SlotRequest& request);
  SlotReply serve(const SlotRequest& request, User user, Deadline deadline);
  SlotReply decide(const SlotRequest& request, User user);
  void check_can_add(const std::string& name) REQUIRES_LOCK(mutex_);
  TxnId make_mark();
  Slot claim(const SlotRequest& request, User user) REQUIRES_LOCK(mutex_);
  bool may_move(const SlotRequest& request, Slot& slot) REQUIRES_LOCK(mutex_);
  const Claim* find_claim(const Slot& slot) const REQUIRES_LOCK(mutex_);
  void drop_abandoned() REQUIRES_LOCK(mutex_);

  Core& core_;
  SlotTable table_;
  const std::uint64_t node_;  // Random.
  std::atomic<Deadline> archive_claimed_ = Clock::now();

  runtime::Mutex mutex_;  // Guards the rest, and is held to change table_.
  std::map<Slot::Key, Claim> claims_ GUARDED_BY_LOCK(mutex_);
  Forwarder forwarder_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::txn
