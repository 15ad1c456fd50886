// How far a subscription has got, as rows of its own tree. They are written in the transactions
// that apply the changes, so the two agree after any crash or failover. Positions are the
// publisher's.
//
// Invariant: the publisher is told of no position beyond a saved `passed`. So a slot that is found
// further on has given changes to someone else, or to commits that this cluster has lost.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/subscription.h"
#include "txn/transaction.h"

namespace baton::stream {

struct Progress {
  // No publisher is on it.
  static constexpr std::uint64_t kPartedTimeline = UINT64_MAX;

  bool operator==(const Progress&) const = default;
  // Whether the publisher was once found to lack what the subscriber has.
  bool has_parted() const { return timeline == kPartedTimeline; }
  // For when a stream might no longer give what has been applied.
  void forget_how_to_resend() {
    resend_from = {};
    listed = std::max({listed, applied, passed});
  }

  Lsn applied{};                  // The end of the last transaction.
  std::int64_t applied_time = 0;  // When the publisher committed that, as a timestamptz.
  Lsn passed{};        // Nothing before this is needed again. Zero to take the slot as it is found.
  Lsn listed{};        // When the publications were last named, or their tables asked for.
  std::string system;  // These two name the history that the positions are of.
  std::uint64_t timeline = 0;
  // A stream from here would begin with the last transaction. Zero if that is not known, as before
  // cluster version 5.
  Lsn resend_from{};
  // The end of our own log when `passed` was made zero, as clients number it. Zero before cluster
  // version 5. Commits that were given up since may have taken changes from the slot.
  Lsn slot_named_at{};
  // How far it had passed in a log that the publisher then lost. That log may be brought back.
  Lsn passed_in_lost_log{};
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

// What became of a subscription's tables at positions that its stream may not have reached.
struct TableHistory {
  std::map<catalog::Oid, Departure> departures;
  Lsn known_from{};               // Tables may have left before this without a Departure.
  Lsn witness{};                  // Of the newest copy (witness.h), if it has one.
  std::uint64_t fingerprint = 0;  // Stands in for a message there. Or zero.
  // Release 0.5.0 gave up publications without waiting for the stream. These are their names as it
  // stored them, and a position after that, or zero if it had none.
  std::string given_up;
  Lsn given_up_at{};
};

// What a table's rows have come from. Changes name their tables and columns, and on the publisher a
// name may pass to another.
struct TableSource {
  enum class Basis : std::uint8_t {
    kKnown,    // By a copy, or the operator's word. Changes before `since` are not judged.
    kAssumed,  // From a listing alone. The first change that is applied may show otherwise.
    kSeen,     // In such a change, so every later one is judged.
  };

  bool operator==(const TableSource&) const = default;

  // Notes that the table's column of that name, if it has one, takes the publisher's values.
  void feed(const catalog::Table& table, std::string_view column);
  // Follows a rename on the publisher, or with no `from` a new column. Returns false if the table's
  // column of the new name has taken another's values.
  bool rename(const catalog::Table& table, std::string_view from, std::string_view to);
  // Notes the number of a column that has been fed. Returns false if it had another.
  bool identify(const catalog::Table& table, std::string_view column, std::uint16_t number);
  // Zero if it is not known.
  std::uint16_t number_at(catalog::ColumnPosition position) const {
    return position < numbers.size() ? numbers[position] : 0;
  }
  bool is_fed(catalog::ColumnPosition position) const {
    return position < names.size() && names[position] != 0;
  }
  bool has_number(std::uint16_t number) const { return std::ranges::count(numbers, number) != 0; }
  // Whether the publisher's column of that name has fed another than the table's of that name.
  bool feeds_another(const catalog::Table& table, std::string_view column) const;
  // Whether no name has passed to another table, or to a column of another number.
  bool is_same_as(const TableSource& later) const;

  catalog::Oid remote = catalog::kNoOid;
  Lsn since{};  // Earlier changes may be of other tables and columns.
  Basis basis = Basis::kKnown;
  std::vector<std::uint32_t> names;  // By position, a hash of its source's name, or zero.
  // By position too, the number that a PostgreSQL publisher has for that source, or zero.
  std::vector<std::uint16_t> numbers;
};
using TableSources = std::map<catalog::Oid, TableSource>;

// The tables that may differ from the publisher's, each with the reason.
using Doubts = std::map<catalog::Oid, std::string>;

// What only the primary could otherwise know of a subscription's state.
struct Standing {
  bool operator==(const Standing&) const = default;

  bool is_stopped = false;
  Lsn failed_commit{};       // Zero if no transaction was to blame.
  bool is_checking = false;  // Its list of tables may not be the publisher's.
};

// Whether the cluster's version allows fingerprints, and the reasons for doubts.
bool can_store_fingerprints(txn::Transaction& transaction);
// Whether it allows a Standing, a replacement, and a fingerprint's later fields.
bool can_store_standing(txn::Transaction& transaction);

Progress read_progress(const txn::View& view, const catalog::Subscription& subscription);
TableStarts read_table_starts(const txn::View& view, const catalog::Subscription& subscription);
TableSources read_sources(const txn::View& view, const catalog::Subscription& subscription);
TableHistory read_history(const txn::View& view, const catalog::Subscription& subscription);
// Nothing before cluster version 7.
std::optional<Standing> read_standing(const txn::View& view,
                                      const catalog::Subscription& subscription);
// The tables whose awaited copies are to take the place of their rows.
std::set<catalog::Oid> read_replacements(const txn::View& view,
                                         const catalog::Subscription& subscription);
Doubts read_doubts(const txn::View& view, const catalog::Subscription& subscription);
// Whether every table that has ever left it has a Departure. Release 0.5.0 forgot those.
bool remembers_departures(const txn::View& view, const catalog::Subscription& subscription);
// As they were written.
std::map<catalog::Oid, std::string> read_fingerprints(const txn::View& view,
                                                      const catalog::Subscription& subscription);

// The caller holds a lock on the subscription's OID. No start takes the table out.
void write_progress(txn::Transaction& transaction, const catalog::Subscription& subscription,
                    const Progress& progress);
void write_table_start(txn::Transaction& transaction, const catalog::Subscription& subscription,
                       catalog::Oid table, std::optional<Lsn> start);
// These two require can_store_standing(). A replacement gives the start kAwaitsCopy, and lasts
// until the table gets its next start.
void write_replacement(txn::Transaction& transaction, const catalog::Subscription& subscription,
                       catalog::Oid table);
void write_standing(txn::Transaction& transaction, const catalog::Subscription& subscription,
                    const Standing& standing);
void write_source(txn::Transaction& transaction, const catalog::Subscription& subscription,
                  catalog::Oid table, const std::optional<TableSource>& source);
void write_history(txn::Transaction& transaction, const catalog::Subscription& subscription,
                   const TableHistory& history);
// For one that has had no table yet. It does nothing while release 0.5.0 may come back.
void start_remembering_departures(txn::Transaction& transaction,
                                  const catalog::Subscription& subscription);
// No reason lifts it. Before cluster version 6, a doubt is a source that is no table, at which
// release 0.5.0 stops too, and only a new source lifts it.
void write_doubt(txn::Transaction& transaction, const catalog::Subscription& subscription,
                 catalog::Oid table, std::string_view reason);
// Of any length, and none to erase it. Requires can_store_fingerprints().
void write_fingerprint(txn::Transaction& transaction, const catalog::Subscription& subscription,
                       catalog::Oid table, std::string_view bytes);

}  // namespace baton::stream
