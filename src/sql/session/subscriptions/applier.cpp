#include "sql/session/subscriptions/applier.h"

#include <spdlog/spdlog.h>

#include "catalog/domains.h"
#include "catalog/partitions.h"
#include "sql/bind/definition.h"
#include "sql/parse/parse.h"
#include "sql/session/commands/commands.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/shared_rows.h"
#include "sql/session/subscriptions/standing.h"

namespace baton::sql::subscriptions {
namespace {

namespace input = stream::input;

bool is_interrupt(const SqlError& error) { return error.ends_session || error.is_cancel(); }

bool has_identity_of(const input::Relation& partition, const input::Relation& root) {
  return std::ranges::all_of(root.columns, [&](const input::Relation::Column& column) {
    const auto own =
        std::ranges::find(partition.columns, column.name, &input::Relation::Column::name);
    return !column.identifies || own == partition.columns.end() || own->identifies;
  });
}

// Whether a change runs anything that may depend on where its transaction begins and ends, such as
// a notification or now().
bool sees_its_transaction(Environment& env, const catalog::CatalogPtr& catalog, Oid oid,
                          const input::Relation& remote) {
  const catalog::CatalogPtr adapted = for_replica_writes(catalog, oid);
  const catalog::Table& table = adapted->table(oid);
  const auto has_varying_default = [&](catalog::ColumnPosition position) {
    const catalog::Column& column = table.columns[position];
    const std::string sql(catalog::default_of(column, *adapted));
    return !sql.empty() &&
           std::ranges::count(remote.columns, column.name, &input::Relation::Column::name) == 0 &&
           define_expression(*parse_expression(sql), ExpressionUse::kDefault, table,
                             env.bind_context(adapted), &column)
                   .volatility != types::Volatility::kImmutable;
  };
  return std::ranges::any_of(
             catalog::family_of(*adapted, table),
             [&](auto* member) { return may_write_elsewhere(*adapted, *member); }) ||
         std::ranges::any_of(table.live_columns(), has_varying_default);
}

}  // namespace

void Applier::take(std::string_view message) {
  std::visit([&](const auto& decoded) { take(decoded); }, input::decode_message(message));
}

// A transaction that comes a second time is passed over.
void Applier::take(const input::Begin& begin) {
  if (open_) {
    throw input::violation("a transaction inside another");
  }
  if (hold_.position != Lsn{} && begin.commit >= hold_.position) {
    pass(hold_.position);
    save();
    for (;;) {  // Whoever lifts the hold restarts the subscription.
      runtime::sleep_for(std::chrono::hours(1), runtime::Interruptible::kYes);
    }
  }
  confirmable_ = confirmable();
  session_.begin();
  described_ = {};
  sources_.begin_transaction(begin);
  open_.emplace(env_.block);
  commit_ = begin.commit;
  commit_time_ = begin.time;
  is_skipping_ = commit_ < progress_.applied;
  if (commit_ == session_.subscription().skipped && !std::exchange(is_skipping_, true)) {
    spdlog::warn("subscription \"{}\" skips the transaction finished at {}",
                 session_.subscription().name, to_text(commit_));
  }
}

void Applier::take(const input::End& end) {
  if (!open_ || end.commit != commit_ || end.position <= commit_) {
    throw input::violation("the end of a transaction that it has not begun");
  }
  if (!env_.catalogs.deferred().empty() || env_.triggers.has_deferred()) {
    run_deferred_checks(env_, catalog::DeferredChecks::Which::kAll);
  }
  sources_.end_transaction();
  open_.reset();
  if (end.position > progress_.applied) {
    progress_.applied = end.position;
    progress_.applied_time = end.time;
    progress_.resend_from = commit_;
    if (end.position < progress_.passed) [[unlikely]] {
      progress_.passed_in_lost_log = std::max(progress_.passed_in_lost_log, progress_.passed);
      progress_.passed = end.position;
    }
  }
  note_reached(end.position);
}

void Applier::pass(Lsn position) {
  if (!open_) {
    confirmable_ = confirmable();
    sources_.reach(position);
    note_reached(position);
  }
}

void Applier::note_reached(Lsn position) {
  reached_ = std::max(reached_, position);
  progress_.passed = std::max(progress_.passed, position);
}

void Applier::take(const input::Relation& remote) {
  relations_[remote.oid] = {remote};
  if (sources_.is_postgresql()) {
    described_ = {described_.second, remote.oid};
  }
}

Applier::Relation& Applier::relation_of(Oid remote) {
  const auto found = relations_.find(remote);
  if (!open_ || found == relations_.end()) [[unlikely]] {
    throw input::violation(open_ ? "a change to a relation that it has not described"
                                 : "a change outside a transaction");
  }
  return found->second;
}

// The rows of a table that has left may be in the copy of one above or below it, under whose name
// they are published now. Nothing if they have never been followed.
std::optional<Lsn> Applier::start_of(const catalog::Table& table) const {
  if (const auto own = starts_.find(table.oid); own != starts_.end()) {
    return own->second;
  }
  std::optional<Lsn> start;
  if (const auto left = history_.departures.find(table.oid); left != history_.departures.end()) {
    start = left->second.start;
  }
  for (const auto& relatives :
       {catalog::lineage_of(*catalog_, table), catalog::family_of(*catalog_, table)}) {
    for (const catalog::Table* relative : relatives) {
      if (const auto found = starts_.find(relative->oid); found != starts_.end()) {
        start = std::max(start.value_or(Lsn{}), found->second);
      }
    }
  }
  return start;
}

// Of a table that was not listed, a change from before the listing was published before the table
// left, and a later one shows that it has joined.
bool Applier::wants_changes(Relation& relation, const catalog::CatalogPtr& catalog) {
  if (catalog_ != catalog) [[unlikely]] {
    catalog_ = catalog;
    for (auto& [oid, each] : relations_) {
      each.target.reset();
      each.guard.reset();
      each.table.clear();
    }
  }
  if (relation.table.empty()) [[unlikely]] {
    const catalog::Table* table = commit_ < progress_.listed
                                      ? sources_.trace(*catalog, relation.remote)
                                      : &SubscriberSession::find_target(
                                            *catalog, relation.remote.schema, relation.remote.name);
    if (table == nullptr) {
      return false;
    }
    relation.table = {table->oid};
    relation.is_listed = starts_.contains(table->oid);
    relation.admitted_at.reset();
    relation.start = start_of(*table);
  }
  if (!relation.is_listed && commit_ >= progress_.listed) [[unlikely]] {
    throw sources_.roster().stop_for_joined(relation.remote.schema, relation.remote.name);
  }
  if (!relation.start && commit_ < history_.known_from) [[unlikely]] {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "table \"{}.{}\" may have left the subscription before this change came",
                   relation.remote.schema, relation.remote.name)
        .with_hint(
            "To apply its changes, publish it again and refresh with copy_data = false. To leave "
            "them "
            "out, name the slot anew with ALTER SUBSCRIPTION ... SET (slot_name = ...).");
  }
  const bool is_wanted = relation.start && commit_ >= *relation.start;
  if (is_wanted && relation.is_listed && relation.admitted_at != sources_.version()) [[unlikely]] {
    admit(relation);
  }
  return is_wanted;
}

void Applier::admit(Relation& relation) {
  const Oid table = relation.table.front();
  if (sources_.admit(catalog_, catalog_->table(table), relation.remote)) {
    relation.admitted_at = sources_.version();
  }
  relation.guard = sources_.guard_for(catalog_, table, relation.remote,
                                      [&](Oid part) { return relations_.contains(part); });
  for (const Oid part : sources_.parts_of(table)) {
    if (const auto found = relations_.find(part);
        found != relations_.end() && !has_identity_of(found->second.remote, relation.remote)) {
      relation.odd_partition = found->second.remote.name;
    }
  }
}

// PostgreSQL describes the root's replica identity, and sends the partition's.
void Applier::check_partition(Relation& relation, catalog::ChangeKind kind) {
  if (described_.first == relation.remote.oid && described_.second != relation.remote.oid) {
    sources_.admit_partition(relation.table.front(), relations_.at(described_.second).remote);
    if (relation.is_listed && relation.admitted_at != sources_.version()) {
      admit(relation);
    }
  }
  if (!relation.odd_partition.empty() && kind != catalog::kInsertChange) [[unlikely]] {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   R"(on the publisher, partition "{}" lacks the replica identity of "{}.{}")",
                   relation.odd_partition, relation.remote.schema, relation.remote.name)
        .with_hint("Give both the same one there, and then copy the table here again.");
  }
}

void Applier::take(const input::RowChange& change) {
  Relation& relation = relation_of(change.relation);
  try {
    if (!is_skipping_) {
      apply(relation, change);
    }
    described_ = {};
  } catch (SqlError& error) {
    explain(error, relation, change.kind);
    throw;
  }
}

void Applier::apply(Relation& relation, const input::RowChange& change) {
  for (;; runtime::yield_point()) {
    const txn::View view = env_.open_view(txn::Transaction::Intent::kWrite);
    if (!wants_changes(relation, env_.catalogs.catalog(view))) {
      return;
    }
    check_partition(relation, change.kind);
    if (!env_.catalogs.lock_for_write(*catalog_, relation.table)) {
      continue;
    }
    const StatementFrame::Running running(env_.frame(), catalog_, view, &relation.table);
    session_.mark_origin(*catalog_);
    schema_version_ = view.schema_version();
    bool is_done = false;
    session_.work_on(relation.table.front(), [&] {
      if (!relation.target) {
        relation.target = std::make_unique<TargetTable>(session_, catalog_, relation.table.front(),
                                                        relation.remote);
        relation.has_inserted = false;
        relation.ends_batch =
            sees_its_transaction(env_, catalog_, relation.table.front(), relation.remote);
      }
      must_end_batch_ |= relation.ends_batch;
      if (!relation.guard) [[likely]] {
        is_done = relation.target->apply(view, change);
        return;
      }
      sources_.judge(relation.table.front(), [&] {
        relation.guard->check_cells(change, sources_.transaction());
        is_done = relation.target->apply(view, change);
        if (is_done && change.kind != catalog::kDeleteChange) {
          relation.guard->check_bounds(relation.target->last_row(), env_.functions);
        }
        if (is_done && change.kind != catalog::kUpdateChange) {
          if (const std::optional<Oid> part =
                  relation.guard->find_counted(relation.target->last_row(), env_.functions);
              !part) {
            sources_.give_up_counts(relation.table.front());
          } else if (*part != catalog::kNoOid) {
            sources_.note_change(relation.table.front(), *part, change.kind);
          }
        }
      });
    });
    if (is_done) {
      if (change.kind == catalog::kInsertChange && !std::exchange(relation.has_inserted, true)) {
        sources_.note_defaults(relation.table.front(), relation.remote,
                               relation.target->last_row());
      }
      sources_.note_change(relation.table.front(), change.kind);
      return;
    }
  }
}

// A partition's rows are in its subscribed ancestor's copy. No OID if no copy has them.
Oid Applier::copied_with(Oid table) const {
  if (const catalog::Table* own = catalog_->find_table(table)) {
    for (const catalog::Table* above : catalog::lineage_of(*catalog_, *own)) {
      if (starts_.contains(above->oid)) {
        return above->oid;
      }
    }
  }
  return history_.departures.contains(table) ? table : catalog::kNoOid;
}

void Applier::explain(SqlError& error, const Relation& relation, catalog::ChangeKind kind) {
  const bool inserts = kind == catalog::kInsertChange;
  const bool updates = kind == catalog::kUpdateChange;
  error.context += fmt::format("{}{} on \"{}.{}\"", error.context.empty() ? "" : "\n",
                               inserts   ? "INSERT"
                               : updates ? "UPDATE"
                                         : "DELETE",
                               relation.remote.schema, relation.remote.name);
  if (!relation.table.empty() && !may_pass_by_itself(error) && !error.is_raised) {
    offer_copy(error, *catalog_, session_.subscription(), copied_with(relation.table.front()));
  }
  session_.update_status([&](Status& status) {
    if (error.state == sqlstate::kUniqueViolation) {
      ++status.counts[inserts ? "confl_insert_exists" : "confl_update_exists"];
    } else if (error.state == SqlState{"P0002"}) {
      ++status.counts[updates ? "confl_update_missing" : "confl_delete_missing"];
    }
  });
}

void Applier::take(const input::Truncation& truncation) {
  const catalog::CatalogPtr newest = env_.catalogs.newest_catalog();
  std::vector<Oid> tables;
  std::map<Oid, Oid> remotes;
  for (const Oid remote : truncation.relations) {
    if (Relation& relation = relation_of(remote);
        !is_skipping_ && wants_changes(relation, newest)) {
      tables.push_back(relation.table.front());
      remotes[tables.back()] = remote;
      sources_.note_truncation(tables.back());
    }
  }
  described_ = {};
  if (!tables.empty()) {
    run_deferred_checks(env_, catalog::DeferredChecks::Which::kAll);
    session_.mark_origin(*newest);
    ast::Truncate options;
    options.cascade = truncation.cascade;
    options.restart_identity = truncation.restart_identity;
    has_own_trees_ = true;
    TruncationReach reach = reach_of_truncation(
        env_, session_.subscription(), starts_, tables,
        [&](Oid above, Oid named) { return sources_.may_have_own_rows(above, remotes.at(named)); });
    for (const Oid table : reach.shared) {
      if (sources_.is_judged(table)) {
        throw Doubted(stream::Doubts{
            {table, "it has been truncated there, and here it may also have its parent's rows"}});
      }
    }
    // Only the publisher knows whether it was an inheritance child there, or a partition.
    for (const auto& [table, partition] : reach.spared) {
      if (const Oid blamed = starts_.contains(table) ? table : partition;
          sources_.is_judged(blamed)) {
        throw Doubted(stream::Doubts{
            {blamed,
             "a TRUNCATE there named a parent, and not a partition that is followed by name"}});
      }
    }
    truncate_as_replica(env_, reach.emptied, options);
    sources_.note_own_truncation(reach.emptied);
  }
}

void Applier::take(const input::Rewrite& rewrite) {
  if (Relation& relation = relation_of(rewrite.relation);
      !is_skipping_ && wants_changes(relation, env_.catalogs.newest_catalog()) &&
      sources_.is_judged(relation.table.front())) {
    if (hold_.passes_stops) {
      throw Doubted(
          stream::Doubts{{relation.table.front(), "ALTER TABLE has changed values in it there"}});
    }
    SqlError error = stop_for_rewrite(relation.remote.schema, relation.remote.name);
    offer_copy(error, *catalog_, session_.subscription(), relation.table.front());
    throw SqlError(error);
  }
}

void Applier::take(const input::ColumnName& column) {
  const input::Relation& remote = relation_of(column.relation).remote;
  const catalog::CatalogPtr newest = env_.catalogs.newest_catalog();
  if (const catalog::Table* table = newest->find_relation(remote.schema, remote.name, {}).table;
      table != nullptr && !is_skipping_) {
    sources_.take(*table, remote, column);
  }
}

// It tells of what has happened there, so a SKIP leaves out only a new column's values.
void Applier::take(const input::SourceMarker& marker) {
  if (!open_) {
    throw input::violation("a marker outside a transaction");
  }
  const bool is_waived =
      is_skipping_ && marker.change.kind == catalog::SourceChange::Kind::kColumnAdded;
  if (commit_ >= progress_.applied && !is_waived) {
    sources_.take(marker);
  }
}

void Applier::foresee(std::string_view message) try {
  const input::Message decoded = input::decode_message(message);
  const auto* change = std::get_if<input::RowChange>(&decoded);
  const auto found = change != nullptr ? relations_.find(change->relation) : relations_.end();
  if (found != relations_.end() && found->second.target && !has_own_trees_) {
    found->second.target->foresee(*change, foreseen_);
  }
} catch (const SqlError& error) {
  if (is_interrupt(error)) {
    throw;
  }
}

void Applier::save() {
  if (timeline_ != nullptr) {
    timeline_->update(progress_);
  }
  session_.commit([&] {
    stream::write_progress(env_.transaction, session_.subscription(), progress_);
    sources_.save();
    keep_standing(session_);
  });
  saved_ = progress_;
  has_own_trees_ = must_end_batch_ = false;
}

Lsn Applier::give_up() {
  const Lsn unfinished = open_ ? commit_ : Lsn{};
  if ((!open_ || open_->roll_back()) && has_unsaved_changes()) {
    save();
  }
  return unfinished;
}

}  // namespace baton::sql::subscriptions
