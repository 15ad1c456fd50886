// Counts lengths of time, for monitoring. Thread-safe.
//
// Each worker counts in cache lines of its own, so counting costs no traffic between cores.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <numeric>

#include "base/clock.h"
#include "base/cpu.h"

namespace baton::runtime {

class TimeHistogram {
 public:
  static constexpr std::array<std::int64_t, 12> kBoundsMicroseconds = {
      250,    500,     1'000,   2'500,     5'000,      10'000,
      25'000, 100'000, 500'000, 2'500'000, 10'000'000, 60'000'000};

  template <typename Count>
  struct Counts {
    std::array<Count, kBoundsMicroseconds.size() + 1> by_bound{};  // The first one that they meet.
    Count nanoseconds{};
  };
  struct Totals : Counts<std::uint64_t> {
    std::uint64_t count() const { return std::reduce(by_bound.begin(), by_bound.end()); }
  };

  void add(Duration time);
  void add_to(Totals& totals) const;

 private:
  struct alignas(kCacheLineBytes) Shard : Counts<std::atomic<std::uint64_t>> {};

  std::array<Shard, 64> shards_;
};

}  // namespace baton::runtime
