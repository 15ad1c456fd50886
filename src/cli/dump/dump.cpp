#include "cli/dump/dump.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/crypto.h"
#include "cli/client/connection.h"
#include "cli/dump/crew.h"
#include "cli/dump/definitions.h"
#include "cli/dump/extras.h"
#include "cli/dump/folder_claim.h"
#include "cli/dump/key_ranges.h"
#include "cli/dump/layouts.h"
#include "cli/dump/login_settings.h"
#include "cli/dump/manifest.h"
#include "cli/dump/omissions.h"
#include "cli/dump/part_queue.h"
#include "cli/dump/postgres_guard.h"
#include "cli/dump/progress.h"
#include "cli/dump/rehearsal.h"
#include "cli/dump/session.h"
#include "cli/dump/snapshot_keeper.h"
#include "io/private_file.h"

namespace baton::cli {
namespace {

// A large table gets longer ranges, so that the manifest and the folder stay small. But there are
// several for each worker, so that a slow node does not leave the rest idle.
constexpr std::uint64_t kMostRanges = 4096;
constexpr std::uint64_t kRangesPerJob = 8;

// The primary's snapshot is the newest, but a dump can do without if only replicas are named.
Connection connect_coordinator(const std::string& conninfo) {
  try {
    return Connection(conninfo);
  } catch (const ClientError& error) {
    if (std::string_view(error.what()).find("read-only") == std::string_view::npos) {
      throw;
    }
    return Connection::to_any_node(conninfo);
  }
}

// The nodes that the workers are spread over. The primary is one only if there is no other.
std::vector<Address> find_sources(Connection& coordinator, Server server, bool discover) {
  if (server == Server::kPostgres) {  // Which shares a snapshot with no other server.
    return {coordinator.address()};
  }
  std::vector<Address> named = coordinator.listed_addresses();
  const bool names_primary = coordinator.query_row("SELECT pg_is_in_recovery()")[0] == "f";
  std::vector<Address> replicas;
  if (discover && (names_primary || named.size() == 1)) {
    for (const Row& row : coordinator.query(
             "SELECT host, port FROM baton_nodes WHERE role IN ('sync', 'replica')")) {
      replicas.push_back({row[0], row[1]});
    }
  }
  if (names_primary) {
    std::erase(named, coordinator.address());
  }
  return !replicas.empty() ? replicas : !named.empty() ? named : std::vector{coordinator.address()};
}

std::vector<std::string> accepted_omissions(const DumpOptions& options) {
  std::vector<std::string> names = options.leave_out;
  std::ifstream file(options.leave_out_file);
  for (std::string line; std::getline(file, line);) {
    names.emplace_back(absl::StripAsciiWhitespace(std::string(io::bare_line(line))));
  }
  return names;
}

std::vector<Part> plan_parts(Connection& coordinator, Server server,
                             const std::vector<TableToDump>& tables, const DumpOptions& options) {
  const SplitLimits limits{
      .rows_per_range = options.part_rows,
      .most_ranges = std::max(kMostRanges, options.machines * options.jobs * kRangesPerJob)};
  std::vector<Part> parts;
  for (const TableToDump& table : tables) {
    for (std::string& range : split_table(coordinator, server, table, limits)) {
      // A table that cannot be split can be the longest part, so whole tables start first.
      const auto place = range.empty() ? parts.begin() : parts.end();
      parts.insert(place, {.table = table.name,
                           .columns = table.columns,
                           .range = std::move(range),
                           .object = table.object,
                           .generated = table.generated});
    }
  }
  const char* plain_suffix = options.compress ? ".zst" : "";
  for (std::size_t i = 0; i < parts.size(); ++i) {
    parts[i].file = fmt::format("{:06}.{}{}", i + 1, options.format,
                                options.folder.key().empty() ? plain_suffix : kEncryptedSuffix);
  }
  return parts;
}

// Everything but the parts' digests and places.
Manifest plan_dump(Connection& coordinator, Server server, const DumpOptions& options,
                   std::optional<PostgresGuard>& guard) {
  Manifest manifest{.time = coordinator.query_row("SELECT now()")[0]};
  Omissions omissions;
  if (server == Server::kPostgres) {
    omissions = find_omissions(coordinator, options.selection);
  }
  Schema schema = read_schema(coordinator, options.selection, omissions.oids,
                              !options.snapshot.empty() && !options.schema_only);
  if (server == Server::kPostgres) {
    guard.emplace(coordinator, options, schema);
  } else {
    manifest.position = coordinator.query_row("SELECT baton_snapshot_position()")[0];
    read_common_settings(coordinator, schema.definitions);
  }
  manifest.next_id = coordinator.query_row("SELECT txid_snapshot_xmax(txid_current_snapshot())")[0];
  read_extras(coordinator, server, schema);
  manifest.definitions = std::move(schema.definitions);
  manifest.parts = plan_parts(coordinator, server, schema.tables, options);
  options.selection.apply(manifest, schema.unchosen);
  if (server == Server::kPostgres) {
    const std::vector<std::string> accepted = accepted_omissions(options);
    read_postgres_settings(coordinator, options.selection.has(kWholeDatabase), accepted,
                           manifest.definitions, omissions);
    omissions.names.merge(take_out_refused(manifest, std::move(schema.unchosen)));
    require_accepted(omissions, accepted);
    for (const auto& [name, reason] : omissions.names) {
      manifest.left_out.push_back(name);
    }
  }
  if (options.schema_only) {
    manifest.parts.clear();
    std::erase_if(manifest.definitions.after_views,
                  [](const Step& step) { return step.sql.starts_with(kRefresh); });
  }
  manifest.tables = read_layouts(coordinator, schema.tables, manifest.parts);
  return manifest;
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
void copy_all(DumpOptions options, const Reading& reading, Manifest& manifest,
              const ResumeRecord* record, const FinishedParts& finished) {
  const std::string place = place_of(options.folder);
  Progress progress("dumping", manifest.parts.size());
  PartQueue queue(manifest.parts, progress);
  if (const std::set<std::string> adopted = queue.adopt(place, finished);
      record != nullptr && options.resume) {
    record->keep_only(adopted);
  }
  options.jobs = std::min(options.jobs, manifest.parts.size());
  std::optional<Crew> crew;
  if (!options.listen.empty()) {
    crew.emplace(options, reading, manifest, queue, progress);
  }
  LocalSupply supply(queue, place);
  do {
    copy_parts(options, reading, supply, record, progress);
  } while (crew && !crew->wait_for_joiners());
  if (crew) {
    write_place(options.folder, place);
  }
  if (queue.unfinished() > 0) {
    throw std::runtime_error(fmt::format(
        "no node can serve the snapshot any more, with {} parts left", queue.unfinished()));
  }
  manifest.parts = queue.parts();
}

// Those that decide what the dump holds.
std::string choices_of(const DumpOptions& options) {
  const Selection& chosen = options.selection;
  return nlohmann::json::array({options.format, options.compress, options.schema_only,
                                options.snapshot, chosen.tables, chosen.excluded_tables,
                                chosen.schemas, chosen.excluded_schemas})
      .dump();
}

void print_summary(const Manifest& manifest) {
  std::set<Object> tables;
  for (const Part& part : manifest.parts) {
    tables.insert(part.object);
  }
  fmt::print("dumped {} tables, {} rows, {} bytes in {} parts\n", tables.size(), manifest.rows(),
             manifest.bytes(), manifest.parts.size());
}

// One run of the machine that leads a dump. Its session holds the snapshot.
class DumpRun {
 public:
  explicit DumpRun(const DumpOptions& options)
      : options_(options), coordinator_(connect_coordinator(options.conninfo)) {
    coordinator_.set_patience(options.planning_patience());
    use_dump_settings(coordinator_);
    // A later release may hold kinds of objects that this one would leave out without a word.
    require_release(coordinator_, OtherRelease::kEarlier, "dump");
    reading_ = {.exporter = coordinator_.address(), .server = server_of(coordinator_)};
    reading_.sources = find_sources(coordinator_, reading_.server, options.discover);
  }

  void start() {
    reading_.snapshot = coordinator_.begin_and_export_snapshot(options_.snapshot);
    std::optional<PostgresGuard> guard;
    Manifest manifest = plan_dump(coordinator_, reading_.server, options_, guard);
    if (reading_.server == Server::kPostgres) {
      require_rows_to_fit(manifest,
                          find_long_rows(coordinator_, options_, reading_, manifest.parts));
    }
    FolderClaim claim(options_.folder);
    if (const std::string id = random_hex(8); !manifest.parts.empty() && keep_snapshot(id)) {
      manifest.id = id;
      const DumpPlan plan{manifest, reading_.snapshot, choices_of(options_)};
      ResumeRecord record(options_, id, &plan);
      if (!claim.is_confirmed()) {
        keeper_->release();
        record.remove();
        throw claim.taken_over();
      }
      return finish(manifest, record, {});
    }
    claim.confirm_without_record();
    copy_all(options_, reading_, manifest, nullptr, {});
    if (guard) {
      guard->finish();
    }
    write_manifest(options_.folder, manifest);
    print_summary(manifest);
  }

  void resume(ResumeRecord& record, DumpPlan plan) {
    try {
      coordinator_.begin_in_snapshot(reading_.snapshot = plan.snapshot);
    } catch (const ClientError& error) {
      throw std::runtime_error(fmt::format(
          "the dump's snapshot cannot be read, so it is not resumed: {}", error.what()));
    }
    if (!keep_snapshot(plan.manifest.id)) {
      keeper_.emplace(options_, reading_, plan.manifest.id);  // To let it go at the end.
    }
    finish(plan.manifest, record, record.read_finished());
  }

  // For one that was interrupted after it had written its manifest.
  void release(const DumpPlan& plan) {
    reading_.snapshot = plan.snapshot;
    keeper_.emplace(options_, reading_, plan.manifest.id).release();
  }

 private:
  bool keep_snapshot(const std::string& id) {
    if (options_.resume_within_seconds == 0) {
      return false;
    }
    std::string obstacle = "PostgreSQL keeps no snapshot";
    try {
      if (reading_.server == Server::kBaton) {
        keeper_.emplace(options_, reading_, id).hold();
        return true;
      }
    } catch (const ClientError& error) {
      keeper_.reset();
      obstacle = error.sqlstate == "42883" ? "this release keeps no snapshot" : error.what();
    }
    fmt::print(stderr, "note: if this dump is interrupted, it cannot be resumed: {}\n", obstacle);
    return false;
  }

  bool has_begun(const Manifest& manifest) const {
    const std::vector<std::string> files = options_.folder.depot().list("");
    return std::ranges::any_of(manifest.parts, [&](const Part& part) {
      return std::ranges::binary_search(files, part.file);
    });
  }

  // A failure before the first part leaves the folder empty, for another try.
  void finish(Manifest& manifest, ResumeRecord& record, const FinishedParts& finished) {
    try {
      copy_all(options_, reading_, manifest, &record, finished);
      record.settle(manifest, place_of(options_.folder));
      write_manifest(options_.folder, manifest);
    } catch (const std::exception&) {
      if (keeper_ && !options_.resume && !has_begun(manifest)) {
        keeper_->release();
        record.remove();
      } else if (keeper_) {
        fmt::print(stderr, "note: --resume goes on from here, while snapshot dump-{} is kept\n",
                   manifest.id);
      }
      throw;
    }
    if (keeper_) {
      keeper_->release();
    }
    record.remove();
    print_summary(manifest);
  }

  const DumpOptions& options_;
  Connection coordinator_;
  Reading reading_;
  std::optional<SnapshotKeeper> keeper_;
};

// A bucket may have lost the plan, if the record's removal had begun.
void tidy_finished_dump(const DumpOptions& options, ResumeRecord& record) {
  try {
    const DumpPlan plan = record.read_plan();
    DumpRun(options).release(plan);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "note: its snapshot has gone, or is left to expire: {}\n", error.what());
  }
  record.remove();
}

// Returns false if the folder has no dump to resume.
bool resume_dump(const DumpOptions& options) {
  std::optional<ResumeRecord> record;
  if (const std::optional<std::string> id = ResumeRecord::find(options.folder)) {
    record.emplace(options, *id);
  }
  if (has_manifest(options.folder)) {
    const Manifest manifest = read_manifest(options.folder);
    fmt::print(stderr, "note: {} already has a finished dump, of {}\n", options.folder.name(),
               manifest.time);
    if (record) {
      tidy_finished_dump(options, *record);
    }
    print_summary(manifest);
    return true;
  }
  if (!record) {
    FolderClaim::remove_if_alone(options.folder);
    return false;
  }
  DumpPlan plan = record->read_plan();
  if (choices_of(options) != plan.choices && choices_of(options) != choices_of({})) {
    throw std::runtime_error(
        "the dump there was begun with another format, snapshot or choice of tables; to resume it, "
        "give the same options or none");
  }
  DumpRun(options).resume(*record, std::move(plan));
  return true;
}

}  // namespace

void dump(const DumpOptions& options) {
  if (!options.join.empty()) {
    return join_dump(options);
  }
  if (!options.resume || !resume_dump(options)) {
    FolderClaim::require_empty(options.folder);
    DumpRun(options).start();
  }
}

}  // namespace baton::cli
