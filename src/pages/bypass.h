// Reads that leave the pool alone, for a reader that wants only its own copy of a page, or of a bit
// of one. They come from this node's disk, or from its peers if it keeps nothing. Thread-safe.
//
// This decides when that is worth it, for both sources alike: the pool is nearly full, and the page
// is seldom wanted. Whatever does not come this way is read through the pool.
#pragma once

#include <memory>
#include <span>

#include "pages/borrower.h"
#include "pages/loader.h"
#include "pages/recent_misses.h"

namespace baton::pages {

class Bypass {
 public:
  Bypass(Frames& frames, Loader& loader, Borrower& borrower)
      : frames_(frames),
        loader_(loader),
        borrower_(borrower),
        is_from_disk_(borrower.holdings().keeping() != Keeping::kNothing),
        misses_of_stored_(is_from_disk_ ? frames.capacity() : 0) {}

  // Whether the pool is too full to take every page that is read once.
  bool is_in_use() const { return frames_.is_nearly_full(); }
  // Fixed for the node's life. It says which of the two groups below applies.
  bool is_from_disk() const { return is_from_disk_; }
  // Counts a miss of the page, and says whether this one should stay out of the pool.
  bool suits(PageId page) {
    return is_from_disk_ ? !borrower_.holdings().lacks(page) && !misses_of_stored_.note(page)
                         : borrower_.prefers_excerpt(page);
  }

  // ---- From the disk ----

  // As Loader::start_passing(). Await it with BufferPool::wait().
  io::Reads start_reading(std::span<const PageId> pages, Loader::OnPassing on_passing) {
    return loader_.start_passing(pages, std::move(on_passing));
  }

  // ---- From peers, which lend excerpts (tree/excerpt.h) ----

  // Whether even single rows and versions are worth borrowing now.
  bool borrows() const { return !is_from_disk_ && is_in_use(); }
  // Starts to load into the CPU's cache what suits() and is_still_newest() will read.
  void prefetch(PageId page) const { borrower_.prefetch(page); }
  // Whether this node has no copy that could be newer than a peer's. Counts no miss.
  bool can_borrow(PageId page) const { return borrower_.can_take_excerpt(page); }
  // For loans that have their wish and pages, each of which suits() or can_borrow() allowed. They
  // will reflect all that this node had written or replayed by then. Never waits.
  void ask(std::span<const std::shared_ptr<Loan>> loans) { borrower_.ask_for_excerpts(loans); }
  // Until the loan is answered, and this node has replayed all that it reflects. Waits and throws
  // as BufferPool::read() does.
  void await(Loan& loan) { borrower_.await(loan, runtime::Interruptible::kYes); }
  // After that, for a loan of one page: whether this node knows of no later change to it.
  bool is_still_newest(const Loan& loan) const { return borrower_.is_still_newest(loan); }

 private:
  Frames& frames_;
  Loader& loader_;
  Borrower& borrower_;
  const bool is_from_disk_;
  RecentMisses misses_of_stored_;  // The borrower counts its own, since parts go by them too.
};

}  // namespace baton::pages
