// Replay's way to the pages of one record. A node may lack a page, and then passes over that page's
// part: whoever borrows the page gets it from the peer, or from a queue here (borrower.h).
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>

#include "log/record.h"
#include "pages/buffer_pool.h"

namespace baton::pages {

// Must live until every page of the record that has to change together has been latched.
class Redo {
 public:
  Redo(BufferPool& pool, const log::Record& record) : pool_(pool), record_(record) {}
  Redo(const Redo&) = delete;
  Redo& operator=(const Redo&) = delete;
  ~Redo() {
    for (const auto& arrival : held_) {
      Borrower::end_skip(*arrival);
    }
  }

  // As BufferPool::write() and create(), but they never wait for a peer. Nothing means skip it.
  std::optional<WriteGuard> latch(PageId page) {
    while (true) {
      std::optional<WriteGuard> guard = pool_.write_if_kept(page);
      if (guard || skip(page, Borrower::Part::kChange)) [[likely]] {
        return guard;
      }
    }
  }
  // Whether the page's part, as `describe` gives it (guards.h), was queued beside an absent page.
  // Every other page of the record that must change with it has to be latched by now.
  template <typename Describe>
  bool defer(PageId page, const Describe& describe) {
    if (pool_.is_cached(page)) [[likely]] {
      return false;
    }
    thread_local std::string change;
    change.clear();
    describe(change);
    return !change.empty() && pool_.defer(page, record_.end, change);
  }
  std::optional<WriteGuard> create(PageId page) {
    if (!pool_.borrower().holdings().wants_fresh(page) && skip(page, Borrower::Part::kFresh)) {
      return std::nullopt;
    }
    return pool_.create(page);
  }

 private:
  bool skip(PageId page, Borrower::Part part) {
    std::shared_ptr<Borrower::Arrival> arrival;
    const bool skipped = pool_.borrower().skip(page, record_, part, arrival);
    if (arrival) {
      held_.push_back(std::move(arrival));
    }
    return skipped;
  }

  BufferPool& pool_;
  const log::Record& record_;
  absl::InlinedVector<std::shared_ptr<Borrower::Arrival>, 2> held_;
};

}  // namespace baton::pages
