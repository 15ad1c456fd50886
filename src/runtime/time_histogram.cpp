#include "runtime/time_histogram.h"

#include <algorithm>
#include <chrono>

#include "runtime/task.h"

namespace baton::runtime {

void TimeHistogram::add(Duration time) {
  const std::int64_t nanoseconds = std::max<std::int64_t>(0, time / std::chrono::nanoseconds(1));
  const auto* bound = std::ranges::find_if(  // Most are short, so this beats a binary search.
      kBoundsMicroseconds, [&](std::int64_t most) { return nanoseconds <= most * 1000; });
  Shard& shard = shards_[thread_index() % shards_.size()];
  shard.by_bound[bound - kBoundsMicroseconds.begin()].fetch_add(1, std::memory_order_relaxed);
  shard.nanoseconds.fetch_add(nanoseconds, std::memory_order_relaxed);
}

void TimeHistogram::add_to(Totals& totals) const {
  for (const Shard& shard : shards_) {
    std::ranges::transform(totals.by_bound, shard.by_bound, totals.by_bound.begin(), std::plus{});
    totals.nanoseconds += shard.nanoseconds;
  }
}

}  // namespace baton::runtime
