#include "cli/dump/part_copier.h"

#include <fmt/core.h>

#include <stdexcept>

#include "cli/client/parallel.h"
#include "cli/dump/key_ranges.h"
#include "cli/dump/part_file.h"
#include "cli/dump/session.h"

namespace baton::cli {
namespace {

struct Worker {
  // Returns false if the node failed, and true when there is nothing more to do.
  bool work_on(const Address& node, const std::stop_token& stop) const {
    std::optional<Connection> connection;
    try {
      connection.emplace(options.conninfo, node, std::chrono::seconds(options.patience_seconds));
      use_dump_settings(*connection);
      if (reading.server == Server::kBaton) {
        connection->query("SET baton.as_stored = on");
      }
      connection->begin_in_snapshot(reading.snapshot);
    } catch (const ClientError& error) {
      progress.note(fmt::format("cannot use {}: {}", node.text(), error.what()));
      return false;
    }
    while (const std::optional<Assignment> assignment = supply.take(stop)) {
      const Part& part = assignment->part;
      try {
        supply.finish(assignment->number, copy_part(*connection, part));
      } catch (const ClientError& error) {
        if (error.sqlstate == "55P03") {
          throw std::runtime_error(
              fmt::format("a schema change is waiting for {}, and the dump gives way; start again",
                          part.table));
        }
        if (!error.blames_node()) {
          throw std::runtime_error(fmt::format("reading {}: {}", part.table, error.what()));
        }
        progress.note(fmt::format("{} failed, so {} starts again elsewhere: {}", node.text(),
                                  part.file, error.what()));
        // A bucket has no unfinished file, and could apply a removal after the part is written.
        if (!options.folder.is_bucket()) {
          options.folder.depot().remove({part.file});
        }
        supply.give_back(assignment->number);
        return false;
      }
    }
    return true;
  }

  Digest copy_part(Connection& connection, const Part& part) const {
    PartWriter writer(options.folder, part, progress);
    const std::uint64_t sent = connection.copy_out(
        copy_statement(reading.server, part), [&](std::string_view row) { writer.append(row); });
    Digest digest = writer.finish();
    if (digest.rows != sent) {
      throw std::runtime_error(fmt::format("the server counted {} rows of {}, but {} arrived", sent,
                                           part.table, digest.rows));
    }
    return digest;
  }

  const DumpOptions& options;
  const Reading& reading;
  PartSupply& supply;
  Progress& progress;
};

}  // namespace

void copy_parts(const DumpOptions& options, const Reading& reading, PartSupply& supply,
                Progress& progress) {
  const Worker worker{options, reading, supply, progress};
  const std::vector<Address>& sources = reading.sources;
  run_workers(options.jobs, [&](std::size_t number, const std::stop_token& stop) {
    for (std::size_t turn = 0; turn < sources.size(); ++turn) {
      if (worker.work_on(sources[(number + turn) % sources.size()], stop)) {
        return;
      }
    }
    worker.work_on(reading.exporter, stop);
  });
}

}  // namespace baton::cli
