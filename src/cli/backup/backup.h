// The `baton backup` commands (docs/backups.md).
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "server/config.h"

namespace baton::cli {

// From the node that is named, or else from the one that commits depend on least.
void take_backup(const server::Config& any_node, const std::string& node,
                 const server::Place& place, bool is_incremental);

// Reads every backup, and all log after the oldest. Throws at the first thing that is wrong.
void verify_backups(const server::Place& place);

// Removes all but the newest backups, and log that only those needed, once the rest is verified.
void prune_backups(const server::Place& place, std::size_t keep);

struct PointInTime {
  server::Place vault;
  std::filesystem::path data_dir;
  std::string time;  // With neither of these, everything that the vault has.
  std::string position;
  std::uint64_t memory_bytes = 0;  // Zero to go by the backup and the machine.
  // For a cluster with page servers: a voter's folder, or that of one server of so many, as "2/8".
  bool without_pages = false;
  std::string page_server;
};

// Makes a data folder of a new cluster. One that is cut short never opens.
void restore_backup(const PointInTime& options);

}  // namespace baton::cli
