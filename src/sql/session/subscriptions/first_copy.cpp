#include "sql/session/subscriptions/first_copy.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "catalog/shape_rows.h"
#include "sql/ddl/table_data.h"
#include "sql/session/commands/commands.h"
#include "sql/session/queries/query_run.h"
#include "sql/session/subscriptions/copy_guard.h"
#include "sql/session/subscriptions/counterparts.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/formulas.h"
#include "sql/session/subscriptions/narrowing.h"
#include "sql/session/subscriptions/shared_rows.h"
#include "sql/session/subscriptions/snapshot_readers.h"
#include "sql/session/subscriptions/standing.h"
#include "sql/session/subscriptions/target_table.h"
#include "stream/witness.h"

namespace baton::sql::subscriptions {
namespace {

void change_filling(SubscriberSession& session, absl::FunctionRef<void(std::vector<Oid>&)> change) {
  Environment& env = session.env();
  const Oid oid = session.subscription().oid;
  env.transaction.lock_table(oid, txn::TableLock::kShareUpdate);  // One copier at a time.
  catalog::Subscription changed = *env.catalogs.newest_catalog()->find_subscription(oid);
  change(changed.filling);
  catalog::write_shape(env.catalogs, changed);
}

// Emptying the table must undo all that its ranges have done, which rules out consumers and users'
// code. Under an exclusion constraint, ranges whose rows conflict would wait for each other.
bool can_be_split(const catalog::CatalogPtr& catalog, Oid oid) {
  const catalog::CatalogPtr adapted = for_replica_writes(catalog, oid);
  const catalog::Table& table = adapted->table(oid);
  return !table.partitioning && table.listings.empty() &&
         std::ranges::none_of(table.indexes, &catalog::Index::is_exclusion) &&
         !may_write_elsewhere(*adapted, table);
}

// False if it must be copied in one transaction.
bool start_filling(SubscriberSession& session, Oid oid) {
  session.begin();
  const ddl::Context context = ddl_context(session.env());
  ddl::Edit edit(context);
  const std::optional<catalog::Table> table = edit.lock(oid);
  const bool may_fill = table && can_be_split(session.env().catalogs.newest_catalog(), oid) &&
                        !ddl::has_rows(edit, oid);
  session.commit([&] {
    if (may_fill) {
      change_filling(session, [&](std::vector<Oid>& filling) { filling.push_back(oid); });
    }
  });
  return may_fill;
}

struct TableCopy {
  Oid oid = catalog::kNoOid;
  stream::RemoteTable remote;
  Origin origin;
  std::string doubt;  // For when it has been copied.
  bool is_filling = false;
  std::atomic<std::size_t> ranges_left = 0;
  std::atomic<bool> was_rewritten = false;
};

// Inserts what the publisher's COPY gives.
void load_rows(SubscriberSession& session, const TableCopy& copy, stream::Publisher& publisher) {
  const Oid oid = copy.oid;
  Environment& env = session.env();
  catalog::CatalogPtr catalog;
  plan::PlanPtr plan;
  std::vector<catalog::ColumnPosition> positions;
  const txn::View view = open_statement(env, nullptr, [&](const txn::View& candidate) -> auto& {
    catalog = env.catalogs.catalog(candidate);
    if (catalog->find_table(oid) == nullptr || (copy.is_filling && !can_be_split(catalog, oid))) {
      throw catalog::outdated_shape(copy.remote.name);
    }
    const catalog::CatalogPtr adapted = for_replica_writes(catalog, oid);
    const catalog::Table& table = adapted->table(oid);
    positions = positions_of(*adapted, table, copy.remote);
    plan = plan::make_plan(bind_copy_from(table, positions, env.bind_context(adapted)), adapted,
                           candidate);
    return *plan;
  });
  session.mark_origin(*catalog);
  const catalog::Table& table = catalog->table(oid);
  std::vector<copy::Column> columns;
  columns.reserve(positions.size());
  for (const catalog::ColumnPosition position : positions) {
    columns.push_back({table.columns[position].name, table.columns[position].type});
  }
  const auto rows = remote_rows(publisher, table.name, std::move(columns), session);
  exec::Context context = env.execution_context(view, {});
  context.external_rows = rows.get();
  const StatementFrame::Running running(env.frame(), catalog, view, &plan->written_tables);
  exec::Execution execution(plan);
  const absl::Cleanup finish = [&] { execution.finish(); };
  execution.start(context);
  while (execution.next()) {
  }
}

// False if the table has been rewritten there. The other tables are then finished first.
bool load_range(SubscriberSession& session, stream::Publisher& publisher,
                const stream::SnapshotSlot& slot, TableCopy& table, const std::string& range) {
  const std::string work =
      fmt::format("the first copy of \"{}.{}\"", table.remote.schema, table.remote.name);
  session.describe(work, table.oid);
  session.env().catalogs.copy_for(session.subscription().oid);
  try {
    stream::start_reading(publisher, table.remote, slot.snapshot, range);
    session.begin();
    session.work_on(table.oid, [&] { load_rows(session, table, publisher); });
    publisher.query("COMMIT");
    return true;
  } catch (const stream::TableRewritten&) {
    table.was_rewritten = true;
    return false;
  } catch (SqlError& error) {
    error.context += (error.context.empty() ? "" : "\n") + work;
    throw;
  }
}

void record_copy(SubscriberSession& session, const stream::SnapshotSlot& slot,
                 const TableCopy& table) {
  stream::write_table_start(session.env().transaction, session.subscription(), table.oid,
                            slot.position);
  adopt_source(session.env(), session.subscription(), table.oid, table.origin);
  doubt_table(session.env(), session.subscription(), table.oid, table.doubt);
  if (table.is_filling) {
    change_filling(session, [&](std::vector<Oid>& filling) { std::erase(filling, table.oid); });
  }
}

void copy_table_range(SubscriberSession& session, stream::Publisher& publisher,
                      const stream::SnapshotSlot& slot, OwnRowsGuard& guard, TableCopy& table,
                      const std::string& range) {
  if (!load_range(session, publisher, slot, table, range)) {
    return;
  }
  if (table.is_filling) {
    session.commit([] {});
  }
  if (--table.ranges_left == 0) {
    if (guard.may_have_come_back(table.oid)) {
      table.doubt = "its copy may have brought back rows from here";
    }
    session.commit([&] { record_copy(session, slot, table); });
  }
}

void replace_rows(SubscriberSession& session, stream::Publisher& publisher,
                  const stream::SnapshotSlot& slot, const std::vector<TableCopy*>& tables) {
  Environment& env = session.env();
  std::vector<Oid> oids;
  std::ranges::transform(tables, std::back_inserter(oids), &TableCopy::oid);
  session.begin();
  session.mark_origin(*env.catalogs.newest_catalog());
  truncate_as_replica(env, oids);
  for (TableCopy* table : tables) {
    if (const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
        const catalog::Table* own = newest->find_table(table->oid)) {
      require_only_feed(env, session.subscription(), *own);
    }
    if (table->origin.fingerprint) {
      note_emptied(*table->origin.fingerprint, *env.catalogs.newest_catalog(), oids);
    }
    if (!load_range(session, publisher, slot, *table, "")) {
      return env.block.fail();
    }
  }
  session.commit([&] {
    for (const TableCopy* table : tables) {
      record_copy(session, slot, *table);
    }
  });
}

void keep_witness(SubscriberSession& session, stream::Publisher& publisher, Lsn copied) {
  const Lsn witness = stream::leave_witness(publisher, session.subscription());
  const std::string started = stream::start_time_of(publisher);
  std::uint64_t fingerprint = 0;
  if (witness == Lsn{}) {
    fingerprint = stream::fingerprint_of_log(publisher, copied);
    fingerprint = fingerprint != 0 ? fingerprint : stream::fingerprint_of_start(started);
  }
  session.update_status([&](Status& status) { status.witnessed_start = started; });
  session.commit([&] {
    stream::TableHistory history =
        stream::read_history(session.env().transaction.newest_view(), session.subscription());
    history.witness = fingerprint != 0 ? copied : witness;
    history.fingerprint = fingerprint;
    stream::write_history(session.env().transaction, session.subscription(), history);
  });
}

// The rows that a copy stores are the publisher's, unless they are rounded or computed here.
void judge_copy(TableCopy& copy, const catalog::Table& own, stream::Publisher& publisher) {
  std::optional<Fingerprint>& fingerprint = copy.origin.fingerprint;
  if (!fingerprint) {
    return;
  }
  const std::vector<types::Type> theirs =
      stream::complete_columns(publisher, copy.remote, [](const std::string&) { return false; });
  for (std::size_t i = 0; i < theirs.size(); ++i) {
    const catalog::Column& column = own.columns[own.find_column(copy.remote.columns[i]).value()];
    if (may_narrow(column.type, theirs[i])) {
      fingerprint->unprove(fmt::format(R"(column "{}" has another type there)", column.name));
    }
  }
  for (const catalog::ColumnPosition position : own.live_columns()) {
    if (const catalog::Column& column = own.columns[position];
        copy.origin.source.is_fed(position) && !catalog::objects_in(column.generated_sql).empty()) {
      fingerprint->unprove(
          fmt::format(R"(column "{}" has been computed anew in its copy)", column.name));
    }
  }
}

// Leaves the tables that are not published without an OID.
void describe_copies(SubscriberSession& session, stream::Publisher& publisher,
                     const stream::SnapshotSlot& slot, std::map<Oid, TableCopy>& tables) {
  keep_witness(session, publisher, slot.position);
  const catalog::CatalogPtr catalog = session.env().catalogs.newest_catalog();
  auto matched = match_tables(publisher, session.subscription(), *catalog,
                              [&](Oid table) { return tables.contains(table); });
  const stream::SourceLook look = look_at_matched(publisher, session.subscription(), matched, slot);
  const auto oids = std::views::keys(matched);
  const PublishersFormulas formulas(publisher, *catalog, {oids.begin(), oids.end()});
  for (auto& [oid, remote] : matched) {
    TableCopy& table = tables.at(oid);
    table.oid = oid;
    table.remote = std::move(remote);
    const catalog::Table& own = catalog->table(oid);
    std::erase_if(table.remote.columns, [&](const std::string& name) {
      const bool is_generated =
          own.columns[find_replicated_column(*catalog, own, name)].is_generated();
      if (is_generated && formulas.find(own, name) == nullptr) {
        throw is_generated_here(*catalog, own, name);
      }
      return is_generated;
    });
    const stream::TableSource source =
        table.remote.as_source_of(own, slot.position, stream::TableSource::Basis::kKnown);
    table.doubt = formulas.find_doubt(own, source);
    table.origin = origin_at(look, *catalog, own, source);
    judge_copy(table, own, publisher);
  }
}

std::vector<ReadingJob> plan_first_copy(SubscriberSession& session, stream::Publisher& publisher,
                                        const stream::SnapshotSlot& slot, OwnRowsGuard& guard,
                                        std::map<Oid, TableCopy>& tables) {
  std::vector<ReadingJob> jobs;
  for (auto& [oid, each] : tables) {
    TableCopy& table = each;
    if (table.oid == catalog::kNoOid) {
      continue;
    }
    std::vector<std::string> ranges =
        stream::cut_into_ranges(publisher, table.remote, slot.snapshot);
    table.is_filling = ranges.size() > 1 && start_filling(session, oid);
    if (!table.is_filling) {
      ranges = {""};
    }
    table.ranges_left = ranges.size();
    for (const std::string& range : ranges) {
      jobs.emplace_back(
          [&slot, &guard, &table, range](SubscriberSession& own, stream::Publisher& source) {
            copy_table_range(own, source, slot, guard, table, range);
          });
    }
  }
  return jobs;
}

// A table that has found no namesake may still be published, if either side has renamed it.
void require_none_renamed(SubscriberSession& session, stream::Publisher& publisher,
                          const std::map<Oid, TableCopy>& tables,
                          const stream::TableSources& sources) {
  const catalog::CatalogPtr catalog = session.env().catalogs.newest_catalog();
  std::map<std::uint64_t, const catalog::Table*> unmatched;
  for (const auto& [oid, copy] : tables) {
    if (const catalog::Table* table = catalog->find_table(oid);
        table != nullptr && copy.oid == catalog::kNoOid && sources.contains(oid)) {
      unmatched.emplace(sources.at(oid).remote, table);
    }
  }
  if (unmatched.empty()) {
    return;
  }
  for (const stream::RemoteTable& remote :
       stream::list_remote_tables(publisher, session.subscription().publications)) {
    if (const auto own = unmatched.find(remote.oid); own != unmatched.end()) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     R"(table "{}.{}" awaits its copy, and is now "{}.{}" on the publisher)",
                     catalog->schema_name(own->second->schema), own->second->name, remote.schema,
                     remote.name)
          .with_hint("Give it one name on both sides.");
    }
  }
}

// The topmost of those tables that is the table itself, or above it.
Oid top_among(const catalog::Catalog& catalog, Oid table, const std::set<Oid>& tables) {
  Oid top = table;
  if (const catalog::Table* own = catalog.find_table(table)) {
    for (const catalog::Table* above : catalog::lineage_of(catalog, *own)) {
      top = tables.contains(above->oid) ? above->oid : top;
    }
  }
  return top;
}

// Some of the tables, from one snapshot.
class CopyRound {
 public:
  CopyRound(SubscriberSession& session, stream::Publisher& publisher,
            const stream::TableSources& sources, stream::TimelineWatch& timeline,
            std::set<Oid> oids)
      : session_(session),
        publisher_(publisher),
        sources_(sources),
        timeline_(timeline),
        oids_(std::move(oids)) {
    for (const Oid table : oids_) {
      tables_.try_emplace(table);
    }
    spdlog::info("subscription \"{}\" copies {} tables", subscription_.name, oids_.size());
    session_.describe("copying tables");
  }

  void add_to_rows() {
    stream::TableSources awaited = sources_;
    std::erase_if(awaited, [&](const auto& each) { return !oids_.contains(each.first); });
    session_.begin();
    OwnRowsGuard guard(session_.env(), subscription_, awaited,
                       [&] { slot_ = stream::create_snapshot_slot(publisher_); });
    session_.commit([] {});
    run([&](stream::Publisher& reader) {
      return plan_first_copy(session_, reader, slot_, guard, tables_);
    });
  }

  void replace() {
    keeps_rows_ = true;
    SubscriberSession holder(session_.env().engine, subscription_);
    holder.describe("copying tables");
    holder.begin();
    const bool is_held = hold_own_rows(holder.env(), subscription_, oids_);
    if (!is_held) {
      holder.commit([] {});
    }
    slot_ = stream::create_snapshot_slot(publisher_);
    run([&](stream::Publisher& reader) {
      const catalog::CatalogPtr catalog = session_.env().catalogs.newest_catalog();
      std::map<Oid, std::vector<TableCopy*>> groups;
      for (auto& [oid, table] : tables_) {
        if (table.oid != catalog::kNoOid) {
          groups[is_held ? catalog::kNoOid : top_among(*catalog, oid, oids_)].push_back(&table);
        }
      }
      std::vector<ReadingJob> jobs;
      for (const auto& [top, group] : groups) {
        if (is_held) {
          replace_rows(holder, reader, slot_, group);
        } else {
          jobs.emplace_back([this, tables = group](SubscriberSession& own, auto& source) {
            replace_rows(own, source, slot_, tables);
          });
        }
      }
      return jobs;
    });
  }

 private:
  using Planner = absl::FunctionRef<std::vector<ReadingJob>(stream::Publisher&)>;

  std::vector<ReadingJob> start(const stream::Publisher::Route& route, Planner plan) {
    stream::Publisher reader(route);
    describe_copies(session_, reader, slot_, tables_);
    session_.update_status([](Status& status) {
      if (status.error && may_pass_by_itself(*status.error)) {
        status.error.reset();
      }
    });
    session_.commit([&] { keep_standing(session_); });
    return plan(reader);
  }

  void run(Planner plan) {
    const stream::Publisher::Route route = publisher_.route_for_copies();
    session_.change_progress([&](stream::Progress& progress) { timeline_.update(progress); });
    try {
      run_readers(session_.env().engine, subscription_, route, start(route, plan));
    } catch (const SqlError& error) {
      if (!error.ends_session && !may_pass_by_itself(error)) {
        // The snapshot goes with this connection. If that is the cause, this throws in its place.
        stream::drop_remote_slot(publisher_, slot_.name);
      }
      throw;
    }
    stream::drop_remote_slot(publisher_, slot_.name);
    require_none_renamed(session_, publisher_, tables_, sources_);
    session_.commit([&] { give_up_unpublished(); });
    for (const auto& [oid, table] : tables_) {
      if (table.was_rewritten) {
        throw stream::TableRewritten(table.remote);
      }
    }
  }

  void give_up_unpublished() {
    txn::Transaction& transaction = session_.env().transaction;
    stream::TableHistory history = stream::read_history(transaction.newest_view(), subscription_);
    for (const auto& [oid, table] : tables_) {
      if (table.oid == catalog::kNoOid) {
        stream::write_table_start(transaction, subscription_, oid, {});
        history.departures.erase(oid);
        if (keeps_rows_) {  // So that no later copy is made onto them.
          history.departures[oid] = {slot_.position, slot_.position};
        }
      }
    }
    stream::write_history(transaction, subscription_, history);
  }

  SubscriberSession& session_;
  const catalog::Subscription& subscription_ = session_.subscription();
  stream::Publisher& publisher_;
  const stream::TableSources& sources_;
  stream::TimelineWatch& timeline_;
  const std::set<Oid> oids_;
  std::map<Oid, TableCopy> tables_;
  stream::SnapshotSlot slot_;
  bool keeps_rows_ = false;
};

// A table with no rows to keep gets a first copy, which may be split among readers.
std::set<Oid> settle_replacements(SubscriberSession& session) {
  Environment& env = session.env();
  const catalog::Subscription& subscription = session.subscription();
  session.begin();
  const std::set<Oid> all = stream::read_replacements(env.transaction.newest_view(), subscription);
  const catalog::CatalogPtr catalog = env.catalogs.newest_catalog();
  std::set<Oid> replaced;
  for (const Oid table : all) {
    const Oid top = top_among(*catalog, table, all);
    if (may_get_own_rows(*catalog, subscription, top) || has_rows_from(env, top, {top})) {
      replaced.insert(table);
    }
  }
  session.commit([&] {
    for (const Oid table : all) {
      if (!replaced.contains(table)) {
        stream::write_table_start(env.transaction, subscription, table, stream::kAwaitsCopy);
      }
    }
  });
  return replaced;
}

}  // namespace

void record_missing_sources(SubscriberSession& session, stream::Publisher& publisher,
                            const stream::TableStarts& starts,
                            const stream::TableSources& sources) try {
  Environment& env = session.env();
  const catalog::CatalogPtr catalog = env.catalogs.newest_catalog();
  const auto lacks_one = [&](Oid table) {
    return starts.contains(table) && !sources.contains(table) &&
           catalog->find_table(table) != nullptr;
  };
  if (std::ranges::none_of(starts, lacks_one, &stream::TableStarts::value_type::first)) {
    return;
  }
  const auto tables = match_tables(publisher, session.subscription(), *catalog, lacks_one);
  const Lsn since = stream::current_position(publisher);
  session.commit([&] {
    for (const auto& [oid, remote] : tables) {
      stream::write_source(
          env.transaction, session.subscription(), oid,
          remote.as_source_of(catalog->table(oid), since, stream::TableSource::Basis::kAssumed));
    }
  });
} catch (const SqlError& error) {
  if (error.state != sqlstate::kUndefinedObject) {  // The stream gives what came before that drop.
    throw;
  }
}

void copy_new_tables(SubscriberSession& session, stream::Publisher& publisher,
                     const stream::TableStarts& starts, const stream::TableSources& sources,
                     stream::TimelineWatch& timeline) {
  std::set<Oid> awaited;
  for (const auto& [table, start] : starts) {
    if (start == stream::kAwaitsCopy) {
      awaited.insert(table);
    }
  }
  if (awaited.empty()) {
    return;
  }
  if (const std::set<Oid> replaced = settle_replacements(session); !replaced.empty()) {
    CopyRound(session, publisher, sources, timeline, replaced).replace();
    std::erase_if(awaited, [&](Oid table) { return replaced.contains(table); });
  }
  if (!awaited.empty()) {
    CopyRound(session, publisher, sources, timeline, awaited).add_to_rows();
  }
}

void empty_unfinished_tables(Environment& env, const catalog::Subscription& subscription) {
  env.catalogs.copy_for(subscription.oid);
  const absl::Cleanup end = [&] { env.catalogs.copy_for(catalog::kNoOid); };
  truncate_as_replica(env, subscription.filling);
}

void discard_unfinished_copies(SubscriberSession& session) {
  if (!session.subscription().filling.empty()) {
    session.begin();
    session.mark_origin(*session.env().catalogs.newest_catalog());
    empty_unfinished_tables(session.env(), session.subscription());
    session.commit([&] { change_filling(session, [](std::vector<Oid>& all) { all.clear(); }); });
  }
}

}  // namespace baton::sql::subscriptions
