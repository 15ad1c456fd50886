// The chunks of a copy of a node's folder (pages/copy_chunks.h), for one who stores them as they
// are, followed by what a restore must know of it. Both ends block.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>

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
// Throws runtime::NetworkError, or SqlError if the node cannot be copied.
BackupFacts receive_backup(Channel& channel, absl::FunctionRef<void(std::string_view)> take_chunk);

}  // namespace baton::replication
