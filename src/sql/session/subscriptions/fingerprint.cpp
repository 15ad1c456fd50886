#include "sql/session/subscriptions/fingerprint.h"

#include "catalog/partitions.h"
#include "sql/session/subscriptions/counterparts.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/fingerprint_format.h"
#include "sql/session/subscriptions/shared_rows.h"
#include "sql/session/subscriptions/source_rules.h"
#include "sql/session/subscriptions/subscribers.h"
#include "stream/lookout.h"

namespace baton::sql::subscriptions {
namespace {

// The operator has vouched for the rows as of where the slot is, which may be hours ago. Markers
// tell of the time since. Otherwise the catalog must show that nothing has happened, which it
// cannot of a partition that has gone, or on Baton.
void watch_from_slot(Fingerprint& fingerprint, std::optional<stream::Xid> horizon, bool has_rows) {
  if (fingerprint.is_marked) {
    fingerprint.since = {};
  } else if (horizon ? fingerprint.look.was_written_since(*horizon) ||
                           (has_rows && fingerprint.look.is_partitioned)
                     : has_rows) {
    fingerprint.unprove("its definition there may have changed since the slot was made");
  }
}

}  // namespace

stream::SourceLook look_now(stream::Publisher& publisher, const std::vector<std::string>& names,
                            const stream::TableSources& sources) {
  std::set<Oid> tables;
  for (const auto& [table, source] : sources) {
    tables.insert(source.remote);
  }
  return stream::Lookout(publisher, names, tables).look().value();
}

// A generated column is not sent, but its values here stand for those of the one there.
Origin origin_at(const stream::SourceLook& look, const catalog::Catalog& catalog,
                 const catalog::Table& table, stream::TableSource source) {
  const auto found = look.tables.find(source.remote);
  if (found == look.tables.end()) {
    return {std::move(source)};
  }
  Fingerprint fingerprint{
      .since = look.position, .is_marked = look.is_marked, .look = found->second};
  fingerprint.roots = {look.root_of(source.remote),
                       catalog::lineage_of(catalog, table).back()->oid};
  fingerprint.last_known_column = fingerprint.look.last_column;
  note_own_side(fingerprint, catalog, table);
  for (const catalog::ColumnPosition position : table.live_columns()) {
    fingerprint.own_types[position] = table.columns[position].type.id;
  }
  for (const auto& [number, column] : fingerprint.look.columns) {
    if (column.is_generated) {
      source.feed(table, column.name);
    }
  }
  for (const catalog::ColumnPosition position : table.live_columns()) {
    if (!source.is_fed(position)) {
      fingerprint.given_defaults[position] = {};
    }
  }
  return {std::move(source), std::move(fingerprint)};
}

Fingerprints find_fingerprints(Engine& engine, const txn::View& view,
                               const catalog::Subscription& subscription) {
  std::map<Oid, std::string> all = stream::read_fingerprints(view, subscription);
  all.merge(engine.subscribers->unstored_fingerprints(subscription.oid));
  Fingerprints fingerprints;
  for (const auto& [table, bytes] : all) {
    fingerprints.emplace(table, decode_fingerprint(bytes));
  }
  return fingerprints;
}

void keep_fingerprint(Environment& env, const catalog::Subscription& subscription, Oid table,
                      const std::optional<Fingerprint>& fingerprint) {
  std::string bytes =
      fingerprint ? encode_fingerprint(*fingerprint, stream::can_store_standing(env.transaction))
                  : "";
  if (stream::can_store_fingerprints(env.transaction)) {
    stream::write_fingerprint(env.transaction, subscription, table, std::exchange(bytes, {}));
  }
  env.engine.subscribers->keep_unstored_fingerprint(subscription.oid, table, std::move(bytes));
}

void take_missing_fingerprints(Environment& env, const catalog::Subscription& subscription,
                               stream::Publisher& publisher, Past past) {
  const txn::View view = env.transaction.newest_view();
  const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
  const stream::TableStarts starts = stream::read_table_starts(view, subscription);
  stream::TableSources lacking = stream::read_sources(view, subscription);
  std::erase_if(lacking, [&](const auto& each) {
    const auto start = starts.find(each.first);
    return start == starts.end() || start->second == stream::kAwaitsCopy ||
           newest->find_table(each.first) == nullptr || each.second.remote == catalog::kNoOid;
  });
  const bool may_store = stream::can_store_fingerprints(env.transaction);
  const auto unstored = env.engine.subscribers->unstored_fingerprints(subscription.oid);
  std::map<Oid, std::optional<Fingerprint>> changed;
  stream::Doubts left_unproven;
  for (const auto& [table, fingerprint] : find_fingerprints(env.engine, view, subscription)) {
    if (lacking.erase(table) == 0) {
      changed[table] = std::nullopt;
      if (!fingerprint.unproven.empty() && !starts.contains(table)) {
        left_unproven[table] = fingerprint.unproven;
      }
    } else if (may_store && unstored.contains(table)) {
      changed[table] = fingerprint;
    }
  }
  const stream::SourceLook look = lacking.empty()
                                      ? stream::SourceLook()
                                      : look_now(publisher, subscription.publications, lacking);
  const stream::Progress progress = stream::read_progress(view, subscription);
  const bool is_seeded = progress.applied == Lsn{} && progress.slot_named_at != Lsn{};
  const std::optional<stream::Xid> horizon =
      is_seeded && !lacking.empty() ? stream::horizon_of_slot(publisher, subscription.slot)
                                    : std::nullopt;
  env.transaction.lock_table(subscription.oid, txn::TableLock::kWrite);
  for (const auto& [table, fingerprint] : changed) {
    keep_fingerprint(env, subscription, table, fingerprint);
  }
  for (const auto& [table, reason] : left_unproven) {
    doubt_table(env, subscription, table, reason);
  }
  for (const auto& [table, source] : lacking) {
    Origin origin = origin_at(look, *newest, newest->table(table), source);
    if (origin.fingerprint && past == Past::kUnwatched) {
      origin.fingerprint->unprove("for a while, nothing has watched its definition there");
    } else if (origin.fingerprint && is_seeded &&
               source.basis != stream::TableSource::Basis::kKnown) {
      watch_from_slot(*origin.fingerprint, horizon, has_rows_from(env, table, {table}));
    }
    stream::write_source(env.transaction, subscription, table, origin.source);
    keep_fingerprint(env, subscription, table, origin.fingerprint);
  }
}

void follow_other_publications(Environment& env, const catalog::Subscription& subscription,
                               const std::vector<std::string>& named_before,
                               stream::Publisher& publisher) {
  const txn::View view = env.transaction.newest_view();
  const stream::TableSources sources = stream::read_sources(view, subscription);
  const stream::SourceLook before = look_now(publisher, named_before, sources);
  const stream::SourceLook after = look_now(publisher, subscription.publications, sources);
  for (auto& [table, fingerprint] : find_fingerprints(env.engine, view, subscription)) {
    const Oid remote = sources.contains(table) ? sources.at(table).remote : catalog::kNoOid;
    if (!before.tables.contains(remote) || !after.tables.contains(remote)) {
      continue;
    }
    try {
      take_other_list(fingerprint, before.tables.at(remote), after.tables.at(remote));
      keep_fingerprint(env, subscription, table, fingerprint);
    } catch (const Doubt& doubt) {
      doubt_table(env, subscription, table, doubt.reason);
    }
  }
}

}  // namespace baton::sql::subscriptions
