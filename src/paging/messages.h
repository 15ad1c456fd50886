// The conversation between a node that wants pages and one that lends them. Each side sends at its
// own pace, and answers come in any order:
//
//   borrower: Question...        any number in a message; none asks only for a report
//   lender:   Report Answer...
//
// Every question gets one answer. A withdrawal gets none, but its question's may then be a refusal.
//
// Reading a malformed message throws SqlError (XX001).
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "io/asker.h"
#include "pages/page_source.h"
#include "pages/room_report.h"
#include "pages/shards.h"

namespace baton::paging {

// A borrower asks for a report this often, and hangs up on a lender that is silent for much longer.
inline constexpr Duration kReportInterval = std::chrono::milliseconds(200);
inline constexpr Duration kSilenceLimit = std::chrono::seconds(2);
// A message ends with the question or answers that take it past this.
inline constexpr std::size_t kMessageBytes = 256 << 10;

// From this one on, a question names its asker.
inline constexpr unsigned kProtocolWithAskers = 6;
// From this one on, it may be withdrawn.
inline constexpr unsigned kProtocolWithWithdrawals = 7;

struct Question {
  std::uint64_t ticket = 0;
  PageId page{};
  pages::LogPoint needed;
  bool is_from_primary = false;
  Lsn saved{};       // Of the borrower's log.
  std::string wish;  // These two are as in pages::Loan.
  std::vector<PageId> more_pages;
  io::Asker asker = io::Asker::kShortWork;  // Never that with more pages.
  bool is_withdrawal = false;               // Of the earlier one with this ticket.

  // Whether a commit may be waiting for it, so that it goes before all others at the disk.
  bool is_urgent() const { return is_from_primary && asker == io::Asker::kShortWork; }
  // That it asks for.
  std::size_t count_pages() const { return 1 + more_pages.size(); }

  // `protocol` is the channel's.
  void write(ByteWriter& out, unsigned protocol) const;
  static Question read(ByteReader& in);
};

struct Report {
  pages::ShardSet held{};
  bool caught_up = false;  // With a primary, since it started or last dropped its log.
  Lsn replayed{};
  Lsn durable{};             // It needs no log before this from anyone.
  std::uint64_t obeyed = 0;  // The last placement whose spare shards it has let go.
  pages::RoomReport room;
  pages::ShardSet with_holes{};  // As in pages/holdings.h.
  bool strains_commits = false;  // As in io/disk_budget.h. Only from kProtocolWithAskers on.

  void write(ByteWriter& out) const;
  static Report read(ByteReader& in);
};

struct Answer {
  enum class Kind : std::uint8_t {
    kPage,
    kBehind,   // It has not replayed that far. Ask again.
    kRefused,  // It lacks the page, or has another log.
    kDamaged,  // It should have the page, and cannot read it.
  };

  std::uint64_t ticket = 0;
  Kind kind = Kind::kRefused;
  pages::LogPoint reflects;
  std::string_view packed;
  log::Mark proof;

  void write(ByteWriter& out) const;
  static Answer read(ByteReader& in);
};

}  // namespace baton::paging
