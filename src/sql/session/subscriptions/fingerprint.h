// What a subscription knows of the source of one table, beyond its stream::TableSource.
//
// From cluster version 6 it is stored with the position that it holds for. Before, it is only in
// the primary's memory, and a new primary takes the publisher as it finds it.
#pragma once

#include "catalog/catalog.h"
#include "sql/session/environment.h"
#include "stream/progress.h"
#include "stream/source_look.h"

namespace baton::sql::subscriptions {

using catalog::Oid;

struct Fingerprint {
  // One of our labels, and what the publisher calls the label whose rows have got it.
  struct Label {
    bool operator==(const Label&) const = default;

    Oid type = catalog::kNoOid;
    std::string text_there;
    bool is_owed = false;  // It has been renamed there, and must be here.
  };
  // One of our partitions. It is kept until it has left the table on both sides.
  struct Partition {
    bool operator==(const Partition&) const = default;

    std::string schema;
    std::string name;
    Oid parent = catalog::kNoOid;
    std::vector<std::pair<std::string, std::string>> slots;  // None for a default partition.
    bool has_left_there = false;
  };
  // A label that may have meant another when a transaction in the window used it.
  struct UnsureLabel {
    bool operator==(const UnsureLabel&) const = default;

    Oid type = catalog::kNoOid;  // Ours.
    std::string text;
    bool is_reused = false;
    stream::Stamp stamp;
  };
  // A new partition that may have gained or lost rows unseen. The stream must give as many rows
  // within its bounds as it had at a count, by the transactions that the count saw.
  struct CountedPartition {
    bool operator==(const CountedPartition&) const = default;

    std::string doubt;   // If it does not.
    std::string bounds;  // The publisher's SQL.
    stream::RowCount there;
    std::int64_t sent = 0;
    bool is_described = false;  // Rows from before its first change were another partition's.
  };
  // A look has shown changes, and cannot tell where in the stream they were made.
  struct Window {
    bool operator==(const Window&) const = default;

    Lsn end{};                  // They are all before this. Zero if there is no window.
    bool was_replayed = false;  // By a standby, or after a crash.
    stream::TableLook::Columns columns_before;
    std::uint16_t last_column_before = 0;
    std::vector<UnsureLabel> unsure_labels;
    std::set<std::string> former_labels;
    // After a TRUNCATE: the rows there, less those that the stream has given as of that sight.
    std::optional<stream::RowCount> unsent;
    std::set<Oid> unwritten;  // PostgreSQL's new partitions that have had no change yet.
    std::map<Oid, CountedPartition> counted;  // By the publisher's partition.
    std::set<Oid> departed;                   // The publisher's partitions that have left.
    std::set<Oid> rewritten;  // The parts with new files, which only a TRUNCATE excuses.
  };

  bool operator==(const Fingerprint&) const = default;
  // Until the stream has passed the window, and all that was owed has been done here.
  bool is_pending() const { return window.end != Lsn{}; }
  // For any change that is not known to be safe. The table goes on, and is compared (proof.h). The
  // reason is as a doubt's.
  void unprove(std::string reason) {
    unproven = unproven.empty() ? std::move(reason) : unproven;
    ++unsafe_changes;
  }

  std::string unproven;              // The first reason since its last proof, if any.
  std::uint32_t unsafe_changes = 0;  // Since it was read. It is not stored.
  Lsn since{};                       // The stream's markers before this are of no concern.
  bool is_marked = false;            // Markers keep it up to date, and `look` is only the first.
  stream::TableLook look;
  Window window;
  std::uint16_t last_known_column = 0;    // Those up to here were taken with their values.
  std::set<std::string> awaited_columns;  // That a marker has added, and the table here lacks.
  // Ours that are generated, or were when the last change came without them.
  std::set<catalog::ColumnPosition> generated_columns;
  stream::Xid truncated_by = 0;  // The last TRUNCATE in the stream.
  bool was_refilled = false;     // By the same transaction.
  // What old rows have there in the columns that markers have added, until it has been compared.
  // One that a marker does not give as text starts with a zero byte, and then the marker's way.
  std::map<std::string, std::optional<std::string>> added_columns;
  // What new rows have got in our columns that the publisher has not sent, packed. Two at most.
  // None stands for any, in a column that is older than the fingerprint.
  std::map<catalog::ColumnPosition, std::set<std::string>> given_defaults;
  std::map<catalog::ColumnPosition, types::TypeId> own_types;  // When they were last seen.
  std::map<Oid, Label> labels;
  // The texts that labels have lost on PostgreSQL. A transaction up to the stamp's may have written
  // one before that, and commit after the window.
  std::vector<UnsureLabel> lost_labels;
  std::map<Oid, Partition> partitions;
  std::pair<std::string, std::string> taken_name;  // Another published table has this now.
  // The commit at which a marker took kinds of change away, and those that it had until then.
  Lsn narrowed_at{};
  catalog::ChangeKinds kinds_before = 0;
  // These are stored from cluster version 7.
  std::pair<Oid, Oid> roots;        // The topmost tables above it, or itself, there and here.
  std::map<Oid, TreeId> own_trees;  // Of the table and its partitions, when they were last seen.
  // Our columns that have the name under which another was fed.
  std::map<catalog::ColumnPosition, std::string> usurpers;
};
using Fingerprints = std::map<Oid, Fingerprint>;

// A table whose rows are, or are taken to be, the publisher's as of a look.
struct Origin {
  stream::TableSource source;
  std::optional<Fingerprint> fingerprint;  // None if the look lacks the table.
};
Origin origin_at(const stream::SourceLook& look, const catalog::Catalog& catalog,
                 const catalog::Table& table, stream::TableSource source);

// At the sources of those tables.
stream::SourceLook look_now(stream::Publisher& publisher, const std::vector<std::string>& names,
                            const stream::TableSources& sources);

Fingerprints find_fingerprints(Engine& engine, const txn::View& view,
                               const catalog::Subscription& subscription);
// The caller holds a lock on the subscription's OID. What is in memory outlasts a rollback.
void keep_fingerprint(Environment& env, const catalog::Subscription& subscription, Oid table,
                      const std::optional<Fingerprint>& fingerprint);
// What is known of the time before a fingerprint that is taken late.
enum class Past : bool { kUnwatched, kVouchedFor };
// Takes the publisher as it is now for the tables that have a source and no fingerprint, and await
// no copy. Forgets those of tables that have left. It locks the subscription once it has asked.
void take_missing_fingerprints(Environment& env, const catalog::Subscription& subscription,
                               stream::Publisher& publisher, Past past);
// For the ALTER that has changed the subscription's list. Doubts the tables of which the new one
// publishes more than they have had.
void follow_other_publications(Environment& env, const catalog::Subscription& subscription,
                               const std::vector<std::string>& named_before,
                               stream::Publisher& publisher);

}  // namespace baton::sql::subscriptions
