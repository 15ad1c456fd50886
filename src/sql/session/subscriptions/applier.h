// Applies pgoutput's messages, in order.
//
// Several of the publisher's transactions share one of ours, which also records where the last of
// them ends. So each is applied whole and once, and the wait for a commit is shared. One that could
// tell, since it has run a trigger or the like, is the last of its batch.
#pragma once

#include "sql/session/subscriptions/leaf_fetch.h"
#include "sql/session/subscriptions/source_watch.h"
#include "sql/session/subscriptions/target_table.h"
#include "stream/remote_slot.h"

namespace baton::sql::subscriptions {

// For a comparison, which needs the tables as of one position.
struct Hold {
  Lsn position{};             // If set, no transaction from there on is applied.
  bool passes_stops = false;  // The operator has asked, so tables in doubt take their changes.
};

class Applier {
 public:
  Applier(SubscriberSession& session, const stream::Progress& saved, stream::TableStarts starts,
          SourceWatch& sources, stream::TableHistory history = {}, Hold hold = {},
          stream::TimelineWatch* timeline = nullptr)
      : session_(session),
        saved_(saved),
        progress_(saved),
        starts_(std::move(starts)),
        history_(std::move(history)),
        sources_(sources),
        hold_(hold),
        timeline_(timeline) {}

  // If this throws, call give_up() and nothing else.
  void take(std::string_view message);
  void take(const stream::input::Relation& remote);
  // Notes that the publisher has nothing more before this position.
  void pass(Lsn position);
  // Call now and then, for what the sources' watch has to do while nothing comes.
  void rest() { pass(reached_); }
  // Notes the leaves that a message to come will need. It only guesses, and throws only interrupts.
  void foresee(std::string_view message);
  ForeseenKeys take_foreseen() { return {schema_version_, std::exchange(foreseen_, {})}; }

  bool is_in_transaction() const { return open_.has_value(); }
  // Of the transaction that began last.
  std::int64_t commit_time() const { return commit_time_; }
  bool has_unsaved_changes() const { return env_.block.is_active(); }
  bool has_unsaved_position() const {
    return progress_.passed != saved_.passed || sources_.has_unsaved_changes();
  }
  bool is_owing() const { return sources_.is_owing(); }
  bool needs_proof() const { return sources_.needs_proof(); }
  bool must_end_batch() const { return must_end_batch_; }
  // Between transactions.
  void save();
  // Saves the transactions that are whole. Returns the one that is not, if any.
  Lsn give_up();
  // What the publisher may be told. One that has lost log may have new commits below the position
  // that an earlier stream reached, so this stream must have reached it too.
  Lsn confirmable() const {
    return has_unsaved_changes() ? confirmable_ : std::min(reached_, saved_.passed);
  }

 private:
  struct Relation {
    stream::input::Relation remote;

    std::vector<Oid> table;  // Has one, once it has been looked up in catalog_.
    bool is_listed = false;
    std::optional<std::uint64_t> admitted_at;  // The watch's version.
    std::unique_ptr<RowGuard> guard;
    std::string odd_partition;  // One whose replica identity lacks a part of this one's.
    bool ends_batch = false;
    bool has_inserted = false;  // By this target.
    std::optional<Lsn> start;
    std::unique_ptr<TargetTable> target;
  };

  void take(std::monostate /*unused*/) {}
  void take(const stream::input::Begin& begin);
  void take(const stream::input::End& end);
  void take(const stream::input::RowChange& change);
  void take(const stream::input::Truncation& truncation);
  void take(const stream::input::Rewrite& rewrite);
  void take(const stream::input::ColumnName& column);
  void take(const stream::input::SourceMarker& marker);

  void note_reached(Lsn position);
  void admit(Relation& relation);
  void check_partition(Relation& relation, catalog::ChangeKind kind);
  Relation& relation_of(Oid remote);
  std::optional<Lsn> start_of(const catalog::Table& table) const;
  bool wants_changes(Relation& relation, const catalog::CatalogPtr& catalog);
  void apply(Relation& relation, const stream::input::RowChange& change);
  Oid copied_with(Oid table) const;
  void explain(SqlError& error, const Relation& relation, catalog::ChangeKind kind);

  SubscriberSession& session_;
  Environment& env_ = session_.env();
  stream::Progress saved_;
  stream::Progress progress_;
  const stream::TableStarts starts_;
  const stream::TableHistory history_;
  SourceWatch& sources_;
  const Hold hold_;
  stream::TimelineWatch* const timeline_;
  Lsn reached_{};      // By this stream, between transactions.
  Lsn confirmable_{};  // When the unsaved changes began.
  bool must_end_batch_ = false;
  absl::node_hash_map<Oid, Relation> relations_;
  // The last two since any change. PostgreSQL describes a partition right after its root.
  std::pair<Oid, Oid> described_;
  catalog::CatalogPtr catalog_;
  Lsn schema_version_{};        // Of the last view that a target was used in.
  bool has_own_trees_ = false;  // A rollback would free them at once.
  std::optional<TransactionBlock::Subtransaction> open_;
  Lsn commit_{};  // Of the open transaction.
  std::int64_t commit_time_ = 0;
  bool is_skipping_ = false;
  std::vector<txn::KeyInTree> foreseen_;
};

}  // namespace baton::sql::subscriptions
