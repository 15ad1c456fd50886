#include "txn/slots.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <random>

#include "base/error.h"
#include "txn/core.h"
#include "txn/retention.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;
using Kind = SlotRequest::Kind;

// How long the primary keeps a replica's request waiting for its record to be saved.
constexpr Duration kForwardedWait = 1s;

std::uint64_t random_node() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

// Its consumer may have been given commits that are now lost.
bool predates_loss(const Slot& slot, const log::Log& log) {
  return slot.id <= log.numbering().last_loss();
}

SqlError lost_slot(const Slot& slot, const log::Log& log) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  "can no longer get changes from replication slot \"{}\"", slot.name)
      .with_detail(predates_loss(slot, log)
                       ? "The slot was invalidated, because the cluster was recovered and may have "
                         "lost commits."
                       : "The slot was invalidated, because the log that it kept passed the limit.")
      .with_hint("Drop the slot, and start the consumer again from a new copy of the tables.");
}

void encode_error(const SqlError& error, ByteWriter& out) {
  out.sized(error.state.code).sized(error.message).sized(error.detail).sized(error.hint);
}

SqlError decode_error(ByteReader& in) {
  const std::string_view code = in.sized();
  for (const SqlState known :
       {sqlstate::kUndefinedObject, sqlstate::kObjectInUse, sqlstate::kDuplicateObject,
        sqlstate::kObjectNotInPrerequisiteState, sqlstate::kConfigurationLimitExceeded}) {
    if (code == known.code) {
      SqlError error(known, "{}", in.sized());
      error.detail = in.sized();
      error.hint = in.sized();
      return error;
    }
  }
  return primary_unavailable();
}

}  // namespace

SqlError primary_unavailable() {
  return {sqlstate::kConnectionFailure, "the primary, which keeps the slots, is not available"};
}

Slots::Slots(Core& core, std::string_view encoded)
    : core_(core), table_(core.log, encoded), node_(random_node()) {}

SlotReply Slots::perform(const SlotRequest& request) {
  if (request.kind == Kind::kCreate) {
    return request.slot.temporary ? create_temporary(request) : ask_primary(request);
  }
  const std::optional<Slot> known = table_.find(request.slot.name);
  return known && known->temporary ? serve(request, {node_, request.pid}, kNever)
                                   : ask_primary(request);
}

SlotReply Slots::ask_primary(const SlotRequest& request) {
  const User user{node_, request.pid};
  if (core_.order.leading()) {
    return serve(request, user, kNever);
  }
  if (request.kind == Kind::kRelease || request.kind == Kind::kDrop) {
    const std::scoped_lock lock(mutex_);
    if (const Claim* own = find_claim(request.slot.name); own != nullptr && own->user == user) {
      claims_.erase(request.slot.name);
    }
  }
  const SlotReply reply = forward(request);
  if (request.kind <= Kind::kRenew) {
    const std::scoped_lock lock(mutex_);
    claims_[request.slot.name] = {user, after(kSlotClaimLength), reply.slot.confirmed};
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
  bytes = forwarder(bytes);
  ByteReader in(bytes);
  if (!in.varint<bool>()) {
    throw decode_error(in);
  }
  return {Slot::decode(in), in.varint<TxnId>(), in.varint<Lsn>()};
}

std::string Slots::answer(std::string_view request) {
  std::string bytes;
  ByteWriter out(bytes);
  try {
    ByteReader in(request);
    const std::uint64_t node = in.varint();
    const SlotRequest decoded{in.varint<Kind>(), Slot::decode(in), in.varint<std::int32_t>(),
                              in.varint<bool>()};
    if (!core_.order.leading()) {
      throw primary_unavailable();
    }
    const SlotReply reply = serve(decoded, {node, decoded.pid}, after(kForwardedWait));
    reply.slot.encode(out.varint(true));
    out.varint(reply.mark).varint(reply.saved);
  } catch (const SqlError& error) {
    encode_error(error, out.varint(false));
  }
  return bytes;
}

// The slot keeps this node's log before the primary picks the later place where it starts.
SlotReply Slots::create_temporary(const SlotRequest& request) {
  SlotRequest step = request;
  {
    const std::scoped_lock lock(mutex_);
    check_can_add(request.slot.name);
    step.slot = table_.add_temporary(request.slot.name, core_.log.saved());
    claims_[request.slot.name] = {{node_, request.pid}, kNever};
  }
  try {
    const SlotReply marked = ask_primary({Kind::kMark});
    step.kind = Kind::kClaim;
    step.slot.restart = marked.slot.restart;
    return {perform(step).slot, marked.mark};
  } catch (const SqlError&) {
    const std::scoped_lock lock(mutex_);
    table_.erase(step.slot);
    claims_.erase(request.slot.name);
    throw;
  }
}

SlotReply Slots::serve(const SlotRequest& request, User user, Deadline deadline) {
  const SlotReply reply = decide(request, user);
  if (request.kind == Kind::kRenew || reply.slot.temporary) {
    return reply;
  }
  try {
    if (!core_.log.wait_saved(core_.log.appended(), deadline, runtime::Interruptible::kYes)) {
      throw primary_unavailable();
    }
  } catch (const SqlError&) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(claims_, [&](const auto& entry) {
      return entry.first == request.slot.name && entry.second.user == user;
    });
    throw;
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
    claims_.erase(name);  // Any was on an earlier slot of that name.
    table_.add(name);
    return {claim(request, user), make_mark()};
  }
  const Slot slot = claim(request, user);
  if (request.kind == Kind::kDrop || (request.kind == Kind::kRelease && slot.confirmed == Lsn{})) {
    table_.erase(slot);
    claims_.erase(name);
  } else if (request.kind == Kind::kRelease && !slot.temporary) {
    claims_.erase(name);
  }
  return {.slot = slot, .saved = core_.log.saved()};
}

void Slots::check_can_add(const std::string& name) {
  drop_abandoned();
  if (table_.find(name)) {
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
  core_.order.append_commit(mark, false);
  return mark;
}

bool Slots::has_passed(TxnId mark) { return core_.order.published()->xmin() > mark; }

Slot Slots::claim(const SlotRequest& request, User user) {
  const Slot& told = request.slot;
  std::optional<Slot> slot = table_.find(told.name);
  if (!slot || (told.id != Lsn{} && told.id != slot->id)) {
    throw SqlError(sqlstate::kUndefinedObject, "replication slot \"{}\" does not exist", told.name);
  }
  if (const Claim* other = find_claim(told.name); other != nullptr && other->user != user) {
    throw SqlError(sqlstate::kObjectInUse, "replication slot \"{}\" is active for PID {}",
                   told.name, other->user.pid);
  }
  slot->lost = slot->lost || predates_loss(*slot, core_.log);
  if (slot->lost && request.kind < Kind::kRelease) {
    throw lost_slot(*slot, core_.log);
  }
  const bool moves =
      !slot->lost && (told.confirmed > slot->confirmed || told.restart > slot->restart);
  const bool must_log =
      request.kind != Kind::kRenew || request.worth_logging || told.restart > slot->restart;
  if (moves) {
    slot->confirmed = std::max(slot->confirmed, told.confirmed);
    slot->restart = std::max(slot->restart, told.restart);
    if (must_log) {
      table_.put(*slot);
    }
  }
  claims_[told.name] = {user, user.node == node_ ? kNever : after(kSlotClaimLength),
                        slot->confirmed};
  return *slot;
}

const Slots::Claim* Slots::find_claim(const std::string& name) const {
  const auto found = claims_.find(name);
  return found != claims_.end() && found->second.until > Clock::now() ? &found->second : nullptr;
}

std::vector<SlotStatus> Slots::list() {
  std::vector<SlotStatus> listed;
  {
    const std::scoped_lock lock(mutex_);
    for (const Slot& slot : table_.list()) {
      SlotStatus& status = listed.emplace_back(SlotStatus{slot});
      status.slot.lost =
          slot.lost || slot.restart < core_.log.oldest() || predates_loss(slot, core_.log);
      status.bytes_to_limit = room_left(core_, slot);
      if (const Claim* claim = find_claim(slot.name)) {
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
    const Claim* claim = find_claim(slot.name);
    if (slot.temporary && claim != nullptr && claim->user.pid == pid) {
      table_.erase(slot);
      claims_.erase(slot.name);
    }
  }
}

void Slots::set_forwarder(Forwarder forwarder) {
  const std::scoped_lock lock(mutex_);
  forwarder_ = std::move(forwarder);
}

void Slots::drop_abandoned() {
  for (const Slot& slot : table_.list()) {
    if (core_.order.leading() && slot.confirmed == Lsn{} && find_claim(slot.name) == nullptr) {
      table_.erase(slot);
    }
  }
}

void Slots::enforce_limit() {
  const std::scoped_lock lock(mutex_);
  drop_abandoned();
  for (Slot& slot : table_.list()) {
    const bool too_old = room_left(core_, slot) < 0;
    if ((slot.temporary || core_.order.leading()) && !slot.lost &&
        (too_old || predates_loss(slot, core_.log))) {
      spdlog::warn("slot {} {}, and is invalidated", slot.name,
                   too_old ? "keeps more log than the limit" : "is from before a recovery");
      slot.lost = true;
      table_.put(slot);
    }
  }
  table_.release_log();
}

}  // namespace baton::txn
