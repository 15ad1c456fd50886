#include "cli/dump/restore.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <optional>
#include <stdexcept>

#include "cli/client/connection.h"
#include "cli/client/parallel.h"
#include "cli/dump/definer.h"
#include "cli/dump/manifest.h"
#include "cli/dump/part_file.h"
#include "cli/dump/part_loader.h"
#include "cli/dump/progress.h"
#include "cli/dump/restore_record.h"
#include "cli/dump/session.h"
#include "cli/dump/step_names.h"
#include "cli/dump/transaction_ids.h"
#include "cli/old_releases/misfits.h"
#include "cli/old_releases/old_dumps.h"
#include "cli/old_releases/old_meanings.h"
#include "cli/old_releases/old_restores.h"
#include "cli/old_releases/waiting_values.h"
#include "cli/old_releases/wide_rows.h"

namespace baton::cli {
namespace {

void check_parts(const RestoreOptions& options, const std::vector<Part>& parts) {
  const server::Depot& depot = options.folder.depot();
  const std::vector<std::string> files = depot.list("");
  for (const Part& part : parts) {
    if (!std::ranges::binary_search(files, part.file)) {
      throw std::runtime_error(fmt::format("cannot open {}: No such file; it was written to {}",
                                           depot.full_name(part.file), part.place));
    }
  }
  Progress progress("checking", parts.size());
  run_tasks(options.jobs, parts.size(), [&](std::size_t /*worker*/, std::size_t number) {
    PartReader reader(options.folder, parts[number], progress);
    while (!reader.next().empty()) {
    }
    progress.finish_part();
  });
}

// The dump's objects, so that a choice can be checked against them.
std::vector<Object> objects_in(const Definitions& definitions) {
  std::vector<Object> objects;
  for (const Steps* steps : {&definitions.before_rows, &definitions.views}) {
    for (const Step& step : *steps) {
      if (step.needs.empty()) {
        throw std::runtime_error("a dump of version 1 can only be restored whole");
      }
      objects.push_back(step.needs.front());
    }
  }
  return objects;
}

// Those with values that name relations, however deep in a type. They are named as in Part.
std::set<std::string> tables_that_name_relations(Connection& connection) {
  std::multimap<std::string, Row> holders;
  for (const Row& row : connection.query(
           "SELECT atttypid, reltype, nspname, relname FROM pg_attribute "
           "JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace "
           "WHERE atttypid IN (2205, 2210) OR atttypid >= 16384 "
           "UNION ALL SELECT typbasetype, oid, '', '' FROM pg_type WHERE typbasetype <> 0 "
           "UNION ALL SELECT oid, typarray, '', '' FROM pg_type WHERE typarray <> 0")) {
    holders.emplace(row[0], row);
  }
  std::set<std::string> tables;
  for (std::vector<std::string> types{"2205"}; !types.empty();) {  // That is regclass.
    if (const auto holder = holders.extract(types.back())) {
      const Row& row = holder.mapped();
      types.push_back(row[1]);
      tables.insert(quote_identifier(row[2]) + "." + quote_identifier(row[3]));
    } else {
      types.pop_back();
    }
  }
  return tables;
}

// From now on, the server looks a body's names up where the owner of the table or domain would
// look, and then where the restorer would.
void use_owners_paths(Connection& connection) {
  connection.query(
      "SELECT set_config('baton_restore.search_path', "
      "coalesce(nullif(reset_val, ''), 'pg_catalog'), true) "
      "FROM pg_settings WHERE name = 'search_path'");
}

// The others were the first superuser's.
std::set<Object> objects_with_owners(const RestorePlan& plan) {
  std::set<Object> owned;
  for (const Step& step : plan.privileges) {
    if (gives_owner(step) && !step.sql.starts_with("ALTER ROUTINE ")) {
      std::ranges::copy(qualified_names(step.sql), std::inserter(owned, owned.end()));
    }
  }
  return owned;
}

std::set<Object> relations_made_by(const Steps& steps) {
  std::set<Object> relations;
  for (const Step& step : steps) {
    if (makes_table(step) || makes_view(step)) {
      relations.insert(name_made_by(step));
    }
  }
  return relations;
}

std::vector<Steps> each_alone(const Steps& steps) {
  std::vector<Steps> lists;
  lists.reserve(steps.size());
  for (const Step& step : steps) {
    lists.push_back({step});
  }
  return lists;
}

class Loader {
 public:
  Loader(const RestoreOptions& options, const Manifest& manifest, const std::string& identity)
      : options_(options),
        manifest_(manifest),
        plan_(manifest.definitions),
        connections_(options.jobs),
        record_(connection(0), identity,
                [&](const std::set<std::string>& done) {
                  return has_loaded_from(connection(0), options.folder, manifest, done);
                }),
        server_(server_of(connection(0))),
        misfits_(server_, manifest.may_have_misfits()) {
    if (std::ranges::any_of(plan_.objects, makes_routine)) {
      // An earlier release would not give the functions their owners' paths.
      require_release(connection(0), OtherRelease::kLater, "restore");
    }
    if (server_ == Server::kPostgres) {
      refuse_waiting_values(manifest.definitions);
      for (Steps* steps : {&plan_.objects, &plan_.last}) {
        std::erase_if(*steps, [](const Step& step) {
          return step.sql.starts_with("ALTER TABLE ONLY ") &&
                 step.sql.find(" SET (row_order = '") != std::string::npos;
        });
      }
    }
  }

  std::vector<Part> parts_left() const {
    std::vector<Part> parts = manifest_.parts;
    std::erase_if(parts, [&](const Part& part) { return record_.was_done(part.file); });
    return parts;
  }

  // All or nothing, so that a clash of names changes nothing.
  void create_tables() {
    if (record_.is_resumed()) {
      fmt::print(stderr, "carrying on an unfinished restore, with {} of {} parts left\n",
                 parts_left().size(), manifest_.parts.size());
      if (!record_.is_of_older_release()) {
        return;
      }
    }
    connection(0).query("BEGIN ISOLATION LEVEL READ COMMITTED");
    use_own_settings(connection(0));
    Definer definer(connection(0), plan_);
    record_.begin(connection(0),
                  record_.is_resumed() ? definer.take_over() : definer.start(misfits_));
    RestoreRecord::close(connection(0), relations_made_by(plan_.objects));
    require_means_to_pass_ids(connection(0), manifest_);
    connection(0).query("COMMIT");
    if (!plan_.settings.empty()) {
      connections_[0].reset();  // Only a new session has them.
    }
  }

  void fill_tables() {
    const std::set<std::string> naming = tables_that_name_relations(connection(0));
    std::vector<Part> first;
    std::vector<Part> last;
    for (const Part& part : parts_left()) {
      (naming.contains(part.table) ? last : first).push_back(part);
    }
    load_rows(first);
    run_lists("building indexes", plan_.indexes);
    load_rows(last);
    run_lists("attaching partitions", {plan_.attachments});
    run_lists("checking rows", each_alone(plan_.checks));
    run_lists("checking keys", each_alone(plan_.foreign_keys));
    pass_dumped_ids(connection(0), manifest_);
    RestoreRecord::once(connection(0), "the rest", [&] { finish(connection(0)); });
    warn_if_no_room();
  }

 private:
  void finish(Connection& session) {
    const Definer::Notes notes = RestoreRecord::read(session);
    RestoreRecord::drop(session);
    use_own_settings(session);
    use_owners_paths(session);
    const auto load_the_rest = [&] {
      for (const Part& part : manifest_.parts) {
        if (!notes.contains(part.file)) {
          Progress progress("loading", 1);
          load(session, part, progress);
          progress.finish_part();
        }
      }
    };
    const bool is_superuser = session.query_row("SHOW is_superuser")[0] == "on";
    const std::set<Object> owned = objects_with_owners(plan_);
    // No policy hid rows from the first superuser, so one that binds its heir must give an error.
    const auto turn_to = [&](const Step& step) {
      const Object subject = qualified_names(step.sql).at(0);
      session.query(is_superuser || owned.contains(subject) ? "SET LOCAL row_security TO DEFAULT"
                                                            : "SET LOCAL row_security = off");
    };
    const auto add_rule = [&](const Step& step) {
      turn_to(step);
      if (const std::optional<std::string> warning = misfits_.add_rule(session, step)) {
        fmt::print(stderr, "{}\n", *warning);
      }
    };
    const auto run = [&](const Step& step) {
      turn_to(step);
      session.query(step.sql);
    };
    Definer(session, plan_, notes).finish({load_the_rest, add_rule, run, run});
  }

  // Work that lacks an object or a right is left for the last transaction.
  void try_early(std::size_t worker, const std::string& note, absl::FunctionRef<void()> work) {
    try {
      RestoreRecord::once(connection(worker), note, work);
    } catch (const ClientError& error) {
      if (!error.sqlstate.starts_with("42")) {
        throw;
      }
      connection(worker).query("ROLLBACK");
      has_left_work_ = true;
    }
  }

  void load(Connection& session, const Part& part, Progress& progress) {
    misfits_.load(session, part, progress,
                  [&] { load_part(session, server_, options_.folder, part, progress); });
  }

  // The restore is whole by now, so no failure here counts.
  void warn_if_no_room() try {
    connection(0).query("SET baton.restoring = off; BEGIN; CREATE SCHEMA baton_restore; ROLLBACK");
  } catch (const ClientError& error) {
    if (error.sqlstate == "53200") {
      fmt::print(stderr, "warning: no more objects can be created: {}\n", error.what());
    }
  }

  Connection& connection(std::size_t worker) {
    std::optional<Connection>& slot = connections_[worker];
    if (!slot) {
      use_restore_settings(slot.emplace(options_.conninfo));
    }
    return *slot;
  }

  void load_rows(const std::vector<Part>& parts) {
    if (parts.empty()) {
      return;
    }
    Progress progress("loading", parts.size());
    run_tasks(options_.jobs, parts.size(), [&](std::size_t worker, std::size_t number) {
      try_early(worker, parts[number].file,
                [&] { load(connection(worker), parts[number], progress); });
      progress.finish_part();
    });
  }

  // The lists run in parallel, and the steps of each in turn. They may need any earlier work.
  void run_lists(const std::string& activity, std::vector<Steps> lists) {
    std::size_t steps = 0;
    for (Steps& list : lists) {
      std::erase_if(list, [&](const Step& step) { return plan_.held_back.contains(step.sql); });
      steps += list.size();
    }
    if (steps == 0 || has_left_work_) {
      return;
    }
    Progress progress(activity, steps, Progress::Unit::kSteps);
    run_tasks(options_.jobs, lists.size(), [&](std::size_t worker, std::size_t list) {
      for (const Step& step : lists[list]) {
        try_early(worker, Definer::done_note(step), [&] {
          use_own_settings(connection(worker));
          try {
            if (const auto warning = misfits_.add_rule(connection(worker), step)) {
              progress.note(*warning);
            }
          } catch (const ClientError& error) {
            throw ClientError(error.sqlstate, with_statement(error, step.sql));
          }
        });
        progress.finish_part();
      }
    });
  }

  const RestoreOptions& options_;
  const Manifest& manifest_;
  RestorePlan plan_;
  std::vector<std::optional<Connection>> connections_;  // One a worker, opened when first needed.
  const RestoreRecord record_;
  const Server server_;
  const MisfitKeeper misfits_;
  std::atomic<bool> has_left_work_ = false;
};

void load(const RestoreOptions& options, const Manifest& manifest, const std::string& identity) {
  Loader loader(options, manifest, identity);
  check_parts(options, loader.parts_left());
  loader.create_tables();
  try {
    loader.fill_tables();
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format(
        "{}\nThe database holds only part of the dump. Run the same command to carry on.",
        error.what()));
  }
}

}  // namespace

void restore(const RestoreOptions& options) {
  Manifest manifest = read_manifest(options.folder);
  if (!options.selection.is_everything()) {
    options.selection.require_matches(objects_in(manifest.definitions));
  }
  options.selection.apply(manifest);
  const std::string identity = manifest.checksum();  // Before any step is rewritten.
  for (const std::string& view : options.views) {
    give_view_its_columns(view, manifest.definitions);
  }
  if (manifest.may_have_misfits() && !options.check_only) {
    keep_old_meanings(manifest.definitions);
    postpone_rules(manifest.definitions);
    make_room_for_wide_rows(options.folder, manifest);
  }
  if (options.share_only) {
    manifest = manifest.share_of(read_place(options.folder));
  }
  for (const std::string& name : manifest.left_out) {
    fmt::print(stderr, "the dump left out: {}\n", name);
  }
  if (options.check_only) {
    check_parts(options, manifest.parts);
  } else {
    load(options, manifest, identity);
  }
  fmt::print("{} {} rows, {} bytes in {} parts\n", options.check_only ? "checked" : "restored",
             manifest.rows(), manifest.bytes(), manifest.parts.size());
}

}  // namespace baton::cli
