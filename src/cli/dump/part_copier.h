// One machine's dump workers: they read parts from whichever nodes will import the snapshot, and
// write them into a folder on that machine.
#pragma once

#include <optional>
#include <stdexcept>
#include <stop_token>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/dump.h"
#include "cli/dump/manifest.h"
#include "cli/dump/progress.h"
#include "cli/dump/resume_record.h"
#include "cli/dump/session.h"

namespace baton::cli {

// Where a dump's snapshot can be read.
struct Reading {
  std::string snapshot;
  std::vector<Address> sources;
  Address exporter;  // The last resort.
  Server server = Server::kBaton;
};

struct Assignment {
  std::size_t number = 0;
  Part part;
};

// Where one machine's workers get their parts. Thread-safe.
class PartSupply {
 public:
  virtual ~PartSupply() = default;

  // Empty once every part of the dump is finished, or `stop` is requested. A worker with nothing to
  // do waits until then, rather than leave: it may hold the last usable import of the snapshot when
  // another worker's node dies.
  virtual std::optional<Assignment> take(const std::stop_token& stop) = 0;
  virtual void finish(std::size_t number, const Digest& digest) = 0;
  virtual void give_back(std::size_t number) = 0;
};

// Returns once the supply ends, or no worker can reach the snapshot any more. Each worker chooses
// its nodes as source_choice.h says. There is no `record` if the dump cannot be resumed.
void copy_parts(const DumpOptions& options, const Reading& reading, PartSupply& supply,
                const ResumeRecord* record, Progress& progress);

// For a session that PostgreSQL has refused the part's lock with 55P03.
std::runtime_error gives_way(const Part& part);

}  // namespace baton::cli
