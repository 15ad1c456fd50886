// How far a subscription has got, as rows of its own tree. They are written in the transactions
// that apply the changes, so the two agree after any crash or failover. Positions are the
// publisher's.
//
// Invariant: the publisher is told of no position beyond a saved `passed`. So a slot that is found
// further on has given changes to someone else, or to commits that this cluster has lost.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "catalog/subscription.h"
#include "txn/transaction.h"

namespace baton::stream {

struct Progress {
  bool operator==(const Progress&) const = default;

  Lsn applied{};                  // The end of the last transaction.
  std::int64_t applied_time = 0;  // When the publisher committed that, as a timestamptz.
  Lsn passed{};        // Nothing before this is needed again. Zero to take the slot as it is found.
  Lsn listed{};        // When the publications' tables were last asked for.
  std::string system;  // These two name the history that the positions are of.
  std::uint64_t timeline = 0;
  // Release 0.4.0 reads past these two, and leaves them out when it writes.
  bool has_parted = false;  // The publisher was once found to lack what the subscriber has.
  Lsn resend_from{};  // A stream from here would begin with the last transaction. Zero if unknown.
};

// For each table, the position from which its changes are applied. Its copy has those before.
using TableStarts = std::map<catalog::Oid, Lsn>;
inline constexpr Lsn kAwaitsCopy{0};
inline constexpr Lsn kWithoutCopy{1};

// A table that has left the subscription, whose earlier changes may still come.
struct Departure {
  Lsn start{};
  Lsn noticed_at{};  // None of its changes is later.
};
using Departures = std::map<catalog::Oid, Departure>;

Progress read_progress(const txn::View& view, const catalog::Subscription& subscription);
TableStarts read_table_starts(const txn::View& view, const catalog::Subscription& subscription);
Departures read_departures(const txn::View& view, const catalog::Subscription& subscription);

// The caller holds a lock on the subscription's OID. No start takes the table out.
void write_progress(txn::Transaction& transaction, const catalog::Subscription& subscription,
                    const Progress& progress);
void write_table_start(txn::Transaction& transaction, const catalog::Subscription& subscription,
                       catalog::Oid table, std::optional<Lsn> start);
void write_departure(txn::Transaction& transaction, const catalog::Subscription& subscription,
                     catalog::Oid table, Departure departure);

}  // namespace baton::stream
