#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/ids.h"
#include "txn/id_list.h"

namespace baton::txn {

// If saved log may have been given up: the time from the last surviving commit until then.
using Loss = std::optional<std::chrono::milliseconds>;

// How a machine's wall clock is set (commit_time.h).
struct ClockSetting {
  std::uint64_t boot = 0;   // Tells one start of one machine from any other. Zero if not known.
  std::int64_t offset = 0;  // The wall clock's lead over the time since then, in microseconds.
};

// A commit or abort record.
struct Ending {
  TxnId id;
  Lsn position;
  bool changed_schema = false;
  // Microseconds since 1970, by the primary's clock. Zero for an abort, and in the log
  // of the first release.
  std::int64_t commit_time = 0;
  // If not zero, this is an abort that also ends every ID from there up to its own.
  TxnId skipped_from{};
  Loss after_loss{};         // Of such a one.
  bool strands = false;      // It is an abort that leaves the transaction unfinished (stranded.h).
  bool is_unmarked = false;  // It is an abort that a damaged page kept out of outcomes.h.
  Lsn notified_from{};       // If not zero, the commit's kNotifications records lie beyond this.
  ClockSetting clock{};      // Only if it is not the last commit's.
  std::int64_t clock_step = 0;  // Since that commit. Zero if the two had different boots.
};

// IDs that no transaction in this log has had, though ones that were lost or dumped may have.
struct SkippedIds {
  TxnId first;
  TxnId last;
  Loss after_loss{};
};

// The set of transactions whose commit or abort record lies at or before one log position. It is a
// function of that prefix of the log alone, so it means the same on every node.
//
// An aborted transaction has restored its rows before its record is written, so a reader can treat
// every finished transaction as committed, and no table of outcomes exists.
struct Snapshot {
  Lsn position{};                // Of the last ending.
  Lsn schema_version{};          // Of the last commit that changed the catalog.
  TxnId xmax{1};                 // This ID and all above it are unfinished.
  IdList unfinished;             // Those below xmax.
  std::int64_t commit_time = 0;  // Of the last commit. encode() leaves it out.
  ClockSetting clock{};          // The same.
  TxnId last_unmarked{};         // The greatest such abort. encode() leaves it out.
  std::vector<TxnId> stranded;   // Those of the unfinished that will never commit.

  TxnId xmin() const { return unfinished.empty() ? xmax : unfinished.front(); }
  // The floor may rise to here: that is xmin(), were it not for the stranded.
  TxnId horizon() const { return stranded.empty() ? xmin() : first_not_stranded(); }
  bool is_stranded(TxnId id) const { return std::ranges::count(stranded, id) != 0; }

  bool finished(TxnId id) const { return id < xmin() || (id < xmax && !unfinished.contains(id)); }

  void advance(const Ending& ending);

  void encode(ByteWriter& to) const;
  static Snapshot decode(ByteReader& from);

 private:
  TxnId first_not_stranded() const;
};

// For a row that such a one changed, and that cannot be given as it was.
SqlError left_by_stranded(TxnId writer);

}  // namespace baton::txn
