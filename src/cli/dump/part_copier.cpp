#include "cli/dump/part_copier.h"

#include <fmt/core.h>

#include <stdexcept>

#include "cli/client/parallel.h"
#include "cli/dump/key_ranges.h"
#include "cli/dump/part_file.h"
#include "cli/dump/session.h"
#include "cli/dump/source_choice.h"

namespace baton::cli {
namespace {

struct Worker {
  void run(const std::stop_token& stop) {
    while (Connection* session = sources.session()) {
      const std::optional<Assignment> assignment = supply.take(stop);
      if (!assignment) {
        return;
      }
      try {
        const Digest digest = copy_part(*session, assignment->part);
        if (record != nullptr) {
          record->note_finished(assignment->part.file, digest);
        }
        supply.finish(assignment->number, digest);
        sources.note_finished_part();
      } catch (const ClientError& error) {
        give_back(*assignment, error);
      }
    }
  }

  // Throws unless another node might succeed.
  void give_back(const Assignment& assignment, const ClientError& error) {
    const Part& part = assignment.part;
    if (error.sqlstate == "55P03") {
      throw gives_way(part);
    }
    if (!error.blames_node()) {
      throw std::runtime_error(fmt::format("reading {}: {}", part.table, error.what()));
    }
    progress.note(fmt::format("{} failed, so {} starts again elsewhere: {}", sources.node().text(),
                              part.file, error.what()));
    sources.note_failure(Clock::now() - last_heard);
    // A bucket has no unfinished file, and could apply a removal after the part is written.
    if (!options.folder.is_bucket()) {
      options.folder.depot().remove({part.file});
    }
    supply.give_back(assignment.number);
  }

  Digest copy_part(Connection& connection, const Part& part) {
    last_heard = Clock::now();
    PartWriter writer(options.folder, part, progress);
    const std::uint64_t sent =
        connection.copy_out(copy_statement(reading.server, part), [&](std::string_view row) {
          writer.append(row);
          last_heard = Clock::now();
        });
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
  const ResumeRecord* record;
  Progress& progress;
  SourceChoice sources;
  Clock::time_point last_heard;  // From the node of the part that is being copied.
};

}  // namespace

void copy_parts(const DumpOptions& options, const Reading& reading, PartSupply& supply,
                const ResumeRecord* record, Progress& progress) {
  run_workers(options.jobs, [&](std::size_t number, const std::stop_token& stop) {
    Worker{options, reading, supply, record, progress, {options, reading, number, progress}}.run(
        stop);
  });
}

std::runtime_error gives_way(const Part& part) {
  return std::runtime_error(fmt::format(
      "a schema change is waiting for {}, and the dump gives way; start again", part.table));
}

}  // namespace baton::cli
