// The questions that wait for a lender's disk, and which of them go next. Not thread-safe.
//
// Each asker has a share of the disk's time, and one that has had less than that goes first. So a
// lookup passes every scan unless lookups alone would fill the disk, and nobody starves. Within a
// share, the borrowers take turns, and each one's questions keep their order.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "paging/messages.h"
#include "paging/outbox.h"

namespace baton::paging {

// A question that could not be answered at once.
struct Job {
  std::shared_ptr<Outbox> outbox;
  Question question;
  Deadline waits_since;  // For replay, and then for its turn.

  bool is_withdrawn() const { return outbox->is_withdrawn(question.ticket); }
};

// One borrower's questions of one asker, which are read together: a lookup, or about a run of
// pages.
struct Turn {
  // A request costs a disk as much as two pages more do.
  static constexpr unsigned kCostOfRequest = 2;
  static constexpr unsigned kCostOfRun = pages::Loan::kMostPages + kCostOfRequest;

  absl::InlinedVector<Job, 1> jobs;
  unsigned cost = 0;

  // Of all its jobs.
  io::Asker asker() const { return jobs.front().question.asker; }
};

class Turns {
 public:
  // At the end of its borrower's line for its asker.
  void add(Job job);
  // Passes over the askers that `may_start` refuses, and the borrowers whose outboxes are full.
  // Drops the questions of those that have gone.
  std::optional<Turn> take(absl::FunctionRef<bool(io::Asker)> may_start);

 private:
  struct Share {
    absl::flat_hash_map<const Outbox*, std::deque<Job>> lines;  // None is empty.
    std::deque<const Outbox*> order;
    std::uint64_t due = 0;  // On a clock that each turn advances by its cost over its share.
  };

  static std::optional<Turn> take_from(Share& share);

  std::array<Share, io::kAskers> shares_;
  std::uint64_t clock_ = 0;
};

}  // namespace baton::paging
