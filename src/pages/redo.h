// Replay's way to the pages of one record. A node may lack a page, and then passes over that page's
// part: whoever borrows the page gets it from the peer, or from a queue here (borrower.h).
#pragma once

#include <optional>
#include <string>

#include "log/file_format.h"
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
    for (const auto& [usage, before] : unnoticed_) {
      usage->set_uses(before);
    }
  }

  // As BufferPool::write() and create(), but they never wait for a peer. Nothing means skip it.
  // `describe` gives the page's part (guards.h) however long it is, in case the page is damaged.
  template <typename Describe>
  std::optional<WriteGuard> latch(PageId page, const Describe& describe, Form form = Form::kWhole) {
    if (pool_.holdings().was_kept_with(page, record_.end)) {
      return std::nullopt;
    }
    const auto list = [&] {
      std::string change;
      std::string made;
      describe(change);
      if (!change.empty()) {
        add_change(record_.end, change, made);
      }
      return made;
    };
    Holdings& holdings = pool_.holdings();
    if (holdings.keeping() == Keeping::kNothing) {
      // Most records are for an absent page, and trying to latch it first costs as much again.
      if (Frame* frame = pool_.frames_.find_quickly(page); frame != nullptr) {
        leave_unnoticed(*frame);
      } else if (pool_.borrower_.skip(page, record_, Borrower::Part::kChange, list, held_)) {
        return std::nullopt;
      }
    }
    while (true) {
      try {
        if (holdings.is_lost(page)) [[unlikely]] {
          holdings.make_room_to_miss(page, list().size());
        }
        if (std::optional<WriteGuard> guard = pool_.write_if_kept(page, form)) [[likely]] {
          return guard;
        }
        if (pool_.borrower_.skip(page, record_, Borrower::Part::kChange, list, held_)) {
          return pass_over(page);
        }
      } catch (const SqlError& error) {
        if (!log::is_damage(error)) {
          throw;
        }
        holdings.make_room_to_miss(page, list().size());
        if (pool_.pass_over_damaged(page, list())) {
          return pass_over(page);
        }
      }
    }
  }
  // Whether the page's part, as `describe` gives it (guards.h), was queued beside an absent page.
  // Every other page of the record that must change with it has to be latched by now.
  template <typename Describe>
  bool defer(PageId page, const Describe& describe) {
    if (const Holdings& holdings = pool_.holdings(); holdings.keeping() == Keeping::kNothing ||
                                                     holdings.was_kept_with(page, record_.end) ||
                                                     pool_.is_cached(page)) [[likely]] {
      return false;
    }
    thread_local std::string change;
    change.clear();
    describe(change);
    return !change.empty() && pool_.defer(page, record_.end, change);
  }
  std::optional<WriteGuard> create(PageId page) {
    if (pool_.holdings().was_kept_with(page, record_.end)) {
      return std::nullopt;
    }
    if (!pool_.holdings().wants_fresh(page) &&
        pool_.borrower_.skip(
            page, record_, Borrower::Part::kFresh, [] { return std::string(); }, held_)) {
      return pass_over(page);
    }
    if (!pool_.holdings().keeps_log() && is_version_page(page)) {
      pool_.borrower_.drop_older_versions(page);
    }
    std::optional<WriteGuard> guard = pool_.create(page);
    if (Frame* frame = pool_.holdings().keeps_log() ? nullptr : pool_.frames_.find_quickly(page)) {
      unnoticed_.emplace_back(&frame->usage(), FrameUsage::Uses{});
    }
    return guard;
  }

 private:
  // A borrowing replica never leads, so only its readers say which pages are worth their place.
  void leave_unnoticed(Frame& frame) {
    if (!pool_.holdings().keeps_log()) {
      unnoticed_.emplace_back(&frame.usage(), frame.usage().uses());
    }
  }
  // The page changes without passing through the pool.
  std::nullopt_t pass_over(PageId page) {
    pool_.evictor_.doubt_summary(page);
    return std::nullopt;
  }

  BufferPool& pool_;
  const log::Record& record_;
  Borrower::Held held_;
  absl::InlinedVector<std::pair<FrameUsage*, FrameUsage::Uses>, 4> unnoticed_;
};

}  // namespace baton::pages
