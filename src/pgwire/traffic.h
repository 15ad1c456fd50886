// What a server's clients have asked of it, for monitoring. Thread-safe.
//
// Each worker counts in cache lines of its own, so counting costs no traffic between cores.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

#include "base/clock.h"
#include "base/cpu.h"

namespace baton::pgwire {

class Traffic {
 public:
  // A request runs from its first byte to ReadyForQuery, and may hold several statements.
  static constexpr std::array<std::int64_t, 12> kBoundsMicroseconds = {
      250,    500,     1'000,   2'500,     5'000,      10'000,
      25'000, 100'000, 500'000, 2'500'000, 10'000'000, 60'000'000};

  enum Event : std::uint8_t { kError, kConflict, kFailedLogin, kTurnedAway, kEvents };

  template <typename Count>
  struct Counts {
    std::array<Count, kBoundsMicroseconds.size() + 1> requests{};  // By the first bound they meet.
    Count request_microseconds{};
    std::array<Count, kEvents> events{};
  };
  using Totals = Counts<std::uint64_t>;

  void count_request(Duration time);
  void count(Event event);
  Totals totals() const;

 private:
  struct alignas(kCacheLineBytes) Shard : Counts<std::atomic<std::uint64_t>> {};

  Shard& own_shard();

  std::array<Shard, 64> shards_;
};

}  // namespace baton::pgwire
