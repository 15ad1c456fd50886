#include "pages/borrower.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/schedule_point.h"
#include "pages/arrival.h"
#include "pages/lent_page.h"
#include "runtime/heap_sizes.h"
#include "runtime/lock_holders.h"
#include "runtime/task.h"

namespace baton::pages {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStopCheck = 50ms;
constexpr Duration kLongestReplayWait = 30s;
constexpr std::size_t kMostExpected = 32768;
constexpr Duration kLongestExpectation = 2s;
constexpr Duration kLongestTrying = 60s;
// Past these, an arrival is given up if it is only expected, and otherwise lingers.
constexpr std::size_t kMostQueuedBytesUnwanted = kPageBytes;
constexpr std::size_t kShortQueueBytes = 8 * kPageBytes;

// Parts of a wait for a loan.
constexpr runtime::WaitEvent kLoanUnderLock{"IO", "LoanUnderLock"};
constexpr runtime::WaitEvent kLoanAheadOfLog{"IO", "LoanAheadOfLog"};

SqlError unusable(PageId page, std::string_view why) {
  return {sqlstate::kIoError, "could not read page {} from another node: {}", raw(page), why};
}

SqlError too_far_behind(PageId page) {
  return unusable(page, "this node's log is too far behind it");
}

}  // namespace

SqlError damaged_on_the_way(PageId page) { return unusable(page, "it was damaged on the way"); }

Borrower::Borrower(Frames& frames, Evictor& evictor, Holdings& holdings, log::Log& log,
                   PageSource* peers, Tally& tally)
    : frames_(frames),
      evictor_(evictor),
      holdings_(holdings),
      log_(log),
      peers_(peers),
      tally_(tally),
      from_disk_(std::make_shared<Arrival>()) {}

// Pages that nobody has come for are given up. Younger ones are not, or many scans at once would
// each undo the others' work.
bool Borrower::make_room_to_expect() {
  for (const Deadline now = Clock::now(); !expected_.empty(); expected_.pop_front()) {
    if (const auto oldest = expected_.front().lock(); oldest && !oldest->wanted) {
      if (now < oldest->asked + kLongestExpectation) {
        break;
      }
      cancel(*oldest);
    }
  }
  return arrivals_.size() < most_expected();
}

std::size_t Borrower::most_expected() const {
  return std::min({kMostExpected, frames_.capacity() / 8,
                   runtime::heap::share_for_reading_ahead() / kPageBytes});
}

// A pool with room takes whole leaves, but only as fast as they come without a queue.
bool Borrower::prefers_part(PageId page) {
  constexpr std::size_t kFewArrivals = 8;
  return (frames_.is_nearly_full() || arrivals_.size() > kFewArrivals ||
          evictor_.forms().packing() == Packing::kAlways) &&
         !recent_misses_.note(page);
}

bool Borrower::try_drop_part(Frame& frame, PageId page) {
  if (!frame.try_latch()) {
    return false;
  }
  const Lsn position = page_lsn(frame.data());
  if (frame.page() != page || !frame.is_part() || position > log_.saved()) {
    frame.unlatch_unchanged();
    return false;
  }
  drop(frame);
  return true;
}

// Left to the clock, they would have it turn several times as fast, and pack and move the others.
void Borrower::drop_older_versions(PageId newest) {
  constexpr std::size_t kVersionsShareDivisor = 32;
  const PageId page{raw(newest) - frames_.capacity() / kVersionsShareDivisor};
  Frame* const frame =
      is_version_page(page) && frames_.is_nearly_full() ? frames_.find(page) : nullptr;
  if (frame == nullptr || frame->usage().uses().was_read || frame->usage().is_proven() ||
      !frame->try_latch()) {
    return;
  }
  if (frame->page() != page) {
    return frame->unlatch_unchanged();
  }
  drop(*frame);
}

// The frame is latched.
void Borrower::drop(Frame& frame) {
  holdings_.note_change(frame.page(), page_lsn(frame.data()));
  frames_.remove(frame);
  frame.unlatch();
  evictor_.try_free(frame);  // If a write has claimed it, the clock frees it later.
}

std::shared_ptr<Borrower::Arrival> Borrower::request(const Sought& sought, Need need,
                                                     Loans& to_ask) {
  const PageId page = sought.page;
  std::unique_lock lock(mutex_);
  ever_asked_ = true;
  Frame* const part = frames_.find(page);
  if (part != nullptr && !part->is_part()) {
    return nullptr;
  }
  if (need == Need::kSoon && !make_room_to_expect()) {
    return nullptr;
  }
  std::shared_ptr<Arrival>& entry = arrivals_[page];
  // A page that nobody waits for may have failed long ago, which says nothing about now.
  if (entry && entry->waiters == 0 && entry->has_failed()) {
    std::exchange(entry, nullptr)->over = true;
  }
  const bool is_new = entry == nullptr;
  const std::shared_ptr<Arrival> arrival = is_new ? entry = std::make_shared<Arrival>() : entry;
  if (need == Need::kNow) {
    arrival->wanted = true;
    ++arrival->waiters;
  }
  if (!is_new) {
    return arrival;
  }
  Loan& loan = *arrival->loan;
  loan.page = page;
  if (sought.key && takes_parts() && prefers_part(page) &&
      (part == nullptr || try_drop_part(*part, page))) {
    loan.wish = wish_for_part(*sought.key);
  } else {
    arrival->completes = part != nullptr;
  }
  const Lsn needed = arrival->covered = holdings_.needed_for(page);
  if (need == Need::kSoon) {
    expected_.push_back(arrival);
  }
  lock.unlock();
  loan.needed = points_.at(needed);
  loan.saved = log_.saved();
  to_ask.push_back(arrival->loan);
  return arrival;
}

void Borrower::cancel(Arrival& arrival) {
  if (!std::exchange(arrival.over, true)) {
    arrivals_.erase(arrival.loan->page);
  }
}

void Borrower::give_up(Arrival& arrival) {
  const std::scoped_lock lock(mutex_);
  cancel(arrival);
}

void Borrower::expect(std::span<const Sought> pages) {
  Loans loans;
  for (const Sought& sought : pages) {
    request(sought, Need::kSoon, loans);
  }
  if (!loans.empty()) {
    peers_->ask(loans);
  }
}

bool Borrower::can_take_excerpt(PageId page) {
  return frames_.find(page) == nullptr && holdings_.lacks(page);
}

void Borrower::ask_for_excerpts(std::span<const std::shared_ptr<Loan>> loans) {
  std::size_t pages = 0;
  for (const auto& loan : loans) {
    Lsn needed = holdings_.needed_for(loan->page);
    for (const PageId page : loan->more_pages) {
      needed = std::max(needed, holdings_.needed_for(page));
    }
    loan->needed = points_.at(needed);
    loan->saved = log_.saved();
    pages += 1 + loan->more_pages.size();
  }
  if (pages > 0) {
    tally_.excerpts += pages;
    tally_.misses += pages;
    peers_->ask(loans);
  }
}

// In this order, since a page's changes are noted before it leaves the pool.
bool Borrower::is_still_newest(const Loan& loan) const {
  return frames_.find(loan.page) == nullptr &&
         holdings_.needed_for(loan.page) <= std::max(loan.needed.position, loan.reflects.position);
}

Frame* Borrower::borrow(const Sought& sought, Form form, runtime::Interruptible interruptible) {
  for (std::optional<Deadline> first_asked;;) {
    Loans loans;
    const std::shared_ptr<Arrival> arrival = request(sought, Need::kNow, loans);
    if (!arrival) {
      return nullptr;
    }
    absl::Cleanup leaves = [&] { leave(arrival); };
    if (!loans.empty()) {
      peers_->ask(loans);
    }
    Frame* const frame = wait_and_install(arrival, form, interruptible);
    if (frame != nullptr) [[likely]] {
      std::move(leaves).Cancel();
      return frame;
    }
    if (!arrival->overflowed) {
      return nullptr;
    }
    first_asked = first_asked.value_or(arrival->asked);
    if (Clock::now() > *first_asked + kLongestTrying) {
      throw unusable(sought.page, "it changes faster than any copy of it keeps up");
    }
  }
}

// Only what is wrong with the loan ends the arrival. A waiter's cancel or timeout is its own.
Frame* Borrower::wait_and_install(const std::shared_ptr<Arrival>& arrival, Form form,
                                  runtime::Interruptible interruptible) {
  Loan& loan = *arrival->loan;
  await_answer(loan, interruptible);
  const Lsn saved_before = log_.saved();
  if (!loan.error && !await_log(loan, interruptible)) {
    constexpr std::uint64_t kMostWaits = 8;
    const Lsn saved = log_.saved();
    if (saved + kMostWaits * (saved - saved_before) < loan.proof.position) {
      give_up(*arrival);  // The lender may have a log that this node will never get.
    }
    throw too_far_behind(loan.page);
  }
  try {
    if (loan.error) {
      throw SqlError(*loan.error);
    }
    check_history(loan);
    return install(*arrival, form);
  } catch (const SqlError&) {
    give_up(*arrival);
    throw;
  }
}

void Borrower::await(Loan& loan, runtime::Interruptible interruptible) {
  await_answer(loan, interruptible);
  if (loan.error) {
    throw SqlError(*loan.error);
  }
  if (!await_log(loan, interruptible)) {
    throw too_far_behind(loan.page);
  }
  check_history(loan);
}

void Borrower::check_running(runtime::Interruptible interruptible) const {
  if (interruptible == runtime::Interruptible::kYes || stopped_) {
    runtime::Task::current().check_interrupt();  // A session has been told why.
  }
  if (stopped_) {
    throw SqlError(sqlstate::kAdminShutdown, "this node is closing its data");
  }
}

void Borrower::await_answer(Loan& loan, runtime::Interruptible interruptible) {
  if (loan.answered.value() == 0) {
    const runtime::Waiting waiting(kPageRead);
    const Deadline asked = Clock::now();
    while (!loan.answered.wait(1, after(kStopCheck), runtime::Interruptible::kNo)) {
      check_running(interruptible);
    }
    if (runtime::is_holding_locks()) {
      runtime::note_wait(kLoanUnderLock, Clock::now() - asked);
    }
  }
}

// Returns false if that takes too long.
bool Borrower::await_log(const Loan& loan, runtime::Interruptible interruptible) {
  schedule_point("borrow.answered");
  tally_.bytes_borrowed += loan.packed.size();
  if (!has_log_for(loan, Deadline{})) {
    const runtime::Waiting waiting(kPageRead);
    const Deadline began = Clock::now();
    while (!has_log_for(loan, after(kStopCheck))) {
      check_running(interruptible);
      if (Clock::now() > began + kLongestReplayWait) {
        return false;
      }
    }
    runtime::note_wait(kLoanAheadOfLog, Clock::now() - began);
  }
  return true;
}

bool Borrower::has_log_for(const Loan& loan, Deadline deadline) {
  return replayer_.wait(loan.reflects.position, deadline) &&
         (log_.appended() >= loan.proof.position ||
          log_.wait_saved(loan.proof.position, deadline, runtime::Interruptible::kNo));
}

void Borrower::check_history(const Loan& loan) {
  if (points_.at(loan.reflects.position) != loan.reflects || !agrees_with(loan.proof)) {
    throw unusable(loan.page, "that node has another log");
  }
}

// The pages of one message mostly share a proof, and checking it reads some log.
bool Borrower::agrees_with(log::Mark proof) {
  log::Mark& known = proofs_[raw(proof.position) % proofs_.size()];
  if (const std::scoped_lock lock(proofs_mutex_); proof == known) {
    return true;
  }
  const bool is_saved = proof.position <= log_.saved();
  if (log_.contradicts(proof)) {
    return false;
  }
  if (is_saved) {
    const std::scoped_lock lock(proofs_mutex_);
    known = proof;
  }
  return true;
}

Frame* Borrower::install(Arrival& arrival, Form form) {
  const PageId page = arrival.loan->page;
  Frame& frame = evictor_.take_frame();
  if (!fill_from_peer(evictor_.forms(), frame, page, arrival.loan->packed,
                      arrival.completes ? Form::kWhole : form)) {
    frames_.give_back(frame);
    throw damaged_on_the_way(page);
  }
  if (arrival.completes) {
    return complete(arrival, frame);
  }
  if (!enter_pool(arrival, frame)) {
    return nullptr;
  }
  WriteGuard guard(frame);
  if (guard.lsn() == Lsn{} && !replayer_.starts_blank(page)) {
    store(guard.data(), arrival.loan->reflects.position);
  }
  for (const Arrival::QueuedRecord& record : arrival.queue) {
    replayer_.redo({record.type, record.end, record.payload}, guard);
  }
  ++(frame.is_part() ? tally_.parts : borrowed_);
  ++tally_.misses;
  if (holdings_.regain(page)) {
    guard.mark_for_writing();
    ++repaired_;
    spdlog::info("page {} is repaired from another node", raw(page));
  }
  return guard.release();
}

// Gives the frame back if it returns false.
bool Borrower::enter_pool(Arrival& arrival, Frame& frame) {
  for (runtime::Backoff backoff;; backoff.pause()) {
    const std::scoped_lock lock(mutex_);
    if (arrival.over) {
      frames_.give_back(frame);
      return false;
    }
    if (arrival.skips == 0) {
      note_answer(arrival);
      cancel(arrival);
      return evictor_.admit(frame, arrival.loan->page);
    }
  }
}

// The part's holder may be waiting for a free frame, so this does not wait long with one.
Frame* Borrower::complete(Arrival& arrival, Frame& copy) {
  constexpr int kTries = 256;
  const PageId page = arrival.loan->page;
  for (int tries = 0; tries < kTries; ++tries, relax_cpu()) {
    std::unique_lock lock(mutex_);
    Frame* const part = frames_.find(page);
    const std::uint64_t version = part != nullptr ? part->version() : 0;
    if (arrival.over || part == nullptr || part->page() != page || !part->is_part()) {
      cancel(arrival);
      break;
    }
    if (part->try_latch(version)) {
      cancel(arrival);
      lock.unlock();
      frames_.format()->complete(part->data(), copy.data());
      frames_.take_block_of(copy, *part);
      part->usage().note_worth_packing();
      ++borrowed_;
      ++tally_.misses;
      ++tally_.parts_completed;
      return part;
    }
  }
  frames_.give_back(copy);
  return nullptr;
}

bool Borrower::take_over(PageId page, const SqlError& failed_read) {
  if (peers_ == nullptr) {
    return false;
  }
  if (!holdings_.lacks(page)) {  // Otherwise its shard was erased under the read.
    spdlog::error("{}; it will be repaired from another node", failed_read.message);
    holdings_.lose(page, log_.saved());
  }
  return true;
}

void Borrower::note_admitted(PageId page) {
  holdings_.regain(page);
  if (ever_asked_) {
    const std::scoped_lock lock(mutex_);
    if (const auto found = arrivals_.find(page); found != arrivals_.end()) {
      cancel(*std::shared_ptr(found->second));
    }
  }
}

// A load that is under way may have copied the page's queue before the last change joined it.
void Borrower::look_again(PageId page) {
  if (!holdings_.reads_well(page)) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  if (from_disk_->skips != 0 || frames_.find(page) != nullptr) {
    return;
  }
  if (const auto found = arrivals_.find(page); found != arrivals_.end()) {
    cancel(*std::shared_ptr(found->second));
  }
  if (holdings_.regain(page)) {
    spdlog::info("page {} reads well again", raw(page));
  }
}

bool Borrower::skip(PageId page, const log::Record& record, Part part,
                    absl::FunctionRef<std::string()> list, Held& held) {
  const std::scoped_lock lock(mutex_);
  if (frames_.find(page) != nullptr ||
      (part == Part::kFresh ? holdings_.wants_fresh(page) : !holdings_.lacks(page))) {
    return false;
  }
  holdings_.note_change(page, record.end);
  if (holdings_.is_lost(page)) {
    if (!holdings_.keep_missed(page, list())) {
      return false;
    }
    ++held.emplace_back(from_disk_)->skips;
  }
  const auto found = arrivals_.find(page);
  if (found == arrivals_.end()) {
    return true;
  }
  const std::shared_ptr<Arrival>& arrival = held.emplace_back(found->second);
  ++arrival->skips;
  part == Part::kFresh ? cancel(*arrival) : enqueue(arrival, record);
  return true;
}

void Borrower::enqueue(const std::shared_ptr<Arrival>& arrival, const log::Record& record) {
  note_answer(*arrival);
  if (record.end <= arrival->covered) {
    return;
  }
  const std::size_t bytes =
      arrival->queue.emplace_back(record.type, record.end, std::string(record.payload)).bytes();
  arrival->queued_bytes += bytes;
  if (arrival->lingers) {
    lingering_bytes_ += bytes;
  } else if (!arrival->wanted && arrival->queued_bytes > kMostQueuedBytesUnwanted) {
    cancel(*arrival);
  } else if (arrival->queued_bytes > kShortQueueBytes) {
    let_linger(arrival);
  }
}

// What a blank copy reflects is the lender's saved position, which its replay may not have reached.
void Borrower::note_answer(Arrival& arrival) const {
  const Loan& loan = *arrival.loan;
  if (!arrival.is_answered() || std::exchange(arrival.knows_answer, true) || loan.error ||
      (is_lent_blank(loan.packed) && replayer_.starts_blank(loan.page))) {
    return;
  }
  arrival.covered = std::max(arrival.covered, loan.reflects.position);
  std::erase_if(arrival.queue, [&](const Arrival::QueuedRecord& record) {
    arrival.queued_bytes -= record.end <= arrival.covered ? record.bytes() : 0;
    return record.end <= arrival.covered;
  });
}

void Borrower::end_skip(Arrival& held) { --held.skips; }

}  // namespace baton::pages
