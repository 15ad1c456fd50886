#include "cli/dump/dump.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "cli/client/connection.h"
#include "cli/client/parallel.h"
#include "cli/dump/definitions.h"
#include "cli/dump/key_ranges.h"
#include "cli/dump/manifest.h"
#include "cli/dump/part_file.h"
#include "cli/dump/part_queue.h"
#include "cli/dump/progress.h"
#include "cli/dump/session.h"
#include "cli/private_folder.h"

namespace baton::cli {
namespace {

// Several ranges a worker, so that a slow node or an uneven key does not leave the rest idle.
constexpr std::uint64_t kRangesPerJob = 8;

// The nodes that the workers are spread over. Must run outside a transaction, since it may fail.
std::vector<Address> find_sources(Connection& coordinator, bool discover) {
  std::vector<Address> sources = coordinator.listed_addresses();
  if (sources.size() > 1) {
    return sources;
  }
  sources.clear();
  try {
    if (discover) {
      for (const Row& row : coordinator.query("SELECT host, port FROM baton_nodes "
                                              "WHERE role = 'sync' OR role = 'replica'")) {
        sources.push_back({row[0], row[1]});
      }
    }
  } catch (const ClientError& error) {
    if (error.sqlstate != "42P01") {  // PostgreSQL has no such relation.
      throw;
    }
  }
  return sources.empty() ? std::vector{coordinator.address()} : sources;
}

std::vector<Part> plan_parts(Connection& coordinator, const std::vector<TableToDump>& tables,
                             const DumpOptions& options) {
  const SplitLimits limits{.rows_per_range = options.part_rows,
                           .most_ranges = options.jobs * kRangesPerJob};
  std::vector<Part> parts;
  for (const TableToDump& table : tables) {
    for (std::string& range : split_table(coordinator, table, limits)) {
      // A table with no key to split by can be the longest part, so whole tables start first.
      const auto place = range.empty() ? parts.begin() : parts.end();
      parts.insert(place,
                   {.table = table.name, .columns = table.columns, .range = std::move(range)});
    }
  }
  for (std::size_t i = 0; i < parts.size(); ++i) {
    parts[i].file = fmt::format("{:06}.copy", i + 1);
  }
  return parts;
}

std::string copy_statement(const Part& part) {
  if (part.range.empty()) {
    return fmt::format("COPY {} TO STDOUT", part.copy_target());
  }
  return fmt::format("COPY (SELECT {} FROM {} WHERE {}) TO STDOUT", part.columns, part.table,
                     part.range);
}

// Reads the parts from whichever nodes will import the snapshot.
class PartCopier {
 public:
  PartCopier(const DumpOptions& options, std::string snapshot, std::vector<Part>& parts)
      : options_(options),
        snapshot_(std::move(snapshot)),
        parts_(parts),
        queue_(parts.size()),
        progress_("dumping", parts.size()) {}

  // Each worker starts on its own source, and moves to the next when that fails. The exporter's
  // node is the last resort.
  void run(const std::vector<Address>& sources, const Address& exporter) {
    const std::size_t workers = std::min(options_.jobs, parts_.size());
    run_workers(workers, [&](std::size_t worker, const std::stop_token& stop) {
      for (std::size_t turn = 0; turn < sources.size(); ++turn) {
        if (work_on(sources[(worker + turn) % sources.size()], stop)) {
          return;
        }
      }
      work_on(exporter, stop);
    });
    if (queue_.unfinished() > 0) {
      throw std::runtime_error(fmt::format(
          "no node can serve the snapshot any more, with {} parts left", queue_.unfinished()));
    }
  }

 private:
  // Returns false if the node failed, and true when there is nothing more to do.
  bool work_on(const Address& node, const std::stop_token& stop) {
    std::optional<Connection> connection;
    try {
      connection.emplace(options_.conninfo, node);
      use_dump_settings(*connection);
      connection->begin_in_snapshot(snapshot_);
    } catch (const ClientError& error) {
      progress_.note(fmt::format("cannot use {}: {}", node.text(), error.what()));
      return false;
    }
    while (const std::optional<std::size_t> number = queue_.take(stop)) {
      Part& part = parts_[*number];
      try {
        copy_part(*connection, part);
      } catch (const ClientError& error) {
        if (!error.blames_node()) {
          throw std::runtime_error(fmt::format("reading {}: {}", part.table, error.what()));
        }
        progress_.note(fmt::format("{} failed, so {} starts again elsewhere: {}", node.text(),
                                   part.file, error.what()));
        queue_.give_back(*number);
        return false;
      }
      queue_.finish();
      progress_.finish_part();
    }
    return true;
  }

  void copy_part(Connection& connection, Part& part) {
    PartWriter writer(options_.folder / part.file, progress_);
    const std::uint64_t sent = connection.copy_out(
        copy_statement(part), [&](std::string_view row) { writer.append(row); });
    part.digest = writer.finish();
    if (part.digest.rows != sent) {
      throw std::runtime_error(fmt::format("the server counted {} rows of {}, but {} arrived", sent,
                                           part.table, part.digest.rows));
    }
  }

  const DumpOptions& options_;
  const std::string snapshot_;
  std::vector<Part>& parts_;  // Each belongs to the worker that took its number.
  PartQueue queue_;
  Progress progress_;
};

}  // namespace

void dump(const DumpOptions& options) {
  if (std::filesystem::exists(options.folder) && !std::filesystem::is_empty(options.folder)) {
    throw std::runtime_error(
        fmt::format("{} is not empty; name a new folder for the dump", options.folder.string()));
  }
  Connection coordinator(options.conninfo);
  const std::vector<Address> sources = find_sources(coordinator, options.discover);
  use_dump_settings(coordinator);
  std::string snapshot = coordinator.begin_and_export_snapshot();
  Schema schema = read_schema(coordinator);
  Manifest manifest{.definitions = std::move(schema.definitions),
                    .parts = plan_parts(coordinator, schema.tables, options)};

  make_private_folder(options.folder);
  PartCopier(options, std::move(snapshot), manifest.parts).run(sources, coordinator.address());
  write_manifest(options.folder, manifest);
  fmt::print("dumped {} tables, {} rows, {} bytes in {} parts\n", schema.tables.size(),
             manifest.rows(), manifest.bytes(), manifest.parts.size());
}

}  // namespace baton::cli
