#include "cli/dump/restore.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <optional>
#include <stdexcept>

#include "cli/client/connection.h"
#include "cli/client/parallel.h"
#include "cli/dump/manifest.h"
#include "cli/dump/part_file.h"
#include "cli/dump/progress.h"
#include "cli/dump/session.h"

namespace baton::cli {
namespace {

void check_parts(const RestoreOptions& options, const std::vector<Part>& parts) {
  for (const Part& part : parts) {
    if (!std::filesystem::exists(options.folder / part.file)) {
      throw std::runtime_error(fmt::format("cannot open {}: No such file; it was written to {}",
                                           (options.folder / part.file).string(), part.place));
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

void execute(Connection& connection, const std::string& sql) {
  try {
    connection.query(sql);
  } catch (const ClientError& error) {
    throw ClientError(error.sqlstate, fmt::format("{}\nin: {}", error.what(), sql));
  }
}

class Loader {
 public:
  Loader(const RestoreOptions& options, const Manifest& manifest)
      : options_(options), manifest_(manifest), connections_(options.jobs) {}

  // All or nothing, so that a clash of names changes nothing.
  void create_tables() {
    connection(0).query("BEGIN");
    create_roles();
    execute_all(0, manifest_.definitions.before_rows);
    connection(0).query("COMMIT");
  }

  void fill_tables() {
    load_rows();
    const std::vector<std::vector<std::string>>& indexes = manifest_.definitions.indexes;
    if (!indexes.empty()) {
      fmt::print(stderr, "building the indexes of {} tables\n", indexes.size());
    }
    run_tasks(options_.jobs, indexes.size(),
              [&](std::size_t worker, std::size_t table) { execute_all(worker, indexes[table]); });
    execute_all(0, manifest_.definitions.after_indexes);
    create_views();
    execute_all(0, manifest_.definitions.after_views);
    execute_all(0, manifest_.definitions.privileges);
    const std::string database =
        "DATABASE " + quote_identifier(connection(0).query_row("SELECT current_database()")[0]);
    for (const std::string& sql : manifest_.definitions.database_privileges) {
      execute(connection(0), absl::StrReplaceAll(sql, {{kDatabaseMark, database}}));
    }
  }

 private:
  Connection& connection(std::size_t worker) {
    std::optional<Connection>& slot = connections_[worker];
    if (!slot) {
      use_dump_settings(slot.emplace(options_.conninfo));
    }
    return *slot;
  }

  void execute_all(std::size_t worker, const std::vector<std::string>& statements) {
    for (const std::string& sql : statements) {
      execute(connection(worker), sql);
    }
  }

  void load_rows() {
    const std::vector<Part>& parts = manifest_.parts;
    Progress progress("loading", parts.size());
    run_tasks(options_.jobs, parts.size(), [&](std::size_t worker, std::size_t number) {
      const Part& part = parts[number];
      PartReader reader(options_.folder, part, progress);
      const std::uint64_t loaded = connection(worker).copy_in(
          fmt::format("COPY {} FROM STDIN", part.copy_target()), [&] { return reader.next(); });
      if (loaded != part.digest.rows) {
        throw std::runtime_error(fmt::format("{} holds {} rows of {}, but the server took {}",
                                             part.file, part.digest.rows, part.table, loaded));
      }
      progress.finish_part();
    });
  }

  // Not through execute(), whose errors would print a password's verifier.
  void create_roles() {
    std::vector<std::string> afterwards;
    for (const RoleDefinition& role : manifest_.definitions.roles) {
      if (connection(0)
              .query("SELECT 1 FROM pg_catalog.pg_roles WHERE rolname = " +
                     quote_literal(role.name))
              .empty()) {
        connection(0).query(role.creation);
        afterwards.insert(afterwards.end(), role.once_all_exist.begin(), role.once_all_exist.end());
      }
    }
    execute_all(0, afterwards);
  }

  // A view that reads one not yet created waits for the next round.
  void create_views() {
    std::vector<std::string> views = manifest_.definitions.views;
    while (!views.empty()) {
      std::vector<std::string> postponed;
      for (const std::string& sql : views) {
        try {
          execute(connection(0), sql);
        } catch (const ClientError& error) {
          postponed.push_back(sql);
          if (error.sqlstate != "42P01" || postponed.size() == views.size()) {
            throw;
          }
        }
      }
      views = std::move(postponed);
    }
  }

  const RestoreOptions& options_;
  const Manifest& manifest_;
  std::vector<std::optional<Connection>> connections_;  // One a worker, opened when first needed.
};

}  // namespace

void restore(const RestoreOptions& options) {
  Manifest manifest = read_manifest(options.folder);
  if (options.share_only) {
    manifest = manifest.share_of(read_place(options.folder));
  }
  check_parts(options, manifest.parts);
  if (!options.check_only) {
    Loader loader(options, manifest);
    loader.create_tables();
    try {
      loader.fill_tables();
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format(
          "{}\nThe database holds only part of the dump. Drop what was restored, and start again.",
          error.what()));
    }
  }
  fmt::print("{} {} rows, {} bytes in {} parts\n", options.check_only ? "checked" : "restored",
             manifest.rows(), manifest.bytes(), manifest.parts.size());
}

}  // namespace baton::cli
