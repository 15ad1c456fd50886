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

class Applier {
 public:
  Applier(SubscriberSession& session, const stream::Progress& saved, stream::TableStarts starts,
          stream::TableHistory history = {}, stream::TableSources sources = {}, Lsn held_at = {},
          stream::TimelineWatch* timeline = nullptr, stream::ColumnLookup* columns = nullptr)
      : session_(session),
        saved_(saved),
        progress_(saved),
        starts_(std::move(starts)),
        history_(std::move(history)),
        sources_(std::move(sources), columns),
        held_at_(held_at),
        timeline_(timeline) {}

  // If this throws, call give_up() and nothing else.
  void take(std::string_view message);
  void take(const stream::input::Relation& remote);
  // Notes that the publisher has nothing more before this position.
  void pass(Lsn position);
  // Notes the leaves that a message to come will need. It only guesses, and throws only interrupts.
  void foresee(std::string_view message);
  ForeseenKeys take_foreseen() { return {schema_version_, std::exchange(foreseen_, {})}; }

  bool is_in_transaction() const { return open_.has_value(); }
  // Of the transaction that began last.
  std::int64_t commit_time() const { return commit_time_; }
  bool has_unsaved_changes() const { return env_.block.is_active(); }
  bool has_unsaved_position() const { return progress_.passed != saved_.passed; }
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
    bool is_admitted = false;
    bool ends_batch = false;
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

  Relation& relation_of(Oid remote);
  std::optional<Lsn> start_of(const catalog::Table& table) const;
  bool wants_changes(Relation& relation, const catalog::CatalogPtr& catalog);
  void apply(Relation& relation, const stream::input::RowChange& change);
  void explain(SqlError& error, const Relation& relation, catalog::ChangeKind kind);

  SubscriberSession& session_;
  Environment& env_ = session_.env();
  stream::Progress saved_;
  stream::Progress progress_;
  const stream::TableStarts starts_;
  const stream::TableHistory history_;
  SourceWatch sources_;
  const Lsn held_at_;
  stream::TimelineWatch* const timeline_;
  Lsn reached_{};      // By this stream, between transactions.
  Lsn confirmable_{};  // When the unsaved changes began.
  bool must_end_batch_ = false;
  absl::node_hash_map<Oid, Relation> relations_;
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
