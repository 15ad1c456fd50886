#include "cli/dump/restore.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <stdexcept>

#include "cli/client/connection.h"
#include "cli/client/parallel.h"
#include "cli/dump/definer.h"
#include "cli/dump/manifest.h"
#include "cli/dump/part_file.h"
#include "cli/dump/part_loader.h"
#include "cli/dump/progress.h"
#include "cli/dump/references.h"
#include "cli/dump/restore_record.h"
#include "cli/dump/session.h"
#include "cli/dump/transaction_ids.h"
#include "cli/old_releases/misfits.h"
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

class Loader {
 public:
  Loader(const RestoreOptions& options, const Manifest& manifest)
      : options_(options),
        manifest_(manifest),
        connections_(options.jobs),
        record_(connection(0), manifest.checksum()),
        server_(server_of(connection(0))),
        misfits_(server_, manifest.may_have_misfits()) {}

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
      return;
    }
    connection(0).query("BEGIN ISOLATION LEVEL READ COMMITTED");
    Definer(connection(0), manifest_.definitions).start();
    record_.create(connection(0));
    connection(0).query("COMMIT");
  }

  void fill_tables() {
    const Definitions& definitions = manifest_.definitions;
    const std::set<std::string> naming = tables_that_name_relations(connection(0));
    std::vector<Part> first;
    std::vector<Part> last;
    for (const Part& part : parts_left()) {
      (naming.contains(part.table) ? last : first).push_back(part);
    }
    const bool hands_over =
        record_.was_done("owners") || connection(0).query_row("SHOW is_superuser")[0] == "on";
    if (hands_over) {
      RestoreRecord::once(connection(0), "owners",
                          [&] { Definer(connection(0), definitions).hand_over(); });
    }
    load_rows(first);
    run_lists("building indexes", definitions.indexes);
    RestoreRecord::once(connection(0), "views",
                        [&] { Definer(connection(0), definitions).add_views(); });
    load_rows(last);
    std::vector<Steps> keys;
    for (const Step& step : definitions.after_indexes) {
      keys.push_back({step});
    }
    run_lists("checking keys", keys);
    pass_dumped_ids(connection(0), manifest_);
    connection(0).query("BEGIN ISOLATION LEVEL READ COMMITTED");
    RestoreRecord::drop(connection(0));
    Definer(connection(0), definitions).finish(hands_over);
    connection(0).query("COMMIT");
    warn_if_no_room();
  }

 private:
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
      use_dump_settings(slot.emplace(options_.conninfo));
      slot->query(
          "SET client_min_messages = warning; SET baton.restoring = on; SET check_function_bodies "
          "= off");
    }
    return *slot;
  }

  void load_rows(const std::vector<Part>& parts) {
    if (parts.empty()) {
      return;
    }
    Progress progress("loading", parts.size());
    run_tasks(options_.jobs, parts.size(), [&](std::size_t worker, std::size_t number) {
      RestoreRecord::once(connection(worker), parts[number].file, [&] {
        misfits_.load(connection(worker), parts[number], progress, [&] {
          load_part(connection(worker), server_, options_.folder, parts[number], progress);
        });
      });
      progress.finish_part();
    });
  }

  // The lists run in parallel, and the steps of each in turn.
  void run_lists(const std::string& activity, const std::vector<Steps>& lists) {
    std::size_t steps = 0;
    for (const Steps& list : lists) {
      steps += list.size();
    }
    if (steps == 0) {
      return;
    }
    Progress progress(activity, steps, Progress::Unit::kSteps);
    run_tasks(options_.jobs, lists.size(), [&](std::size_t worker, std::size_t list) {
      for (std::size_t i = 0; i < lists[list].size(); ++i) {
        RestoreRecord::once(connection(worker), fmt::format("{} {}.{}", activity, list, i), [&] {
          misfits_.add_rule(connection(worker), lists[list][i], progress);
        });
        progress.finish_part();
      }
    });
  }

  const RestoreOptions& options_;
  const Manifest& manifest_;
  std::vector<std::optional<Connection>> connections_;  // One a worker, opened when first needed.
  const RestoreRecord record_;
  const Server server_;
  const MisfitKeeper misfits_;
};

void load(const RestoreOptions& options, const Manifest& manifest) {
  Loader loader(options, manifest);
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
    options.selection.apply(manifest);
  }
  if (manifest.may_have_misfits() && !options.check_only) {
    postpone_rules(manifest.definitions);
    make_room_for_wide_rows(options.folder, manifest);
  }
  postpone_references(manifest.definitions);
  if (options.share_only) {
    manifest = manifest.share_of(read_place(options.folder));
  }
  for (const std::string& name : manifest.left_out) {
    fmt::print(stderr, "the dump left out: {}\n", name);
  }
  if (options.check_only) {
    check_parts(options, manifest.parts);
  } else {
    load(options, manifest);
  }
  fmt::print("{} {} rows, {} bytes in {} parts\n", options.check_only ? "checked" : "restored",
             manifest.rows(), manifest.bytes(), manifest.parts.size());
}

}  // namespace baton::cli
