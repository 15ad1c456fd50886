// A copy of a node's folder for an operator, followed by what a restore must know of it.
// Both ends block on the disk.
#pragma once

#include <cstdint>
#include <filesystem>

#include "replication/channel.h"
#include "txn/store.h"

namespace baton::replication {

inline constexpr const char* kArchiveSlot = "baton_archive";

struct BackupFacts {
  std::uint64_t cluster = 0;
  Lsn end{};  // The number that clients know the end of its log by.
  // Of its last commit, or of its own start if it has none. Microseconds since 1970.
  std::int64_t time = 0;
  bool has_archive = false;  // The cluster was archiving its log.
};

void send_backup(txn::Store& store, Channel& channel);
// The folder is whole and durable on return.
BackupFacts receive_backup(Channel& channel, const std::filesystem::path& folder);

}  // namespace baton::replication
