// A page on its way from a peer, with the records that replay has passed over meanwhile. Private to
// the borrower, whose mutex guards all but the loan and `skips`.
//
// Invariant: the queue has every record for the page after `covered` that replay has met, and none
// up to there is to be applied to the copy (models/loan.pml).
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "log/record.h"
#include "pages/borrower.h"
#include "pages/page_source.h"

namespace baton::pages {

struct Borrower::Arrival {
  struct QueuedRecord {
    log::RecordType type;
    Lsn end;
    std::string payload;

    std::size_t bytes() const { return sizeof(QueuedRecord) + payload.size(); }
  };

  bool is_answered() const { return loan->answered.value() != 0; }
  bool has_failed() const { return is_answered() && loan->error; }

  std::shared_ptr<Loan> loan = std::make_shared<Loan>();
  Deadline asked = Clock::now();
  Lsn covered{};
  std::vector<QueuedRecord> queue;
  std::size_t queued_bytes = 0;
  std::atomic<int> skips = 0;  // Queued records that replay has not finished.
  int waiters = 0;
  Deadline left{};         // By the last of them.
  bool completes = false;  // A part that is in the pool. Fixed before the loan is asked for.
  bool wanted = false;     // It has had a waiter, and so is more than expected.
  bool knows_answer = false;
  bool lingers = false;
  bool overflowed = false;
  bool over = false;  // It has been installed or given up.
};

}  // namespace baton::pages
