#include "cli/dump/dump.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "cli/client/connection.h"
#include "cli/dump/crew.h"
#include "cli/dump/definitions.h"
#include "cli/dump/extras.h"
#include "cli/dump/key_ranges.h"
#include "cli/dump/manifest.h"
#include "cli/dump/part_queue.h"
#include "cli/dump/progress.h"
#include "cli/dump/session.h"
#include "cli/private_folder.h"

namespace baton::cli {
namespace {

// Several ranges a worker, so that a slow node or an uneven key does not leave the rest idle.
constexpr std::uint64_t kRangesPerJob = 8;
// Splitting a table can mean reading all its keys before any answer.
constexpr int kPlanningPatienceFactor = 10;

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
                           .most_ranges = options.machines * options.jobs * kRangesPerJob};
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

// The workers of the machine that has the queue.
class LocalSupply final : public PartSupply {
 public:
  LocalSupply(PartQueue& queue, std::string place) : queue_(queue), place_(std::move(place)) {}

  std::optional<Assignment> take(const std::stop_token& stop) override {
    return queue_.take(place_, stop, kNever);
  }
  void finish(std::size_t number, const Digest& digest) override { queue_.finish(number, digest); }
  void give_back(std::size_t number) override { queue_.give_back(number); }

 private:
  PartQueue& queue_;
  const std::string place_;
};

// Fills in each part's digest and place.
void copy_all(DumpOptions options, const Reading& reading, Manifest& manifest) {
  options.jobs = std::min(options.jobs, manifest.parts.size());
  Progress progress("dumping", manifest.parts.size());
  PartQueue queue(manifest.parts, progress);
  std::optional<Crew> crew;
  if (!options.listen.empty()) {
    crew.emplace(options, reading, manifest.definitions, queue, progress);
  }
  make_private_folder(options.folder);
  LocalSupply supply(queue, place_of(options.folder));
  copy_parts(options, reading, supply, progress);
  if (crew) {
    crew->wait_for_joiners();
    write_place(options.folder, place_of(options.folder));
  }
  if (queue.unfinished() > 0) {
    throw std::runtime_error(fmt::format(
        "no node can serve the snapshot any more, with {} parts left", queue.unfinished()));
  }
  manifest.parts = queue.parts();
}

}  // namespace

void dump(const DumpOptions& options) {
  if (std::filesystem::exists(options.folder) && !std::filesystem::is_empty(options.folder)) {
    throw std::runtime_error(
        fmt::format("{} is not empty; name a new folder for the dump", options.folder.string()));
  }
  if (!options.join.empty()) {
    return join_dump(options);
  }
  Connection coordinator(options.conninfo);
  coordinator.set_patience(kPlanningPatienceFactor *
                           std::chrono::seconds(options.patience_seconds));
  const std::vector<Address> sources = find_sources(coordinator, options.discover);
  use_dump_settings(coordinator);
  std::string snapshot = coordinator.begin_and_export_snapshot();
  Schema schema = read_schema(coordinator);
  if (coordinator.query_row("SELECT pg_catalog.version()")[0].find("Baton") != std::string::npos) {
    read_extras(coordinator, schema.definitions);
  }
  Manifest manifest{.definitions = std::move(schema.definitions),
                    .parts = plan_parts(coordinator, schema.tables, options)};
  copy_all(options, {std::move(snapshot), sources, coordinator.address()}, manifest);
  write_manifest(options.folder, manifest);
  fmt::print("dumped {} tables, {} rows, {} bytes in {} parts\n", schema.tables.size(),
             manifest.rows(), manifest.bytes(), manifest.parts.size());
}

}  // namespace baton::cli
