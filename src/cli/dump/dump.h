// `baton dump`: copies one snapshot of a database into a folder, with many sessions at once.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/dump/dump_folder.h"
#include "cli/dump/selection.h"

namespace baton::cli {

struct DumpOptions {
  std::string conninfo;
  DumpFolder folder;
  std::size_t jobs = 4;
  std::uint64_t part_rows = 100'000;
  bool discover = true;  // Ask the cluster for its replicas, unless `conninfo` names only those.
  std::string snapshot;  // A token to read from, in place of a new snapshot.
  // Makes the parts smaller. It is off because it costs the workers CPU, and plain parts can be fed
  // straight to COPY. Use it when the disk is the limit (journal/off-by-default.md).
  bool schema_only = false;
  bool compress = false;
  std::string format = "copy";  // Or "csv". It goes into the parts' names.
  Selection selection;
  std::vector<std::string> leave_out;  // As omissions.h names them.
  std::filesystem::path leave_out_file;
  unsigned patience_seconds = 60;  // A node or machine that is silent for this long is given up.
  // Finishes the dump that the folder has, if any. One can be resumed for about this long after it
  // was interrupted, and with zero not at all.
  bool resume = false;
  unsigned resume_within_seconds = 2 * 60 * 60;
  // For a dump on several machines (crew.h). Both are addresses.
  std::string listen;
  std::size_t machines = 1;  // With `listen`: how many to wait for, counting this one.
  std::string join;

  // For a query that may wait for PostgreSQL's locks, or read long before it answers.
  std::chrono::seconds planning_patience() const {
    return 10 * std::chrono::seconds(patience_seconds);
  }
};

// Throws unless the dump is whole and durable.
void dump(const DumpOptions& options);

}  // namespace baton::cli
