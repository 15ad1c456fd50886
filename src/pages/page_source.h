// The other nodes, as a node that lacks a page sees them.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/spin_lock.h"
#include "log/log.h"
#include "pages/shards.h"
#include "runtime/sync.h"

namespace baton::pages {

// A log position with the epoch that wrote the byte before it. Two logs that agree on one hold the
// same bytes up to there, unless their checksums say otherwise.
struct LogPoint {
  Epoch epoch{};
  Lsn position{};
  log::Nonce nonce{};

  bool operator==(const LogPoint&) const = default;
};

LogPoint point_at(const log::Log& log, Lsn position);

// The same, without asking the log again about saved positions, whose epochs never change.
// Thread-safe.
class LogPoints {
 public:
  explicit LogPoints(const log::Log& log) : log_(log) {}

  LogPoint at(Lsn position);

 private:
  const log::Log& log_;
  SpinLock lock_;
  log::History saved_ GUARDED_BY_LOCK(lock_){.end = {}};
};

// One request for a page, or for excerpts of a few (tree/excerpt.h), and its answer.
struct Loan {
  static constexpr std::size_t kMostPages = 16;

  bool can_add(PageId other) const {
    return shard_of(other) == shard_of(page) && 1 + more_pages.size() < kMostPages;
  }

  PageId page{};
  std::string wish;                // Empty for the page itself.
  std::vector<PageId> more_pages;  // Only with a wish, and all in the same shard.
  LogPoint needed;                 // The page must reflect every record up to here.
  Lsn saved{};                     // Of the borrower's log.

  // The source sets either the next three or the error, and then advances `answered` to one.
  std::string packed;
  LogPoint reflects;  // The page reflects nothing after this, which is saved.
  log::Mark proof;    // Of the lender's log, no earlier than `needed` or `reflects`.
  std::optional<SqlError> error;
  runtime::Watermark answered;
};

// Thread-safe.
class PageSource {
 public:
  virtual ~PageSource() = default;

  // Never waits. Every loan is answered within a bounded time.
  virtual void ask(std::span<const std::shared_ptr<Loan>> loans) = 0;
  // Whether a node that has the page is visibly working its way towards an answer.
  virtual bool is_coming(const Loan& /*loan*/) const { return false; }
  // A page server may yet need the log from here on.
  virtual Lsn oldest_needed_log() const = 0;
  // A primary that has appended past this is outrunning its page servers.
  virtual Lsn pace_limit() const = 0;
};

}  // namespace baton::pages
