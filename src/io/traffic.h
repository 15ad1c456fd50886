// How many requests and bytes this process has given its disks, by kind. Thread-safe.
//
// These are requests as the kernel gets them: neighbours that were joined count once, with the gaps
// between them. Temporary files and the text log are left out.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string_view>

namespace baton::io {

enum class Traffic : std::uint8_t {
  kShortRead,  // These three go through a thread's queue, for each kind of work that it ranks.
  kLongRead,
  kBulkRead,
  kBlockingRead,  // As of the log, or for a backup.
  kWrite,
  kSyncedWrite,  // It returns once it is durable, as the log's do.
};

// Counts one request. Never waits.
void note_traffic(Traffic kind, std::size_t bytes);
// Two counters for each kind, under the names that operators see.
std::map<std::string_view, std::uint64_t> traffic_by_name();

}  // namespace baton::io
