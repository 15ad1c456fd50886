#include "sql/session/subscriptions/source_watch.h"

#include "catalog/partitions.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/proof.h"
#include "sql/session/subscriptions/source_rules.h"
#include "stream/remote_slot.h"

namespace baton::sql::subscriptions {
namespace {

using Basis = stream::TableSource::Basis;

// A synchronous standby can keep a commit from being seen, and that may be this subscription.
constexpr Duration kLongestWaitForSight = std::chrono::milliseconds(250);

// Transaction IDs wrap, so old ones are forgotten whenever the stream enters another such span.
constexpr stream::Xid kSpanOfIds = 1U << 28;

void forget_old_labels(Fingerprint& fingerprint, stream::Xid now) {
  std::erase_if(fingerprint.lost_labels, [&](const Fingerprint::UnsureLabel& lost) {
    return static_cast<std::int32_t>(now - lost.stamp.writer) > std::int64_t{4} * kSpanOfIds;
  });
}

bool is_any(const Fingerprint& /*unused*/) { return true; }

void move_origins(std::map<Oid, Origin>& from, std::map<Oid, Origin>& to) {
  for (auto& [table, origin] : from) {
    to[table] = std::move(origin);
  }
  from.clear();
}

}  // namespace

SourceWatch::SourceWatch(SubscriberSession& session, stream::TableSources sources,
                         Fingerprints fingerprints, stream::Doubts doubted,
                         stream::TableStarts starts)
    : session_(session), doubted_(std::move(doubted)), starts_(std::move(starts)) {
  for (auto& [table, source] : sources) {
    Origin& origin = saved_[table] = {std::move(source)};
    if (fingerprints.contains(table) && !doubted_.contains(table)) {
      origin.fingerprint = std::move(fingerprints.at(table));
      by_remote_[origin.source.remote] = table;
      tallies_[table] = {};
      starts_of_judging_.insert(origin.fingerprint->since);
    }
    starts_of_judging_.insert(origin.source.since);
  }
}

const Origin* SourceWatch::find(Oid table) const {
  for (const Origins* origins : {&open_, &unsaved_, &saved_}) {
    if (const auto found = origins->find(table); found != origins->end()) {
      return &found->second;
    }
  }
  return nullptr;
}

void SourceWatch::judge(Oid table, absl::FunctionRef<void()> check) try {
  check();
} catch (const Doubt& doubt) {
  throw Doubted({{table, doubt.reason}});
} catch (SqlError& error) {
  if (error.state == sqlstate::kObjectNotInPrerequisiteState) {
    // The next primary would lack the window that this stop rests on.
    if (const Origin* known = find(table);
        known != nullptr && known->fingerprint && known->fingerprint->is_pending() &&
        !stream::can_store_fingerprints(session_.env().transaction)) {
      throw Doubted({{table, error.message}});
    }
    offer_copy(error, *catalog_, session_.subscription(), table);
  }
  throw;
}

void SourceWatch::update(Oid table,
                         absl::FunctionRef<void(Origin&, const catalog::Table&)> change) {
  const Origin* known = find(table);
  const catalog::Table* own = catalog_->find_table(table);
  if (own == nullptr) {
    return;
  }
  Origin origin = known != nullptr ? *known : Origin();
  judge(table, [&] { change(origin, *own); });
  if (origin.fingerprint) {  // Either side's names may be new.
    columns_of(origin, *own).follow_own_names();
  }
  if (known != nullptr && known->fingerprint &&
      origin.fingerprint->unsafe_changes != known->fingerprint->unsafe_changes) {
    void_proof(session_, table);
  }
  may_need_proof_ |= origin.fingerprint && !reason_to_prove(*origin.fingerprint, *catalog_).empty();
  if (known == nullptr || origin.source != known->source ||
      origin.fingerprint != known->fingerprint) {
    open_[table] = std::move(origin);
    ++version_;
  }
}

// One look may put many tables in doubt, and one command should name them all.
void SourceWatch::update_each(absl::FunctionRef<bool(const Fingerprint&)> wanted,
                              absl::FunctionRef<void(Origin&, const catalog::Table&)> change) {
  stream::Doubts doubts;
  std::optional<SqlError> stop;
  for (const auto& [table, first] : saved_) {
    try {
      if (first.fingerprint && wanted(*find(table)->fingerprint)) {
        update(table, change);
      }
    } catch (Doubted& doubted) {
      doubts.merge(doubted.doubts);
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kObjectNotInPrerequisiteState) {
        throw;
      }
      stop = stop.value_or(error);
    }
  }
  if (!doubts.empty()) {
    throw Doubted(std::move(doubts));
  }
  if (stop) {
    throw SqlError(*stop);
  }
}

ColumnSources SourceWatch::columns_of(Origin& origin, const catalog::Table& table) {
  return {session_, *catalog_, table, origin.source,
          origin.fingerprint ? &*origin.fingerprint : nullptr};
}

void SourceWatch::follow_catalog(const catalog::CatalogPtr& catalog) {
  if (catalog_ == catalog) [[likely]] {
    return;
  }
  catalog_ = catalog;
  update_each(is_any, [&](Origin& origin, const catalog::Table& table) {
    note_own_side(*origin.fingerprint, *catalog_, table);
    columns_of(origin, table).follow_own_types();
    if (!origin.fingerprint->is_pending()) {
      columns_of(origin, table).match_new_columns(goes_by_number_);
    }
  });
}

void SourceWatch::open_window(Fingerprint& fingerprint, Lsn end) {
  if (!fingerprint.is_pending()) {
    fingerprint.window.columns_before = fingerprint.look.columns;
    fingerprint.window.last_column_before = fingerprint.look.last_column;
  }
  fingerprint.window.end = std::max(fingerprint.window.end, end);
  next_window_end_ = std::min(next_window_end_.value_or(end), end);
}

// A marker's window lasts until the stream has caught up, since the table here may be ahead of it
// by several migrations.
void SourceWatch::start(stream::Publisher& publisher) {
  goes_by_number_ = !publisher.is_baton();
  started_at_ = stream::visible_position(publisher);
  follow_catalog(session_.env().catalogs.newest_catalog());
  std::set<Oid> unmarked;
  update_each(is_any, [&](Origin& origin, const catalog::Table& /*table*/) {
    Fingerprint& fingerprint = *origin.fingerprint;
    if (fingerprint.is_pending()) {
      open_window(fingerprint, fingerprint.is_marked ? started_at_ : fingerprint.window.end);
    }
    if (!fingerprint.is_marked) {
      unmarked.insert(origin.source.remote);
    }
  });
  relies_on_looks_ = goes_by_number_ || !unmarked.empty();
  lookout_.emplace(publisher, session_.subscription().publications, std::move(unmarked));
  look({});
  lookout_->leave_to_stream();
  end_transaction();
}

void SourceWatch::look(Lsn position) {
  const std::optional<stream::SourceLook> seen = lookout_->look(position);
  if (!seen) {
    return;
  }
  std::optional<Lsn> end;
  const auto is_unmarked = [](const Fingerprint& each) { return !each.is_marked; };
  update_each(is_unmarked, [&](Origin& origin, const catalog::Table& table) {
    Fingerprint& fingerprint = *origin.fingerprint;
    const auto holder = seen->published.find({catalog_->schema_name(table.schema), table.name});
    const bool is_taken = holder != seen->published.end() && holder->second != origin.source.remote;
    auto taken_name = is_taken ? holder->first : decltype(fingerprint.taken_name)();
    const auto found = seen->tables.find(origin.source.remote);
    const stream::TableLook& now = found != seen->tables.end() ? found->second : fingerprint.look;
    require_logged_parts(now);
    if (now != fingerprint.look || taken_name != fingerprint.taken_name) {
      end = end ? end : lookout_->end_of_visible_commits();
      open_window(fingerprint, *end);
      take_look(fingerprint, now, seen->goes_via_roots, *catalog_, *lookout_);
      fingerprint.taken_name = std::move(taken_name);
      if (!fingerprint.window.counted.empty()) {  // That was after that end.
        open_window(fingerprint, lookout_->end_of_visible_commits());
        tallies_.try_emplace(table.oid);
      }
    }
    if (seen->is_marked && !fingerprint.is_pending()) {
      fingerprint.is_marked = true;
      fingerprint.since = lookout_->covered();
    }
  });
  call_roll(*seen);
}

void SourceWatch::call_roll(const stream::SourceLook& seen) {
  std::map<Oid, Roster::Member> members;
  for (const auto& [table, start] : starts_) {
    Roster::Member& member = members[table];
    const Origin* known = find(table);
    const catalog::Table* own = catalog_->find_table(table);
    if (known == nullptr || own == nullptr) {
      continue;
    }
    member.remote = known->source.remote;
    const auto there = seen.present.find(member.remote);
    if (!known->fingerprint || there == seen.present.end()) {
      continue;
    }
    const std::pair before = known->fingerprint->roots;
    const std::pair now(seen.root_of(member.remote),
                        catalog::lineage_of(*catalog_, *own).back()->oid);
    const bool was_below = before.first != catalog::kNoOid && before.first != member.remote;
    const bool has_moved_there = before.first != now.first;
    const bool has_moved_here = before.second != now.second;
    if (was_below && has_moved_there && !has_moved_here) {
      member.left_root = now.second;
    } else if (before != now && (!was_below || has_moved_there || before.second == table)) {
      update(table, [&](Origin& origin, const catalog::Table& /*same*/) {
        origin.fingerprint->roots = now;
      });
    }
  }
  roster_.take(seen, members, *lookout_);
}

void SourceWatch::close_window(Origin& origin, const catalog::Table& table) {
  Fingerprint& fingerprint = *origin.fingerprint;
  judge_window(fingerprint);
  if (goes_by_number_) {
    columns_of(origin, table).require_same_numbers();
  }
  if (std::optional<SqlError> owed = find_owed(fingerprint, *catalog_, table)) {
    throw *std::move(owed);
  }
  forget_what_was_owed(fingerprint);
  fingerprint.window = {};
  note_own_side(fingerprint, *catalog_, table);
  columns_of(origin, table).match_new_columns(goes_by_number_);
}

void SourceWatch::settle(Lsn position) {
  if (next_window_end_ && *next_window_end_ <= position) [[unlikely]] {
    next_window_end_.reset();
    update_each(&Fingerprint::is_pending, [&](Origin& origin, const catalog::Table& table) {
      Fingerprint& fingerprint = *origin.fingerprint;
      fingerprint.window.end <= position ? close_window(origin, table)
                                         : open_window(fingerprint, fingerprint.window.end);
    });
  }
  roster_.settle(position);
}

void SourceWatch::reach(Lsn position) {
  follow_catalog(session_.env().catalogs.newest_catalog());
  settle(position);
  if (lookout_ && ((relies_on_looks_ && position > lookout_->covered()) || lookout_->is_due())) {
    look(position);
    settle(position);
  }
  end_transaction();
}

void SourceWatch::begin_transaction(const stream::input::Begin& begin) {
  const stream::Xid previous = std::exchange(transaction_, begin).id;
  while (!starts_of_judging_.empty() && *starts_of_judging_.begin() <= begin.commit) {
    starts_of_judging_.erase(starts_of_judging_.begin());
    ++version_;
  }
  follow_catalog(session_.env().catalogs.newest_catalog());
  if (previous / kSpanOfIds != begin.id / kSpanOfIds) {
    update_each(is_any, [&](Origin& origin, const catalog::Table& /*table*/) {
      forget_old_labels(*origin.fingerprint, begin.id);
    });
  }
  settle(begin.commit);
  if (lookout_ && begin.commit >= lookout_->covered() && (relies_on_looks_ || lookout_->is_due())) {
    look(begin.commit + 1);
  }
  end_transaction();
}

void SourceWatch::take_tallies() {
  for (auto& [table, each] : tallies_) {
    Tally tally = std::exchange(each, {});
    if (!tally.is_truncated && !tally.has_rows) {
      continue;
    }
    update(table, [&](Origin& origin, const catalog::Table& /*own*/) {
      Fingerprint& fingerprint = *origin.fingerprint;
      for (auto& [oid, partition] : fingerprint.window.counted) {
        if (partition.there.sight.has(transaction_.id)) {
          partition.sent = (tally.is_truncated ? 0 : partition.sent) + tally.added_to[oid];
        }
      }
      if (std::optional<stream::RowCount>& unsent = fingerprint.window.unsent;
          !tally.is_truncated) {
        if (unsent && unsent->sight.has(transaction_.id)) {
          unsent->rows -= tally.added;
        }
        return;
      }
      fingerprint.was_refilled = tally.has_rows;
      if (take_truncation(fingerprint, origin.source.remote, tally.added,
                          session_.subscription().any_origin, *lookout_)) {
        open_window(fingerprint, lookout_->end_of_visible_commits());
      }
    });
  }
  std::erase_if(tallies_, [&](const auto& each) {
    const Fingerprint::Window& window = find(each.first)->fingerprint->window;
    return !window.unsent && window.counted.empty();
  });
}

void SourceWatch::end_transaction() {
  take_tallies();
  move_origins(open_, unsaved_);
}

const catalog::Table* SourceWatch::trace(const catalog::Catalog& catalog,
                                         const stream::input::Relation& remote) const {
  const catalog::Table* named = catalog.find_relation(remote.schema, remote.name, {}).table;
  const Origin* own = named != nullptr ? find(named->oid) : nullptr;
  if (own != nullptr && own->source.remote == remote.oid) {
    return named;
  }
  for (const auto& [oid, origin] : saved_) {
    if (const catalog::Table* table =
            origin.source.remote == remote.oid ? catalog.find_table(oid) : nullptr) {
      return table;
    }
  }
  return own != nullptr && transaction_.commit >= own->source.since
             ? nullptr
             : &SubscriberSession::find_target(catalog, remote.schema, remote.name);
}

bool SourceWatch::is_judged(Oid table) const {
  const Origin* known = find(table);
  return !doubted_.contains(table) && (known == nullptr || known->source.basis != Basis::kKnown ||
                                       transaction_.commit >= known->source.since);
}

bool SourceWatch::admit(const catalog::CatalogPtr& catalog, const catalog::Table& table,
                        const stream::input::Relation& remote) {
  follow_catalog(catalog);
  if (!is_judged(table.oid)) {
    return true;
  }
  // The transaction may itself have changed the table.
  if (lookout_ && std::exchange(awaited_, transaction_.id) != transaction_.id) {
    for (const Deadline end = after(kLongestWaitForSight);
         !lookout_->has_seen(transaction_.id) && Clock::now() < end;) {
      look({});
    }
  }
  const bool is_known = find(table.oid) != nullptr;
  bool is_settled = true;
  update(table.oid, [&](Origin& origin, const catalog::Table& /*same*/) {
    stream::TableSource& source = origin.source;
    if (!is_known) {
      source = {remote.oid};
    } else if (transaction_.commit < source.since && source.basis == Basis::kAssumed) {
      source = {remote.oid, source.since, Basis::kSeen};
    }
    if (source.remote != remote.oid) {
      throw table_was_replaced(*catalog, table).with_hint("Rename it here as it was there.");
    }
    NumberedColumns numbered;
    if (goes_by_number_ && origin.fingerprint && transaction_.commit >= origin.fingerprint->since) {
      judge_sent_columns(*origin.fingerprint, remote);
      numbered = number_columns(*origin.fingerprint, remote, transaction_.id);
    }
    is_settled = numbered.holds_for_all;
    columns_of(origin, table).require_rest_computed(remote);
    for (const stream::input::Relation::Column& column : remote.columns) {
      columns_of(origin, table).admit(column.name, numbered.numbers[column.name], goes_by_number_);
    }
  });
  return is_settled;
}

// A marker is exact, and PostgreSQL describes each partition before its first change in a stream.
std::unique_ptr<RowGuard> SourceWatch::guard_for(const catalog::CatalogPtr& catalog, Oid table,
                                                 const stream::input::Relation& remote,
                                                 absl::FunctionRef<bool(Oid)> was_described) const {
  const Origin* known = find(table);
  if (known == nullptr || !known->fingerprint || !is_judged(table)) {
    return nullptr;
  }
  const Fingerprint& fingerprint = *known->fingerprint;
  return RowGuard::make(fingerprint, catalog, table, remote,
                        goes_by_number_
                            ? std::ranges::any_of(fingerprint.window.departed, was_described)
                            : !fingerprint.is_marked);
}

void SourceWatch::admit_partition(Oid table, const stream::input::Relation& partition) {
  const Origin* known = find(table);
  if (known != nullptr && known->fingerprint && transaction_.commit >= known->fingerprint->since &&
      known->fingerprint->look.is_partitioned &&
      (known->fingerprint->look.kinds() & catalog::kDeleteChange) != 0 &&
      !known->fingerprint->look.parts.contains(partition.oid)) {
    throw Doubted({{table, fmt::format(R"(a waiting row is of partition "{}", which has left it)",
                                       partition.name)}});
  }
  if (known != nullptr && known->fingerprint && goes_by_number_ &&
      (known->fingerprint->window.unwritten.contains(partition.oid) ||
       known->fingerprint->window.counted.contains(partition.oid))) {
    update(table, [&](Origin& origin, const catalog::Table& /*own*/) {
      if (take_first_change(*origin.fingerprint, partition.oid, transaction_.id, *lookout_)) {
        open_window(*origin.fingerprint, lookout_->end_of_visible_commits());
        tallies_.try_emplace(table);
      }
    });
  }
}

bool SourceWatch::may_have_own_rows(Oid table, Oid besides) {
  const Origin* known = find(table);
  if (known == nullptr || !known->fingerprint) {
    return true;
  }
  const stream::TableLook& look = known->fingerprint->look;
  if (look.is_partitioned) {
    return !look.parts.contains(besides);
  }
  return !goes_by_number_ || stream::may_have_own_rows(lookout_->connection(), known->source.remote,
                                                       look.parts.at(known->source.remote));
}

std::vector<Oid> SourceWatch::parts_of(Oid table) const {
  std::vector<Oid> parts;
  if (const Origin* known = find(table); known != nullptr && known->fingerprint) {
    for (const auto& [oid, part] : known->fingerprint->look.parts) {
      parts.push_back(oid);
    }
  }
  return parts;
}

void SourceWatch::take(const catalog::Table& table, const stream::input::Relation& remote,
                       const stream::input::ColumnName& column) {
  follow_catalog(session_.env().catalogs.newest_catalog());
  const Origin* known = find(table.oid);
  if (known != nullptr && known->source.remote == remote.oid && !doubted_.contains(table.oid) &&
      (transaction_.commit >= known->source.since || known->source.basis == Basis::kSeen)) {
    update(table.oid, [&](Origin& origin, const catalog::Table& own) {
      columns_of(origin, own).follow_name(column);
    });
  }
}

void SourceWatch::take(const stream::input::SourceMarker& marker) {
  follow_catalog(session_.env().catalogs.newest_catalog());
  const catalog::SourceChange& change = marker.change;
  const Lsn commit = transaction_.commit;
  const auto change_marked = [&](Oid table, absl::FunctionRef<bool(Origin&)> is_owed) {
    if (const Origin* known = find(table); known != nullptr && known->fingerprint &&
                                           known->fingerprint->is_marked &&
                                           commit >= known->fingerprint->since) {
      update(table, [&](Origin& origin, const catalog::Table& own) {
        if (is_owed(origin)) {
          note_own_side(*origin.fingerprint, *catalog_, own);
          open_window(*origin.fingerprint, std::max(started_at_, commit + 1));
        }
      });
    }
  };
  if (const auto own = by_remote_.find(change.table); own != by_remote_.end()) {
    change_marked(own->second, [&](Origin& origin) {
      if (change.kind == catalog::SourceChange::Kind::kColumnAdded) {
        columns_of(origin, catalog_->table(own->second)).follow_addition(change);
      }
      return take_marker(*origin.fingerprint, marker, commit, *catalog_);
    });
  }
  if (const catalog::Table* namesake =
          catalog_->find_relation(change.schema, change.name, {}).table;
      namesake != nullptr && marker.kinds != 0) {
    change_marked(namesake->oid, [&](Origin& origin) {
      const bool is_taken = origin.source.remote != change.table;
      origin.fingerprint->taken_name = {is_taken ? change.schema : "", is_taken ? change.name : ""};
      return is_taken;
    });
  }
  using enum catalog::SourceChange::Kind;
  if (lookout_ && (change.kind == kListed || change.kind == kNamed) &&
      commit >= lookout_->covered()) {
    look(commit + 1);
  }
}

void SourceWatch::give_up_counts(Oid table) {
  update(table, [&](Origin& origin, const catalog::Table& /*own*/) {
    for (const auto& [oid, partition] : std::exchange(origin.fingerprint->window.counted, {})) {
      origin.fingerprint->unprove(partition.doubt);
    }
  });
}

void SourceWatch::note_defaults(Oid table, const stream::input::Relation& remote,
                                std::span<const types::Value> row) {
  if (const Origin* known = find(table); known != nullptr && known->fingerprint) {
    update(table, [&](Origin& origin, const catalog::Table& own) {
      columns_of(origin, own).note_defaults(remote, row);
    });
  }
}

void SourceWatch::note_truncation(Oid table) {
  if (const Origin* known = find(table);
      known != nullptr && known->fingerprint && !known->fingerprint->is_marked) {
    update(table, [&](Origin& origin, const catalog::Table& /*own*/) {
      origin.fingerprint->truncated_by = transaction_.id;
      if (goes_by_number_) {
        tallies_[table] = {.is_truncated = true};
      }
    });
  }
}

void SourceWatch::note_own_truncation(std::span<const Oid> emptied) {
  const catalog::CatalogPtr newest = session_.env().catalogs.newest_catalog();
  update_each(is_any, [&](Origin& origin, const catalog::Table& /*table*/) {
    note_emptied(*origin.fingerprint, *newest, emptied);
  });
  follow_catalog(newest);
}

bool SourceWatch::is_owing() const {
  if (roster_.is_pending()) {
    return true;
  }
  return next_window_end_ && std::ranges::any_of(saved_, [&](const auto& each) {
           const std::optional<Fingerprint>& fingerprint = find(each.first)->fingerprint;
           const catalog::Table* table = catalog_->find_table(each.first);
           return fingerprint && fingerprint->is_pending() && table != nullptr &&
                  find_owed(*fingerprint, *catalog_, *table);
         });
}

bool SourceWatch::needs_proof() const {
  return may_need_proof_ && std::ranges::any_of(saved_, [&](const auto& each) {
           return each.second.fingerprint && catalog_->find_table(each.first) != nullptr &&
                  !reason_to_prove(*each.second.fingerprint, *catalog_).empty();
         });
}

void SourceWatch::save() {
  for (const auto& [table, origin] : unsaved_) {
    stream::write_source(session_.env().transaction, session_.subscription(), table, origin.source);
    if (origin.fingerprint) {
      keep_fingerprint(session_.env(), session_.subscription(), table, origin.fingerprint);
    }
  }
  move_origins(unsaved_, saved_);
  saved_checking_ = roster_.is_pending();
  session_.update_status([&](Status& status) { status.is_checking = roster_.is_pending(); });
}

}  // namespace baton::sql::subscriptions
