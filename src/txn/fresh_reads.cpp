#include "txn/fresh_reads.h"

#include "base/error.h"
#include "base/forms.h"
#include "runtime/wait_event.h"
#include "txn/read_lease.h"
#include "txn/store.h"

namespace baton::txn {
namespace {

constexpr Duration kPauseBetweenLooksAtRole = std::chrono::milliseconds(50);

SqlError not_fresh(std::string detail) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  "this replica could not give a fresh read in time")
      .with_detail(std::move(detail))
      .with_hint("Use another node.");
}

}  // namespace

void FreshReads::await(Deadline deadline) {
  if (store_.is_primary()) {
    return;
  }
  if (!admits(store_.log().version(), NewForm::kFreshReads)) {
    throw unsupported("baton.fresh_reads on a replica before cluster version 6");
  }
  const std::uint64_t round = begun_.load() + 1;
  wanted_.advance(round);
  {
    static constexpr runtime::WaitEvent kWait{"IPC", "FreshRead"};
    const runtime::Waiting waiting(kWait);
    while (!answered_.wait(round, std::min(deadline, after(kPauseBetweenLooksAtRole)),
                           runtime::Interruptible::kYes)) {
      if (store_.is_primary()) {
        return;
      }
      if (Clock::now() >= deadline) {
        throw not_fresh("No primary has answered it.");
      }
    }
  }
  if (!await_numbered(store_, number_.load(), deadline)) {
    throw not_fresh("It has not replayed as far as the primary has saved.");
  }
}

std::optional<FreshReads::Round> FreshReads::begin_round(Deadline deadline) {
  if (!wanted_.wait(answered_.value() + 1, deadline, runtime::Interruptible::kNo)) {
    return std::nullopt;
  }
  return Round{++begun_};
}

void FreshReads::answer(Round round, Lsn number) {
  number_ = number;
  answered_.advance(raw(round));
}

std::optional<Lsn> FreshReads::tell(Deadline deadline) {
  if (!store_.is_primary()) {
    return std::nullopt;
  }
  ReadLease& lease = store_.read_lease();
  const Lsn number = store_.log().numbering().number_of(store_.published());
  return lease.await_confirmation(lease.next_round(), deadline) ? std::optional(number)
                                                                : std::nullopt;
}

// A replica learns of a recovery from its log, so what the number means can change meanwhile.
bool await_numbered(Store& store, Lsn number, Deadline deadline) {
  constexpr Duration kStep = std::chrono::milliseconds(250);
  const log::Numbering& numbering = store.log().numbering();
  static constexpr runtime::WaitEvent kWait{"Client", "WaitForWalReplay"};
  const runtime::Waiting waiting(kWait);
  do {
    const Lsn position = numbering.position_of(number);
    if (store.wait_published(position, std::min(deadline, after(kStep))) &&
        numbering.position_of(number) == position) {
      return true;
    }
  } while (Clock::now() < deadline);
  return false;
}

}  // namespace baton::txn
