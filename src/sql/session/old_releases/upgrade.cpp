#include "sql/session/old_releases/upgrade.h"

#include <spdlog/spdlog.h>

#include "base/forms.h"
#include "catalog/partitions.h"
#include "catalog/postponed.h"
#include "catalog/shape_rows.h"
#include "io/waiting_disk.h"
#include "sql/bind/corrections.h"
#include "sql/ddl/edit.h"
#include "sql/session/commands/commands.h"
#include "sql/session/environment.h"
#include "sql/session/no_client.h"
#include "sql/session/old_releases/former_bodies.h"
#include "sql/session/old_releases/lost_domains.h"
#include "sql/session/old_releases/lost_uses.h"
#include "sql/session/old_releases/table_upgrade.h"
#include "txn/store.h"

namespace baton::sql {
namespace {

constexpr Duration kPause = std::chrono::milliseconds(50);
constexpr Duration kPauseBetweenLooks = std::chrono::milliseconds(500);
constexpr Duration kFirstPauseBetweenTries = std::chrono::seconds(5);
constexpr Duration kLongestPauseBetweenTries = std::chrono::hours(24);
constexpr Duration kPauseBetweenMeasures = std::chrono::milliseconds(5);
// A full disk would refuse everyone's writes, and make the primary hand over.
constexpr std::uint64_t kKeptFreeBytes = io::WaitingDisk::kMarginBytes * 3 / 2;

catalog::CatalogPtr published_catalog(Engine& engine) {
  txn::Transaction transaction(engine.store);
  transaction.begin(txn::Isolation::kReadCommitted);
  return engine.catalogs.committed(transaction.begin_statement(txn::Transaction::Intent::kRead));
}

std::uint64_t free_bytes(const Engine& engine) {
  return std::min<std::uint64_t>(io::free_bytes_at(engine.options.workspace.directory), INT64_MAX);
}

std::function<void()> room_watch(const Engine& engine) {
  return [&engine, next = Clock::now()]() mutable {
    if (Clock::now() < next) {
      return;
    }
    if (free_bytes(engine) < kKeptFreeBytes) {
      throw SqlError(sqlstate::kDiskFull, "the disk is nearly full");
    }
    next = after(kPauseBetweenMeasures);
  };
}

void in_one_transaction(Engine& engine, absl::FunctionRef<void(Environment&)> work) {
  NoClient client;
  Environment env(
      engine, client,
      {.settings = {
           {"role", "none"}, {"client_min_messages", "warning"}, {"extra_float_digits", "1"}}});
  env.transaction.begin(txn::Isolation::kReadCommitted);
  env.use_newest_catalog();
  work(env);
  env.transaction.commit();
  env.catalogs.end_transaction();
  env.transaction.await_saved(txn::Reveals::kContents);
}

void upgrade_in(Environment& env, const catalog::Table& table) {
  spdlog::info("working out again what an earlier release derived from the rows of \"{}\"",
               table.name);
  ddl::Context context = ddl_context(env);
  context.watch_room = room_watch(env.engine);
  ddl::upgrade_table(table.oid, context);
}

void upgrade(Engine& engine, const catalog::Catalog& catalog,
             std::span<const catalog::Oid> tables) {
  for (const catalog::Oid table : tables) {
    in_one_transaction(engine, [&](Environment& env) { upgrade_in(env, catalog.table(table)); });
  }
}

void upgrade_extensions(Environment& env) {
  for (const catalog::Oid table : ddl::replace_former_bodies(ddl_context(env))) {
    env.use_newest_catalog();
    const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
    upgrade_in(env, newest->table(table));
  }
}

// Once for each node that comes to lead.
void upgrade_outdated(Engine& engine) {
  if (engine.has_upgraded_tables) {
    return;
  }
  in_one_transaction(engine, upgrade_extensions);
  const auto upgrade_where = [&](auto is_due) {
    const catalog::CatalogPtr catalog = published_catalog(engine);
    upgrade(engine, *catalog,
            ddl::relations_where(*catalog, std::bind_front(is_due, std::cref(*catalog))));
  };
  // No replica waits for these two kinds, so they must not come last.
  upgrade_where([](const catalog::Catalog& catalog, const catalog::Table& table) {
    return ddl::differs_in_domains(table, catalog) ||
           ddl::with_all_uses(table, catalog).has_value();
  });
  upgrade_where([](const catalog::Catalog& /*catalog*/, const catalog::Table& table) {
    return catalog::has_stray_rows(table);
  });
  const catalog::CatalogPtr catalog = published_catalog(engine);
  upgrade(engine, *catalog, ddl::awaited_tables(*catalog, engine.store));
  engine.has_upgraded_tables = true;
}

bool has_outdated_key(const catalog::Table& table, const catalog::Catalog& catalog) {
  const auto is_stale = [&](catalog::ColumnPosition at) {
    return is_outdated(table, table.columns[at], catalog);
  };
  const auto is_such = [&](const catalog::Index& index) {
    return (index.is_primary() || index.is_declared_unique() || index.is_exclusion()) &&
           (is_outdated(table, index, catalog) || std::ranges::any_of(index.uses, is_stale));
  };
  return table.format != catalog::kShapeFormat && std::ranges::any_of(table.indexes, is_such) &&
         is_outdated(table, catalog);
}

}  // namespace

void require_compared_keys(const Engine& engine, const catalog::Catalog& catalog,
                           std::span<const catalog::Oid> written) {
  if (written.empty() || engine.has_upgraded_tables || !engine.store.is_primary() ||
      !admits(engine.store.log().version(), NewForm::kShapeFormat6)) {
    return;
  }
  for (const catalog::Oid oid : written) {
    for (const catalog::Table* table : catalog::family_of(catalog, catalog.table(oid))) {
      if (has_outdated_key(*table, catalog)) {
        throw SqlError(sqlstate::kSerializationFailure,
                       "the upgrade has yet to compare the keys of table \"{}\"", table->name)
            .with_hint("Try again. The primary's log shows which table it is at.");
      }
    }
  }
}

void finish_upgrade(Engine& engine) {
  for (bool is_first = true; !engine.store.is_primary(); is_first = false) {
    const std::size_t tables = ddl::awaited_tables(*published_catalog(engine), engine.store).size();
    if (tables == 0) {
      return;
    }
    if (is_first) {
      spdlog::info("logins wait until the primary has upgraded {} tables", tables);
    }
    runtime::sleep_for(kPause, runtime::Interruptible::kYes);
  }
  upgrade_outdated(engine);
}

void resume_upgrade(Engine& engine) {
  Duration pause = kFirstPauseBetweenTries;
  std::uint64_t enough_bytes = 0;
  for (Deadline next_try = kNever;;
       runtime::sleep_for(kPauseBetweenLooks, runtime::Interruptible::kYes)) {
    if (!engine.store.is_primary()) {
      continue;
    }
    upgrade_outdated(engine);
    const catalog::CatalogPtr catalog = published_catalog(engine);
    const std::vector<catalog::Oid> tables =
        ddl::relations_where(*catalog, catalog::has_postponed_parts);
    if (tables.empty()) {
      return;
    }
    const std::uint64_t room = free_bytes(engine);
    if (room >= enough_bytes || Clock::now() >= next_try) {
      upgrade(engine, *catalog, tables);
      // It never falls, since the room that a failed try gives back must not start another.
      enough_bytes = std::max({enough_bytes, room + room / 8, kKeptFreeBytes});
      next_try = after(pause);
      pause = std::min(pause * 3, kLongestPauseBetweenTries);
    }
  }
}

}  // namespace baton::sql
