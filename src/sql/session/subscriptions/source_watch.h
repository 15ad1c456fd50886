// Proves that the stream has all that happened to each table's source. Otherwise it makes the
// table unproven, or stops the subscription. Not thread-safe.
//
// Invariant: no position is saved, and no transaction applied, unless markers or a look at the
// publisher's catalog cover it. Where a look has shown changes that the stream has yet to pass, the
// fingerprint is saved as pending, and the subscription does not call itself following.
//
// A method that throws Doubted or 55000 leaves the stream's transaction to be rolled back.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/session/subscriptions/column_sources.h"
#include "sql/session/subscriptions/roster.h"
#include "sql/session/subscriptions/row_guard.h"
#include "stream/lookout.h"

namespace baton::sql::subscriptions {

// Whoever catches this stores them.
struct Doubted : SqlError {
  explicit Doubted(stream::Doubts found)
      : SqlError(sqlstate::kObjectNotInPrerequisiteState,
                 "a table may differ from the publisher's"),
        doubts(std::move(found)) {}

  stream::Doubts doubts;
};

class SourceWatch {
 public:
  // The tables that are `doubted` already are not judged.
  explicit SourceWatch(SubscriberSession& session, stream::TableSources sources = {},
                       Fingerprints fingerprints = {}, stream::Doubts doubted = {},
                       stream::TableStarts starts = {});

  // Call before the publisher starts its stream.
  void start(stream::Publisher& publisher);

  // The stream has given every commit that ends here or before. Call between its transactions.
  void reach(Lsn position);
  // Call before anything of it is applied.
  void begin_transaction(const stream::input::Begin& begin);
  // Call before it is taken for whole. One that does not end leaves nothing to save.
  void end_transaction();

  // For a change from before the tables were last listed, whose name may have moved since. Gives
  // the table that its rows have gone to, or null if none follows them.
  const catalog::Table* trace(const catalog::Catalog& catalog,
                              const stream::input::Relation& remote) const;
  // Call before a change is applied. Throws if it is of another table or column than the last were.
  // Returns whether that settles it for later changes under the same two descriptions, for as long
  // as version() stays.
  bool admit(const catalog::CatalogPtr& catalog, const catalog::Table& table,
             const stream::input::Relation& remote);
  // After admit(), and for as long. It may be null.
  std::unique_ptr<RowGuard> guard_for(const catalog::CatalogPtr& catalog, Oid table,
                                      const stream::input::Relation& remote,
                                      absl::FunctionRef<bool(Oid)> was_described) const;
  // For a change that PostgreSQL sends under its root's name.
  void admit_partition(Oid table, const stream::input::Relation& partition);
  // Whether rows that came under the table's name may be of another than the publisher's table
  // `besides`. If it has none now, then the stream has yet to delete any that are here, and stops
  // if they are missing.
  bool may_have_own_rows(Oid table, Oid besides);
  // The publisher's, with those below it.
  std::vector<Oid> parts_of(Oid table) const;
  // Runs a check of the table, and has a Doubt or a 55000 name the cure.
  void judge(Oid table, absl::FunctionRef<void()> check);
  // False if the transaction is from before a copy, a comparison or the operator's word.
  bool is_judged(Oid table) const;

  void take(const catalog::Table& table, const stream::input::Relation& remote,
            const stream::input::ColumnName& column);
  void take(const stream::input::SourceMarker& marker);
  // For the first row that is inserted under one description of both tables.
  void note_defaults(Oid table, const stream::input::Relation& remote,
                     std::span<const types::Value> row);
  void note_truncation(Oid table);
  // Call once it has been carried out, with the tables that it has emptied here.
  void note_own_truncation(std::span<const Oid> emptied);
  void note_change(Oid table, catalog::ChangeKind kind) {
    if (const auto found = tallies_.find(table); found != tallies_.end()) [[unlikely]] {
      found->second.has_rows = true;
      found->second.added += rows_added_by(kind);
    }
  }
  // For a change that the table's guard has found within a counted partition.
  void note_change(Oid table, Oid partition, catalog::ChangeKind kind) {
    tallies_.at(table).added_to[partition] += rows_added_by(kind);
  }

  // For when it cannot be told which of them a change is within.
  void give_up_counts(Oid table);

  const Roster& roster() const { return roster_; }
  bool is_postgresql() const { return goes_by_number_; }
  stream::Xid transaction() const { return transaction_.id; }
  std::uint64_t version() const { return version_; }
  // Whether a change there has yet to be made here.
  bool is_owing() const;
  // Whether a table has been saved as unproven.
  bool needs_proof() const;
  bool has_unsaved_changes() const {
    return !unsaved_.empty() || saved_checking_ != roster_.is_pending();
  }
  // Under the subscription's lock.
  void save();

 private:
  // What the open transaction has done to a table.
  struct Tally {
    bool is_truncated = false;
    bool has_rows = false;                 // Since then.
    std::int64_t added = 0;                // Since then.
    std::map<Oid, std::int64_t> added_to;  // Of those, to each counted partition.
  };
  using Origins = std::map<Oid, Origin>;

  static int rows_added_by(catalog::ChangeKind kind) {
    return int{kind == catalog::kInsertChange} - int{kind == catalog::kDeleteChange};
  }
  const Origin* find(Oid table) const;
  // Gives `change` a copy, which is kept if it differs. Leaves out tables that have been dropped.
  void update(Oid table, absl::FunctionRef<void(Origin&, const catalog::Table&)> change);
  void update_each(absl::FunctionRef<bool(const Fingerprint&)> wanted,
                   absl::FunctionRef<void(Origin&, const catalog::Table&)> change);
  ColumnSources columns_of(Origin& origin, const catalog::Table& table);
  void follow_catalog(const catalog::CatalogPtr& catalog);
  void take_tallies();
  void look(Lsn position);
  void call_roll(const stream::SourceLook& seen);
  void settle(Lsn position);
  void close_window(Origin& origin, const catalog::Table& table);
  void open_window(Fingerprint& fingerprint, Lsn end);

  SubscriberSession& session_;
  const stream::Doubts doubted_;
  const stream::TableStarts starts_;
  Roster roster_{session_};
  std::optional<bool> saved_checking_;
  bool may_need_proof_ = false;
  Origins saved_;
  Origins unsaved_;
  Origins open_;
  absl::flat_hash_map<Oid, Oid> by_remote_;
  std::optional<stream::Lookout> lookout_;  // From start().
  bool relies_on_looks_ = false;            // Otherwise markers say when to look.
  bool goes_by_number_ = false;
  catalog::CatalogPtr catalog_;
  Lsn started_at_{};
  std::optional<Lsn> next_window_end_;
  std::set<Lsn> starts_of_judging_;
  stream::input::Begin transaction_;
  std::map<Oid, Tally> tallies_;  // For the tables whose windows wait for rows.
  stream::Xid awaited_ = 0;
  std::uint64_t version_ = 0;
};

}  // namespace baton::sql::subscriptions
