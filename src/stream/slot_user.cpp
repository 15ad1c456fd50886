#include "stream/slot_user.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/schedule_point.h"
#include "catalog/shape.h"
#include "runtime/task.h"
#include "runtime/wait_event.h"

namespace baton::stream {
namespace {

using namespace std::chrono_literals;
using Kind = txn::SlotRequest::Kind;
using runtime::Interruptible;

constexpr Duration kRenewalPeriod = 1s;
constexpr Duration kProgressPeriod = 200ms;
constexpr Duration kLongestPause = 50ms;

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

}  // namespace

SlotUser::~SlotUser() {
  if (has_temporary_) {
    store_.slots().drop_temporary(pid_);
  }
}

Lsn SlotUser::create(const std::string& name, bool temporary,
                     absl::FunctionRef<Lsn()> take_snapshot) {
  has_temporary_ = has_temporary_ || temporary;
  SlotClaim claim(*this, {Kind::kCreate, {.name = checked(name), .temporary = temporary}, pid_});
  try {
    return make_ready(claim, take_snapshot);
  } catch (const SqlError& error) {
    // A primary drops an unfinished slot of whose maker it has not heard.
    if (error.state != sqlstate::kUndefinedObject) {
      throw;
    }
    throw txn::primary_unavailable().with_detail("It was lost while the slot was being made.");
  }
}

Lsn SlotUser::make_ready(SlotClaim& claim, absl::FunctionRef<Lsn()> take_snapshot) {
  for (Duration pause = 1ms; !store_.slots().has_passed(claim.first_reply_.mark);
       pause = std::min(2 * pause, kLongestPause)) {
    schedule_point("slot.waits_for_writers");
    static constexpr runtime::WaitEvent kWait{"Lock", "transactionid"};
    const runtime::Waiting waiting(kWait);
    runtime::sleep_for(pause, Interruptible::kYes);
    claim.renew_if_due();
  }
  schedule_point("slot.before_snapshot");
  const Lsn start = take_snapshot();
  claim.confirm(start, claim.slot().restart, start);
  claim.release();
  return start;
}

void SlotUser::drop(const std::string& name, bool wait) {
  while (true) {
    try {
      store_.slots().perform({Kind::kDrop, {.name = checked(name)}, pid_});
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

SlotClaim::SlotClaim(SlotUser& user, const std::string& name)
    : SlotClaim(user, {Kind::kClaim, {.name = checked(name)}, user.pid_}) {
  if (slot_.confirmed == Lsn{}) {
    throw SqlError(sqlstate::kUndefinedObject, "replication slot \"{}\" does not exist", name);
  }
}

SlotClaim::SlotClaim(SlotUser& user, const txn::SlotRequest& first)
    : slots_(user.store_.slots()),
      pid_(user.pid_),
      first_reply_(slots_.perform(first)),
      slot_(first_reply_.slot),
      reported_(slot_.confirmed),
      logged_(slot_.confirmed) {}

SlotClaim::~SlotClaim() {
  try {
    release();
  } catch (const SqlError& error) {
    spdlog::debug("slot {} was released without an answer: {}", slot_.name, error.message);
  }
}

void SlotClaim::confirm(Lsn confirmed, Lsn restart, Lsn last_sent) {
  slot_.confirmed = std::max(slot_.confirmed, confirmed);
  slot_.restart = std::max(slot_.restart, restart);
  last_sent_ = last_sent;
}

void SlotClaim::renew_if_due() {
  const bool has_news = slot_.confirmed > reported_;
  if (Clock::now() < renewed_at_ + (has_news ? kProgressPeriod : kRenewalPeriod)) {
    return;
  }
  const bool worth_logging = std::min(last_sent_, slot_.confirmed) > logged_;
  try {
    slots_.perform({Kind::kRenew, slot_, pid_, worth_logging});
    logged_ = worth_logging ? slot_.confirmed : logged_;
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kConnectionFailure || error.ends_session) {
      throw;
    }
  }
  reported_ = slot_.confirmed;
  renewed_at_ = Clock::now();
}

void SlotClaim::release() {
  if (!std::exchange(released_, true)) {
    slots_.perform({Kind::kRelease, slot_, pid_});
  }
}

}  // namespace baton::stream
