#include "io/traffic.h"

#include <array>
#include <atomic>

#include "base/cpu.h"
#include "base/ids.h"

namespace baton::io {
namespace {

struct alignas(kCacheLineBytes) TrafficOfKind {
  const std::string_view requests_name;
  const std::string_view bytes_name;
  std::atomic<std::uint64_t> requests = 0;
  std::atomic<std::uint64_t> bytes = 0;
};

constinit std::array<TrafficOfKind, raw(Traffic::kSyncedWrite) + 1> traffic_by_kind{{
    {"disk_short_reads", "disk_short_read_bytes"},
    {"disk_long_reads", "disk_long_read_bytes"},
    {"disk_bulk_reads", "disk_bulk_read_bytes"},
    {"disk_blocking_reads", "disk_blocking_read_bytes"},
    {"disk_writes", "disk_write_bytes"},
    {"disk_synced_writes", "disk_synced_write_bytes"},
}};

}  // namespace

void note_traffic(Traffic kind, std::size_t bytes) {
  TrafficOfKind& traffic = traffic_by_kind[raw(kind)];
  traffic.requests.fetch_add(1, std::memory_order_relaxed);
  traffic.bytes.fetch_add(bytes, std::memory_order_relaxed);
}

std::map<std::string_view, std::uint64_t> traffic_by_name() {
  std::map<std::string_view, std::uint64_t> counters;
  for (const TrafficOfKind& traffic : traffic_by_kind) {
    counters[traffic.requests_name] = traffic.requests;
    counters[traffic.bytes_name] = traffic.bytes;
  }
  return counters;
}

}  // namespace baton::io
