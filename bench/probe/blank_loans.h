// Loans with no content, which travel in batches as those of a primary with page servers do.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <list>
#include <mutex>

#include "link.h"

namespace baton::probe {

// Answers the primary's questions at once, until it has gone.
void lend(Link& primary);

// The primary's. Thread-safe, and never destroyed.
class BlankLoans {
 public:
  // Each lender gets at most one message in each `pause`.
  BlankLoans(std::list<Link>& lenders, std::chrono::microseconds pause);

  // Asks the next lender for as many bytes as a transaction of the night borrows. `then` runs once
  // they have come, on another thread. With no lenders it runs at once.
  void borrow(std::function<void()> then);

 private:
  struct Line {
    Link& link;
    std::atomic<std::size_t> unsent = 0;
    std::mutex mutex;
    std::deque<std::function<void()>> unanswered;
  };

  [[noreturn]] void send_questions(std::chrono::microseconds pause);
  static void read_answers(Line& line);

  std::deque<Line> lines_;
  std::atomic<std::size_t> asked_ = 0;
};

}  // namespace baton::probe
