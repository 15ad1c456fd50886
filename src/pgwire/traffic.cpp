#include "pgwire/traffic.h"

#include <algorithm>

#include "runtime/task.h"

namespace baton::pgwire {

Traffic::Shard& Traffic::own_shard() { return shards_[runtime::thread_index() % shards_.size()]; }

void Traffic::count_request(Duration time) {
  const std::int64_t microseconds = std::chrono::ceil<std::chrono::microseconds>(time).count();
  const auto* bound = std::ranges::lower_bound(kBoundsMicroseconds, microseconds);
  Shard& shard = own_shard();
  shard.requests[bound - kBoundsMicroseconds.begin()].fetch_add(1, std::memory_order_relaxed);
  shard.request_microseconds.fetch_add(microseconds, std::memory_order_relaxed);
}

void Traffic::count(Event event) {
  own_shard().events[event].fetch_add(1, std::memory_order_relaxed);
}

Traffic::Totals Traffic::totals() const {
  Totals totals;
  for (const Shard& shard : shards_) {
    std::ranges::transform(totals.requests, shard.requests, totals.requests.begin(), std::plus{});
    std::ranges::transform(totals.events, shard.events, totals.events.begin(), std::plus{});
    totals.request_microseconds += shard.request_microseconds;
  }
  return totals;
}

}  // namespace baton::pgwire
