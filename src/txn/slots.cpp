#include "txn/slots.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <random>

#include "base/error.h"
#include "txn/archive_slot.h"
#include "txn/core.h"
#include "txn/forwarded.h"
#include "txn/retention.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;
using Kind = SlotRequest::Kind;

// How long the primary keeps a replica's request waiting for its record to be saved.
constexpr Duration kForwardedWait = 1s;
// How long a request that was cancelled may still turn out to be saved.
constexpr Duration kCancelledGrace = 1s;

// Until it is known whether an earlier primary's borrower is still there. No client sees it.
constexpr SqlState kAskAgain = sqlstate::kLockNotAvailable;
constexpr Duration kAskAgainAfter = 50ms;

// Other requests leave at most a claim, or a slot that is not ready, and both lapse by themselves.
bool has_lasting_effect(const SlotRequest& request) {
  return request.kind == Kind::kDrop ||
         (request.kind == Kind::kRelease && request.slot.confirmed != Lsn{});
}

std::uint64_t random_node() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

SqlError lost_slot(const Slot& slot) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  "can no longer get changes from replication slot \"{}\"", slot.name)
      .with_detail("The slot was invalidated, because the log that it kept passed the limit.")
      .with_hint("Drop the slot, and start the consumer again from a new copy of the tables.");
}

}  // namespace

Epoch epoch_of_last_loss(const log::Log& log) {
  const log::Numbering& numbering = log.numbering();
  const Lsn after = numbering.last_loss() + 1;
  return log::Numbering::latest_loss_before(Lsn{numbering.number_of(after) - after});
}

bool is_in_doubt(const Slot& slot, const log::Log& log) {
  return std::max(slot.id, slot.cleared) <= log.numbering().last_loss();
}

SqlError slot_in_doubt(const Slot& slot, std::string_view why) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  "the consumer of replication slot \"{}\" may have commits that were given up "
                  "when the cluster was recovered",
                  slot.name)
      .with_detail(std::string(why))
      .with_hint(
          "Give the position of the last commit that the consumer has to START_REPLICATION or "
          "pg_replication_slot_advance. Otherwise drop the slot, and start the consumer again from "
          "a new copy of the tables.");
}

SqlError primary_unavailable() {
  return {sqlstate::kConnectionFailure, "the primary, which keeps the slots, is not available"};
}

SqlError slot_outcome_unknown() {
  return SqlError(sqlstate::kTransactionResolutionUnknown,
                  "the outcome of a change to a slot is unknown")
      .fatal();
}

Slots::Slots(Core& core, std::string_view encoded)
    : core_(core), table_(core.log, encoded), node_(random_node()) {}

SlotReply Slots::perform(SlotRequest request) {
  request.loss = request.loss.value_or(epoch_of_last_loss(core_.log));
  if (request.kind == Kind::kCreate) {
    return request.slot.temporary ? create_temporary(request) : ask_primary(request);
  }
  while (!means_temporary(request)) {
    try {
      return ask_primary(request);
    } catch (const SqlError& error) {
      if (error.state != kAskAgain) {
        throw;
      }
    }
    runtime::sleep_for(kAskAgainAfter, runtime::Interruptible::kYes);
  }
  SlotRequest local = request;
  local.slot.temporary = true;
  return decide(local, {node_, request.pid});
}

// Where a temporary slot and a lasting one share a name, only its maker means the temporary one.
bool Slots::means_temporary(const SlotRequest& request) {
  if (request.slot.id != Lsn{}) {
    return request.slot.temporary;
  }
  const std::scoped_lock lock(mutex_);
  const std::optional<Slot> temporary = table_.find(request.slot.name, true);
  const Claim* claim = temporary ? find_claim(*temporary) : nullptr;
  return claim != nullptr && (claim->user.pid == request.pid || !table_.find(request.slot.name));
}

SlotReply Slots::ask_primary(const SlotRequest& request) {
  const User user{node_, request.pid};
  if (core_.order.leading()) {
    return serve(request, user, kNever);
  }
  if (request.kind == Kind::kRelease || request.kind == Kind::kDrop) {
    const std::scoped_lock lock(mutex_);
    if (const Claim* own = find_claim(request.slot); own != nullptr && own->user == user) {
      claims_.erase(request.slot.key());
    }
  }
  const SlotReply reply = forward(request);
  if (request.kind <= Kind::kRenew) {
    const std::scoped_lock lock(mutex_);
    claims_[request.slot.key()] = {user, after(kSlotClaimLength), reply.slot.confirmed};
  }
  return reply;
}

SlotReply Slots::forward(const SlotRequest& request) {
  std::unique_lock lock(mutex_);
  const Forwarder forwarder = forwarder_;
  lock.unlock();
  if (!forwarder) {
    throw primary_unavailable();
  }
  std::string bytes;
  ByteWriter out(bytes);
  request.slot.encode(out.varint(node_).varint(request.kind));
  out.varint(request.pid).varint(request.worth_logging);
  out.varint(request.proof).varint(request.loss.value_or(Epoch{}));
  try {
    bytes = forwarder(bytes);
    ByteReader in = read_forwarded(bytes, primary_unavailable());
    return {Slot::decode(in), in.varint<TxnId>(), in.varint<Lsn>()};
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kTransactionResolutionUnknown && !has_lasting_effect(request)) {
      throw primary_unavailable();
    }
    throw;
  }
}

std::string Slots::answer(std::string_view request) {
  const Deadline deadline = after(kForwardedWait);
  return answer_forwarded(core_, deadline, [&](ByteWriter& out) {
    ByteReader in(request);
    const std::uint64_t node = in.varint();
    const SlotRequest decoded{in.varint<Kind>(),
                              Slot::decode(in),
                              in.varint<std::int32_t>(),
                              in.varint<bool>(),
                              in.varint<SlotRequest::Proof>(),
                              in.varint<Epoch>()};
    const SlotReply reply = serve(decoded, {node, decoded.pid}, deadline);
    reply.slot.encode(out);
    out.varint(reply.mark).varint(reply.saved);
  });
}

// The slot keeps this node's log before the primary picks the later place where it starts.
SlotReply Slots::create_temporary(const SlotRequest& request) {
  SlotRequest step = request;
  {
    const std::scoped_lock lock(mutex_);
    check_can_add(request.slot.name);
    step.slot = table_.add_temporary(request.slot.name, core_.log.saved());
    claims_[request.slot.key()] = {{node_, request.pid}, kNever};
  }
  try {
    const SlotReply marked = ask_primary({Kind::kMark});
    step.kind = Kind::kClaim;
    step.slot.restart = marked.slot.restart;
    return {perform(step).slot, marked.mark};
  } catch (const SqlError&) {
    const std::scoped_lock lock(mutex_);
    table_.erase(step.slot);
    claims_.erase(request.slot.key());
    throw;
  }
}

SlotReply Slots::serve(const SlotRequest& request, User user, Deadline deadline) {
  SlotReply reply;
  try {
    reply = decide(request, user);
  } catch (const SqlError&) {
    if (!table_.await_saved(deadline)) {  // A refusal shows the slots as they are now.
      throw primary_unavailable();
    }
    throw;
  }
  if (request.kind == Kind::kRenew) {
    return reply;
  }
  const Lsn position = core_.log.appended();
  try {
    if (!core_.log.wait_saved(position, deadline, runtime::Interruptible::kYes)) {
      throw primary_unavailable();
    }
  } catch (const SqlError&) {
    if (!has_lasting_effect(request)) {
      const std::scoped_lock lock(mutex_);
      if (const Claim* claim = find_claim(request.slot); claim != nullptr && claim->user == user) {
        claims_.erase(request.slot.key());
      }
      throw;
    }
    if (!core_.log.wait_saved(position, std::min(deadline, after(kCancelledGrace)),
                              runtime::Interruptible::kNo)) {
      throw slot_outcome_unknown();
    }
  }
  table_.release_log();
  return reply;
}

SlotReply Slots::decide(const SlotRequest& request, User user) {
  const std::string& name = request.slot.name;
  const std::scoped_lock lock(mutex_);
  if (request.kind == Kind::kMark) {
    return {{.restart = core_.log.appended()}, make_mark()};
  }
  if (request.kind == Kind::kCreate) {
    check_can_add(name);
    claims_.erase(request.slot.key());  // Any was on an earlier slot of that name.
    table_.add(name);
    return {claim(request, user), make_mark()};
  }
  const Slot slot = claim(request, user);
  if (request.kind == Kind::kDrop || (request.kind == Kind::kRelease && slot.confirmed == Lsn{})) {
    table_.erase(slot);
    claims_.erase(slot.key());
  } else if (request.kind == Kind::kRelease && !slot.temporary) {
    claims_.erase(slot.key());
  }
  return {.slot = slot, .saved = core_.log.saved()};
}

void Slots::check_can_add(const std::string& name) {
  drop_abandoned();
  if (table_.find(name) || table_.find(name, true)) {
    throw SqlError(sqlstate::kDuplicateObject, "replication slot \"{}\" already exists", name);
  }
  if (table_.list().size() >= kMaxSlots) {
    throw SqlError(sqlstate::kConfigurationLimitExceeded, "all {} replication slots are in use",
                   kMaxSlots);
  }
}

// Whoever gets a later ID logs all its pieces and shapes after the slot's start. The mark is itself
// an ended transaction, so that the wait for those before it also ends after a failover.
TxnId Slots::make_mark() {
  core_.logged_shapes.start_afresh();
  const TxnId mark = core_.order.assign_id();
  core_.order.append_commit(mark);
  return mark;
}

bool Slots::has_passed(TxnId mark) { return core_.order.published()->horizon() > mark; }

Slot Slots::claim(const SlotRequest& request, User user) {
  const Slot& told = request.slot;
  std::optional<Slot> slot = table_.find(told.name, told.temporary);
  if (!slot || (told.id != Lsn{} && told.id != slot->id)) {
    throw SqlError(sqlstate::kUndefinedObject, "replication slot \"{}\" does not exist", told.name);
  }
  // An archiver has no session that an operator could end first.
  const bool overrides = request.kind == Kind::kDrop && told.name == kArchiveSlot && user.pid != 0;
  const Claim* other = overrides ? nullptr : find_claim(told);
  if (other != nullptr && other->user == User{}) {
    // Only the one that had the claim renews or releases it.
    if (request.kind != Kind::kRenew && request.kind != Kind::kRelease) {
      throw SqlError(kAskAgain, "replication slot \"{}\" may be active", told.name);
    }
  } else if (other != nullptr && other->user != user) {
    throw SqlError(sqlstate::kObjectInUse, "replication slot \"{}\" is active for PID {}",
                   told.name, other->user.pid);
  }
  const Lsn was_cleared = slot->cleared;
  const bool moves = may_move(request, *slot) &&
                     (told.confirmed > slot->confirmed || told.restart > slot->restart);
  const bool must_log =
      request.kind != Kind::kRenew || request.worth_logging || told.restart > slot->restart;
  const bool lent = user.node != node_ && request.kind < Kind::kRelease;
  const bool changes_hands = std::exchange(slot->lent, lent) != lent;
  if (moves) {
    slot->confirmed = std::max(slot->confirmed, told.confirmed);
    slot->restart = std::max(slot->restart, told.restart);
    slot->delivered = std::max(slot->delivered, told.delivered);
  }
  if ((moves && must_log) || changes_hands || slot->cleared != was_cleared) {
    table_.put(*slot);
  }
  claims_[told.key()] = {user, user.node == node_ ? kNever : after(kSlotClaimLength),
                         slot->confirmed};
  if (told.name == kArchiveSlot) {
    archive_claimed_ = Clock::now();
  }
  return *slot;
}

// Lifts the doubt if the request proves it wrong. Throws if the request needs what it cannot have.
bool Slots::may_move(const SlotRequest& request, Slot& slot) {
  using Proof = SlotRequest::Proof;
  const bool wants_use = request.kind < Kind::kRelease;
  if (slot.lost) {
    return wants_use ? throw lost_slot(slot) : false;
  }
  // Otherwise the asker's positions may mean other commits here.
  const bool has_our_log = request.loss == epoch_of_last_loss(core_.log);
  if (has_our_log && request.proof == Proof::kChecked && is_in_doubt(slot, core_.log)) {
    slot.cleared = core_.log.appended();
    spdlog::info("the consumer of slot {} has no commit that was given up, and goes on", slot.name);
  }
  if (has_our_log && !is_in_doubt(slot, core_.log)) {
    return true;
  }
  const bool is_refused = wants_use ? !has_our_log || request.proof == Proof::kNone
                                    : request.slot.confirmed > slot.confirmed;
  if (is_refused) {
    claims_.erase(slot.key());
    throw has_our_log ? slot_in_doubt(slot, "It gave no position.") : primary_unavailable();
  }
  return false;
}

const Slots::Claim* Slots::find_claim(const Slot& slot) const {
  const auto found = claims_.find(slot.key());
  return found != claims_.end() && found->second.until > Clock::now() ? &found->second : nullptr;
}

std::vector<SlotStatus> Slots::list() {
  std::vector<SlotStatus> listed;
  {
    const std::scoped_lock lock(mutex_);
    for (const Slot& slot : table_.list()) {
      SlotStatus& status = listed.emplace_back(SlotStatus{slot});
      status.slot.lost = slot.lost || slot.restart < core_.log.oldest();
      status.bytes_to_limit = room_left(core_, slot);
      if (const Claim* claim = find_claim(slot); claim != nullptr && claim->user != User{}) {
        status.user = claim->user.pid;
        status.slot.confirmed = std::max(slot.confirmed, claim->confirmed);
      }
    }
  }
  table_.await_saved(kNever);
  return listed;
}

void Slots::drop_temporary(std::int32_t pid) {
  const std::scoped_lock lock(mutex_);
  for (const Slot& slot : table_.list()) {
    const Claim* claim = find_claim(slot);
    if (slot.temporary && claim != nullptr && claim->user.pid == pid) {
      table_.erase(slot);
      claims_.erase(slot.key());
    }
  }
}

void Slots::inherit_claims() {
  archive_claimed_ = Clock::now();
  const std::scoped_lock lock(mutex_);
  for (const Slot& slot : table_.list()) {
    if (slot.lent) {
      const Claim* own = find_claim(slot);
      claims_[slot.key()] = {own != nullptr ? own->user : User{}, after(kSlotClaimLength),
                             slot.confirmed};
    }
  }
}

void Slots::set_forwarder(Forwarder forwarder) {
  const std::scoped_lock lock(mutex_);
  forwarder_ = std::move(forwarder);
}

void Slots::drop_abandoned() {
  for (Slot& slot : table_.list()) {
    if (!core_.order.leading() || find_claim(slot) != nullptr) {
      continue;
    }
    if (slot.confirmed == Lsn{}) {
      table_.erase(slot);
    } else if (std::exchange(slot.lent, false)) {
      table_.put(slot);
    }
  }
}

void Slots::enforce_limit() {
  const std::scoped_lock lock(mutex_);
  drop_abandoned();
  for (Slot& slot : table_.list()) {
    if ((slot.temporary || core_.order.leading()) && !slot.lost && room_left(core_, slot) < 0) {
      spdlog::warn("slot {} keeps more log than the limit, and is invalidated", slot.name);
      slot.lost = true;
      table_.put(slot);
    }
  }
  table_.release_log();
}

}  // namespace baton::txn
