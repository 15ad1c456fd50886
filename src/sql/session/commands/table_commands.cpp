// Schema changes, LOCK TABLE, VACUUM and ANALYZE.
#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "catalog/partitions.h"
#include "sql/bind/definition.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/temporary.h"
#include "sql/ddl/temporary_meanings.h"
#include "sql/session/commands/commands.h"
#include "sql/session/routines/event_triggers.h"

namespace baton::sql {
namespace {

bool has_fixed_snapshot(const Environment& env) {
  return env.block.isolation() >= Isolation::kRepeatableRead && env.transaction.has_snapshot();
}

// A role that is newer than the snapshot could own nothing in it.
bool can_define_by_snapshot(Environment& env) {
  return has_fixed_snapshot(env) &&
         env.catalogs.snapshot_catalog()->rights().find(env.current_role()) != nullptr;
}

// Neither LOCK nor VACUUM may be what fixes a transaction's snapshot.
catalog::CatalogPtr catalog_without_snapshot(Environment& env) {
  if (has_fixed_snapshot(env)) {
    return env.catalogs.catalog(env.open_view(txn::Transaction::Intent::kRead));
  }
  return env.catalogs.newest_catalog();
}

struct Lockable {
  catalog::Oid oid;
  std::string name;

  bool operator==(const Lockable&) const = default;
};

// The relation, and then whatever it reads if it is a view. For those, its owner needs the right.
std::vector<Lockable> find_tables(Environment& env, const ast::QualifiedName& name,
                                  ast::Lock::Mode mode) {
  using Mode = ast::Lock::Mode;
  const catalog::Privileges wanted =
      mode == Mode::kAccessShare ? catalog::kSelect
                                 : catalog::kUpdate | catalog::kDelete | catalog::kTruncate |
                                       (mode == Mode::kRowExclusive ? catalog::kInsert : 0);
  const catalog::CatalogPtr catalog = catalog_without_snapshot(env);
  const catalog::Table& named = catalog->resolve_table(name.schema, name.name, env.search_path());
  env.refresh_identity();
  env.authority().require(*catalog->find_schema(named.schema), catalog::kUsage);
  env.authority().require(named, wanted);
  const catalog::Rights& rights = env.authority().rights();
  // Writers use the newest partitions, whichever the snapshot has.
  const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
  const auto latest = [&](catalog::Oid oid) -> const catalog::Catalog& {
    return newest->find_table(oid) != nullptr ? *newest : *catalog;
  };
  std::vector<Lockable> found{{named.oid, named.name}};
  absl::flat_hash_set<catalog::Oid> seen{named.oid};
  for (std::size_t next = 0; next < found.size(); ++next) {
    const catalog::Oid oid = found[next].oid;
    for (const catalog::Oid partition : catalog::partitions_of(latest(oid).table(oid))) {
      if (!name.only && seen.insert(partition).second) {
        found.push_back({partition, latest(partition).table(partition).name});
      }
    }
    if (latest(oid).table(oid).kind != catalog::TableKind::kView) {
      continue;
    }
    const catalog::Table& view = catalog->table(oid);
    for (const catalog::Oid read : relations_read_by(view, *catalog)) {
      const catalog::Table* table = catalog->find_table(read);
      if (table == nullptr ||
          (table->kind != catalog::TableKind::kTable && table->kind != catalog::TableKind::kView)) {
        continue;
      }
      rights.acting(env.identity.owner_of(view.oid, *catalog)).require(*table, wanted);
      if (seen.insert(table->oid).second) {
        found.push_back({table->oid, table->name});
      }
    }
  }
  // Whoever writes through a partitioned table locks only that.
  for (std::size_t next = 0; mode >= Mode::kShare && next < found.size();) {
    const catalog::Oid oid = found[next].oid;
    const auto lineage = catalog::lineage_of(latest(oid), latest(oid).table(oid));
    if (lineage.size() > 1 && seen.insert(lineage[1]->oid).second) {
      found.insert(found.begin() + next, {lineage[1]->oid, lineage[1]->name});
    } else {
      ++next;
    }
  }
  return found;
}

// During a wait the name may pass to another table, or a view come to read others.
void lock_table(Environment& env, const ast::QualifiedName& name, const ast::Lock& lock) {
  static_assert(raw(ast::Lock::Mode::kAccessExclusive) == raw(txn::TableLock::kAccessExclusive));
  const auto mode = static_cast<txn::TableLock>(lock.mode);
  const auto policy = lock.nowait ? txn::WaitPolicy::kNoWait : txn::WaitPolicy::kWait;
  for (std::vector<Lockable> locked, tables = find_tables(env, name, lock.mode); tables != locked;
       locked = std::exchange(tables, find_tables(env, name, lock.mode))) {
    for (const Lockable& table : tables) {
      if (!env.transaction.lock_table(table.oid, mode, policy)) {
        throw SqlError(sqlstate::kLockNotAvailable, "could not obtain lock on relation \"{}\"",
                       table.name);
      }
    }
  }
}

// By a statement that this one runs inside. A write through a table is one to all its partitions,
// until it is done with its rows.
bool is_being_written(Environment& env, const catalog::Table& table) {
  if (env.frame().depth() == 0) {
    return false;
  }
  const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
  return std::ranges::any_of(catalog::lineage_of(*newest, table), [&](const catalog::Table* each) {
    return env.frame().is_being_written(each->oid, each->oid == table.oid);
  });
}

// By a query or a cursor of this transaction, whose rows will go on having their present columns.
bool is_being_read(const Environment& env, catalog::Oid table) {
  const auto reads_it = [&](const plan::Plan& plan) {
    return std::ranges::any_of(plan.statement.needs, [&](const catalog::Need& need) {
      return need.table->oid == table && !(need.only_for_columns && need.columns.empty());
    });
  };
  return std::ranges::any_of(env.query_runs, reads_it, &QueryRun::plan) ||
         env.portals.any_of_this_transaction(reads_it);
}

bool changes_column_types(const ast::Ddl& ddl) {
  const auto* alter = std::get_if<ast::AlterTable>(&ddl);
  return alter != nullptr && std::ranges::any_of(alter->actions, [](const auto& action) {
           return std::holds_alternative<ast::alter::SetType>(action);
         });
}

void check_vacuum_option(const ast::Option& option, std::string_view command) {
  constexpr auto kKnown = std::to_array<std::string_view>(
      {"analyze", "disable_page_skipping", "freeze", "full", "index_cleanup", "parallel",
       "process_toast", "skip_locked", "truncate", "verbose"});
  if (std::ranges::find(kKnown, option.name) == kKnown.end()) {
    throw SqlError(sqlstate::kSyntaxError, "unrecognized {} option \"{}\"", command, option.name)
        .at(option.offset);
  }
}

// Each starts with these settings. It may hold a name that release 0.4.0 stored without its schema.
bool runs_script_of_pg_dump(const Settings& settings) {
  return settings.find("check_function_bodies") == "off" && settings.find("search_path") == "";
}

ddl::SessionMark mark_session(Environment& env) {
  return {[&env, effects = env.replies.lasting_effects()] {
            return effects == env.replies.lasting_effects();
          },
          [drawn = std::make_shared<catalog::Session::DrawnValues>(env.catalogs),
           undo = env.block.mark_attempt()] {
            undo();
            drawn->restore();
          }};
}

}  // namespace

ddl::Context ddl_context(Environment& env) {
  ddl::Context context{
      env.catalogs,
      env,
      env.functions,
      env.engine.workspace,
      [&env](const SqlError& message) {
        // IF EXISTS and IF NOT EXISTS keep no lock on what they pass over.
        if (catalog::SchemaReads* reads = env.catalogs.schema_reads()) {
          reads->note_all_of_newest();
          env.transaction.note_unlocked_schema(env.catalogs.newest_catalogs_version());
        }
        env.notice(message);
      },
      [&env](const SqlError& message) { env.warn(message); },
      [&env](const plan::Plan& plan) { env.authorize(plan); },
      [&env] { env.block.commit_if_implicit(); },
      [&env](const catalog::CatalogPtr& catalog, const txn::View& view,
             const std::function<void()>& run) {
        const absl::Cleanup back = [&] { env.use_newest_catalog(); };
        const StatementFrame::Running running(env.frame(), catalog, view);
        run();
      }};
  context.require_unused = [&env](const catalog::Table& table) {
    if (is_being_written(env, table)) {
      throw SqlError(
          sqlstate::kObjectInUse,
          "cannot alter \"{}\" because it is being used by active queries in this session",
          table.name);
    }
  };
  if (env.running_body != nullptr) {
    context.will_save = [&env](const catalog::Table* before, const catalog::Table& after) {
      env.block.own_changes.note(before, after);
      if (before != nullptr && before->live_columns() != after.live_columns() &&
          is_being_read(env, after.oid)) {
        env.block.own_changes.disown();
      }
    };
  }
  context.stored_setting = [&env](const auto& setting) { return stored_setting(env, setting); };
  context.check_body = [&env](const auto& routine) { check_body_if_asked(env, routine); };
  context.mark_session = [&env] { return mark_session(env); };
  context.variables = env.frame().variables;
  // This also checks that the session is still entitled to its role.
  context.is_restoring = env.is_restoring();
  context.is_of_restore = env.settings.current()->find("baton.restoring") == "on";
  context.keeps_unknown_names =
      context.is_of_restore ? env.settings.current()->find("baton_restore.unknown_names") == "on"
                            : runs_script_of_pg_dump(*env.settings.current());
  return context;
}

void start(Environment& env, Portal& portal, const ast::Ddl& ddl) {
  env.use_newest_catalog();
  const bool is_temporary = ddl::is_temporary(ddl, ddl_context(env));
  if (is_temporary) {
    env.refuse_in_upkeep("create or change a temporary relation");
  }
  // Every transaction on a replica is read-only.
  if (!is_temporary || !env.block.began_on_replica()) {
    env.block.require_writable(ddl::command_name(ddl));
  }
  const bool stands_alone = ddl::runs_own_transactions(ddl);
  if (stands_alone) {
    env.block.require_alone(ddl::command_name(ddl) + " CONCURRENTLY");
    env.portals.close_uncommitted();
  }
  using SchemaChange = StatementFrame::SchemaChange;
  if (env.frame().outer_change() != SchemaChange::kNone) {
    throw unsupported("a schema change in a function that another one calls");
  }
  routines::SchemaEvent event{ddl::command_name(ddl), env.catalogs.newest_catalog()};
  routines::fire_event_triggers(env, event);
  env.frame().schema_change =
      std::holds_alternative<ast::CreateTableAs>(ddl) || std::holds_alternative<ast::Truncate>(ddl)
          ? SchemaChange::kOfShapes
          : SchemaChange::kOverRows;
  const auto leave = [&] {
    env.frame().schema_change = SchemaChange::kNone;
    env.frame().altered_tables = nullptr;
    env.frame().changes_types = false;
    env.frame().defines_by_snapshot = false;
    env.use_newest_catalog();
  };
  const absl::Cleanup end = leave;
  env.block.mark_as_queried();
  env.use_newest_catalog();
  ddl::Context context = ddl_context(env);
  context.as_stored = !stands_alone && env.takes_data_as_stored();
  context.empties_indexes = env.settings.current()->find("baton_restore.empty_indexes") == "on";
  context.parameters = portal.parameters;
  for (const types::Type type : portal.statement()->parameter_types()) {
    context.parameter_types.push_back(type.id);
  }
  context.saved = &event.saved;
  context.calls_made = &env.frame().calls_made;
  std::vector<catalog::Oid> altered;
  env.frame().altered_tables = context.altered = &altered;
  env.frame().changes_types = changes_column_types(ddl);
  env.frame().defines_by_snapshot = context.defines_by_snapshot =
      is_temporary && can_define_by_snapshot(env);
  const auto finish = [&] {
    if (std::exchange(event.has_ended, true)) {
      return;
    }
    leave();
    for (const catalog::CatalogPtr now = context.defines_by_snapshot
                                             ? env.catalogs.snapshot_catalog()
                                             : env.catalogs.newest_catalog();
         const catalog::Oid oid : event.saved) {
      if (const catalog::Table* table = now->find_table(oid);
          table != nullptr && table->is_temporary()) {
        ddl::note_meanings(*table, *now, env.catalogs.temporary());
      }
    }
    routines::fire_event_triggers(env, event);
  };
  // Event triggers belong to the change's last transaction, whoever commits that.
  context.commit = [&] {
    finish();
    env.block.commit_if_implicit();
  };
  try {
    portal.start_command(ddl::execute(ddl, context));
  } catch (SqlError& error) {
    env.hide_unreadable(error, *event.before, {});
    throw;
  }
  finish();
  if (stands_alone) {
    env.block.commit_if_implicit();
  }
}

// On a replica nobody can hold a mode that conflicts with the weak ones.
void start(Environment& env, Portal& portal, const ast::Lock& lock) {
  using Mode = ast::Lock::Mode;
  env.block.require_block("LOCK TABLE");
  const bool is_primary = env.engine.store.is_primary();
  if (lock.mode > Mode::kRowExclusive && !is_primary) {
    throw SqlError(sqlstate::kReadOnlySqlTransaction, "cannot execute LOCK TABLE during recovery");
  }
  for (const ast::QualifiedName& name : lock.tables) {
    if (!is_primary) {
      find_tables(env, name, lock.mode);
    } else {
      lock_table(env, name, lock);
    }
  }
  portal.start_command("LOCK TABLE");
}

// Cleanup never stops and the planner measures trees as it plans, so only the names need checking.
void start(Environment& env, Portal& portal, const ast::Vacuum& vacuum) {
  const std::string_view command = vacuum.vacuum ? "VACUUM" : "ANALYZE";
  if (vacuum.vacuum) {
    env.block.require_alone(command);
  }
  for (const ast::Option& option : vacuum.options) {
    check_vacuum_option(option, command);
  }
  const catalog::CatalogPtr catalog = catalog_without_snapshot(env);
  for (const auto& [name, columns] : vacuum.tables) {
    const catalog::Table& table = catalog->resolve_table(name.schema, name.name, env.search_path());
    for (const std::string& column : columns) {
      if (!table.find_column(column)) {
        throw SqlError(sqlstate::kUndefinedColumn,
                       "column \"{}\" of relation \"{}\" does not exist", column, table.name);
      }
    }
  }
  portal.start_command(command);
}

}  // namespace baton::sql
