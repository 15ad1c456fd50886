#include "stream/slot_user.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/schedule_point.h"
#include "catalog/shape.h"
#include "runtime/task.h"
#include "runtime/wait_event.h"
#include "txn/archive_slot.h"

namespace baton::stream {
namespace {

using namespace std::chrono_literals;
using Kind = txn::SlotRequest::Kind;
using Proof = txn::SlotRequest::Proof;
using runtime::Interruptible;

constexpr Duration kRenewalPeriod = 1s;
constexpr Duration kProgressPeriod = 200ms;
constexpr Duration kLongestPause = 50ms;
constexpr Duration kLongestWithoutPrimary = 30s;
constexpr Duration kLongestStandstillAtStart = 5s;

SqlError log_stands_still() {
  return SqlError(sqlstate::kConnectionFailure, "this node is taking no log from the primary")
      .with_detail("Its disk may be full, or may hang.");
}
constexpr Duration kSureClaimLength = txn::kSlotClaimLength - 1s;

bool lacks_primary(const SqlError& error) {
  return error.state == sqlstate::kConnectionFailure && !error.ends_session;
}

std::string checked(const std::string& name) {
  const auto allowed = [](char c) {
    return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '_';
  };
  if (name.empty() || !std::ranges::all_of(name, allowed)) {
    throw SqlError(sqlstate::kInvalidName, "invalid replication slot name \"{}\"", name)
        .with_hint("Use only lower case letters, digits and underscores.");
  }
  if (name.size() > catalog::kMaxNameBytes) {
    throw SqlError(sqlstate::kNameTooLong, "replication slot name \"{}\" is too long", name);
  }
  return name;
}

txn::Slots& slots_to_read(txn::Store& store) {
  if (store.log().is_in_memory()) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "a borrowing replica keeps no log, so it cannot serve a replication slot")
        .with_hint("Connect to the primary, or to another replica.");
  }
  return store.slots();
}

// A replica obeys a cancel only until its request leaves.
bool was_not_sent(txn::Store& store, const SqlError& error) {
  return error.state == sqlstate::kQueryCanceled && !store.is_primary();
}

std::optional<SqlError> try_to_release(txn::Store& store, const txn::SlotRequest& release) {
  try {
    store.slots().perform(release);
    return std::nullopt;
  } catch (const SqlError& error) {
    spdlog::debug("slot {} was released without an answer: {}", release.slot.name, error.message);
    return error;
  }
}

// Returns whether it was answered. One cancel does not stop it, and is left for the statement.
bool release_quietly(txn::Store& store, const txn::SlotRequest& release) {
  const std::optional<SqlError> error = try_to_release(store, release);
  if (!error || !was_not_sent(store, *error)) {
    return !error;
  }
  const bool is_answered = !try_to_release(store, release);
  runtime::Task::current().interrupt(*error);
  return is_answered;
}

}  // namespace

SlotUser::~SlotUser() {
  discard_progress();
  if (has_temporary_) {
    store_.slots().drop_temporary(pid_);
  }
}

Lsn SlotUser::create(const std::string& name, bool temporary, txn::Transaction& waiter,
                     absl::FunctionRef<Lsn()> take_snapshot) {
  has_temporary_ = has_temporary_ || temporary;
  SlotClaim claim(*this, {Kind::kCreate, {.name = checked(name), .temporary = temporary}, pid_});
  try {
    return make_ready(claim, waiter, take_snapshot);
  } catch (const SqlError& error) {
    // A primary drops an unfinished slot of whose maker it has not heard.
    if (error.state != sqlstate::kUndefinedObject) {
      throw;
    }
    throw txn::primary_unavailable().with_detail("It was lost while the slot was being made.");
  }
}

// Only on the primary can a writer be waited for as a lock, and only there can it wait for us.
Lsn SlotUser::make_ready(SlotClaim& claim, txn::Transaction& waiter,
                         absl::FunctionRef<Lsn()> take_snapshot) {
  const TxnId mark = claim.first_reply_.mark;
  const Deadline deadline = waiter.lock_deadline();
  for (Duration pause = 1ms; !store_.slots().has_passed(mark);
       pause = std::min(2 * pause, kLongestPause)) {
    schedule_point("slot.waits_for_writers");
    if (store_.is_primary()) {
      waiter.await_oldest_writer(mark);
    } else if (Clock::now() >= deadline) {
      throw txn::lock_timed_out();
    }
    static constexpr runtime::WaitEvent kWait{"Lock", "transactionid"};
    const runtime::Waiting waiting(kWait);
    runtime::sleep_for(pause, Interruptible::kYes);
    claim.renew_if_due();
  }
  schedule_point("slot.before_snapshot");
  const Lsn start = take_snapshot();
  claim.confirm(start, claim.slot().restart, Lsn{});
  claim.release();
  return start;
}

void SlotUser::drop(const std::string& name, bool wait) {
  while (true) {
    try {
      store_.slots().perform({Kind::kDrop, {.name = checked(name)}, pid_});
      has_news_ = true;
      return;
    } catch (const SqlError& error) {
      if (!wait || error.state != sqlstate::kObjectInUse) {
        throw;
      }
    }
    static constexpr runtime::WaitEvent kWait{"IPC", "ReplicationSlotDrop"};
    const runtime::Waiting waiting(kWait);
    runtime::sleep_for(kLongestPause, Interruptible::kYes);
  }
}

// The claims stay, since a query outside may be reading the same slot.
void SlotUser::rollback_to(const Mark& mark) {
  for (auto& [id, release] : held_) {
    const auto earlier = mark.find(id);
    release.slot.confirmed = earlier != mark.end() ? earlier->second.slot.confirmed : Lsn{};
    release.slot.restart = earlier != mark.end() ? earlier->second.slot.restart : Lsn{};
  }
}

void SlotUser::give_back(const Mark& mark, const Given& kept) {
  const auto held = held_.find(kept.slot);
  if (held == held_.end()) {
    return;
  }
  const txn::Slot earlier = mark.contains(kept.slot) ? mark.at(kept.slot).slot : txn::Slot{};
  txn::Slot& slot = held->second.slot;
  slot.confirmed = std::min(slot.confirmed, std::max(earlier.confirmed, kept.commit));
  slot.restart = std::min(slot.restart, std::max(earlier.restart, kept.restart));
  slot.delivered = std::min(slot.delivered, std::max(earlier.delivered, kept.commit));
}

void SlotUser::release_held(bool with_progress) {
  for (auto& [id, release] : std::exchange(held_, {})) {
    has_news_ = has_news_ || with_progress;
    if (!with_progress) {
      release.slot.confirmed = release.slot.restart = Lsn{};
    }
    release_quietly(store_, release);
  }
}

SlotClaim::SlotClaim(SlotUser& user, const std::string& name, const ConsumersWord& word)
    : SlotClaim(user, {.kind = Kind::kClaim,
                       .slot = {.name = checked(name)},
                       .pid = user.pid_,
                       .proof = word.number == Lsn{} ? Proof::kNone : Proof::kBeingChecked}) {
  if (slot_.confirmed == Lsn{}) {
    throw SqlError(sqlstate::kUndefinedObject, "replication slot \"{}\" does not exist", name);
  }
  require_same_log();
  if (txn::is_in_doubt(slot_, user.store_.log())) {
    lift_doubt(word);
  }
}

SlotClaim::SlotClaim(SlotUser& user, txn::SlotRequest first)
    : user_(user),
      slots_(slots_to_read(user.store_)),
      pid_(user.pid_),
      saved_in_time_(user.store_.log().saved()),
      loss_(first.loss.emplace(txn::epoch_of_last_loss(user.store_.log()))),
      proof_(first.proof),
      first_reply_(slots_.perform(first)),
      slot_(first_reply_.slot),
      reported_(slot_.confirmed),
      logged_(slot_.confirmed) {}

SlotClaim::~SlotClaim() {
  if (!released_ && release_quietly(user_.store_, request(Kind::kRelease))) {
    user_.has_news_ = true;
  }
}

txn::SlotRequest SlotClaim::request(Kind kind) const {
  return {.kind = kind, .slot = slot_, .pid = pid_, .proof = proof_, .loss = loss_};
}

void SlotClaim::require_same_log() const {
  if (txn::epoch_of_last_loss(user_.store_.log()) != loss_) {
    throw SqlError(sqlstate::kConnectionFailure, "the cluster was recovered during this stream")
        .with_hint("Start it again from the consumer's position.");
  }
}

// The outcome is saved before the consumer gets a later commit, whose position would prove nothing.
void SlotClaim::lift_doubt(const ConsumersWord& word) {
  const log::Numbering& numbering = user_.store_.log().numbering();
  const Lsn position = numbering.position_of(word.number);
  if (position > numbering.last_loss()) {
    throw txn::slot_in_doubt(slot_, "Its position is from after the recovery.");
  }
  // A commit's own position is one less than its end.
  if (position + 1 < slot_.delivered || (word.confirms && position < slot_.id)) {
    throw txn::slot_in_doubt(slot_, "It has confirmed more than the position that it gave.");
  }
  if (word.leaves_out_copies) {
    throw txn::slot_in_doubt(slot_, "Its position says nothing of the tables that it has copied.")
        .with_hint(
            "Pass the subscriber's greatest srsublsn to baton_require_position. If that succeeds, "
            "pg_replication_slot_advance lets it go on.");
  }
  if (!lies_between_commits(position)) {
    throw txn::slot_in_doubt(slot_, "Its position is inside a transaction.");
  }
  proof_ = Proof::kChecked;
  slots_.perform(request(Kind::kClaim));
}

// A change's position says nothing of its commit's, which may have been given up.
bool SlotClaim::lies_between_commits(Lsn position) {
  log::Log& log = user_.store_.log();
  log::Reader reader(log, slot_.restart);
  for (Lsn end = slot_.restart; end < position; renew_if_due()) {
    const Lsn limit = log.saved();
    std::span<const log::Record> records;
    runtime::run_blocking([&] { records = reader.next(limit); });
    for (const log::Record& record : records) {
      end = record.end;
      if (end >= position) {
        return end == position || (end == position + 1 && record.type == log::RecordType::kCommit);
      }
    }
    log.wait_saved(end + 1, after(kLongestPause), Interruptible::kYes);
    runtime::yield_point();
  }
  return true;
}

void SlotClaim::confirm(Lsn confirmed, Lsn restart, Lsn last_sent) {
  if (slot_.name == txn::kArchiveSlot) {
    return;
  }
  slot_.confirmed = std::max(slot_.confirmed, confirmed);
  slot_.restart = std::max(slot_.restart, restart);
  last_sent_ = last_sent;
  if (next_delivered_ <= confirmed) {
    const Lsn delivered = last_sent <= confirmed ? last_sent : next_delivered_;
    slot_.delivered = std::max(slot_.delivered, delivered);
    next_delivered_ = last_sent;
  }
}

// Without a primary no log is saved. So new log after the claim has run out shows that there is
// one, which may have given the slot to another.
bool SlotClaim::may_have_passed_on() {
  const Lsn saved = user_.store_.log().saved();
  if (Clock::now() < granted_at_ + kSureClaimLength) {
    saved_in_time_ = saved;
  }
  return saved > saved_in_time_;
}

void SlotClaim::renew_if_due() {
  const bool has_news = slot_.confirmed > reported_;
  if (Clock::now() >= renewed_at_ + (has_news ? kProgressPeriod : kRenewalPeriod)) {
    try_to_renew();
  }
  for (const Deadline limit = after(txn::kSlotClaimLength);
       may_have_passed_on() && !try_to_renew();) {
    if (Clock::now() >= limit) {
      throw txn::primary_unavailable().with_detail("The slot may have passed to another consumer.");
    }
    runtime::sleep_for(kLongestPause, Interruptible::kYes);
  }
}

void SlotClaim::require_primary_lately() {
  if (renewed_at_ > granted_at_ + kLongestWithoutPrimary) {
    throw txn::primary_unavailable().with_detail("This node may be cut off from its cluster.");
  }
  const Lsn saved = user_.store_.log().saved();
  if (std::exchange(own_saved_, saved) != saved || saved >= primarys_saved_) {
    log_moved_at_ = Clock::now();
  } else if (Clock::now() > log_moved_at_ + kLongestWithoutPrimary) {
    throw log_stands_still();
  }
}

void SlotClaim::require_moving_log() const {
  log::Log& log = user_.store_.log();
  if (!log.wait_saved(std::min(primarys_saved_, log.saved() + 1), after(kLongestStandstillAtStart),
                      Interruptible::kYes)) {
    throw log_stands_still();
  }
}

bool SlotClaim::try_to_renew() {
  txn::SlotRequest renewal = request(Kind::kRenew);
  renewal.worth_logging = std::min(last_sent_, slot_.confirmed) > logged_;
  const Deadline sent_at = Clock::now();
  try {
    primarys_saved_ = slots_.perform(renewal).saved;
    logged_ = renewal.worth_logging ? slot_.confirmed : logged_;
    granted_at_ = sent_at;
  } catch (const SqlError& error) {
    if (!lacks_primary(error)) {
      throw;
    }
  }
  reported_ = slot_.confirmed;
  renewed_at_ = Clock::now();
  return granted_at_ == sent_at;
}

Lsn SlotClaim::consumed() const {
  const auto held = user_.held_.find(slot_.id);
  return held == user_.held_.end() ? slot_.confirmed
                                   : std::max(slot_.confirmed, held->second.slot.confirmed);
}

void SlotClaim::hand_over(Lsn confirmed, Lsn restart, Lsn last_given) {
  txn::Slot& held = user_.held_.try_emplace(slot_.id, request(Kind::kRelease)).first->second.slot;
  held.confirmed = std::max(held.confirmed, confirmed);
  held.restart = std::max(held.restart, restart);
  held.delivered = std::max(held.delivered, last_given);
  ++user_.reads_;
  released_ = true;
}

void SlotClaim::release() {
  if (std::exchange(released_, true)) {
    return;
  }
  if (const std::optional<SqlError> error = try_to_release(user_.store_, request(Kind::kRelease))) {
    if (was_not_sent(user_.store_, *error)) {
      slot_.confirmed = slot_.restart = Lsn{};  // That also frees an unfinished slot's name.
      release_quietly(user_.store_, request(Kind::kRelease));
    }
    throw SqlError(*error);
  }
  user_.has_news_ = true;
}

}  // namespace baton::stream
