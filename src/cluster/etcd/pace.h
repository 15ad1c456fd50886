// How often a replica that does not vote may ask etcd or the primary for something. The pauses grow
// with the cluster, so that all its replicas together ask at a bounded rate.
#pragma once

#include <chrono>
#include <cstddef>
#include <random>

#include "base/clock.h"

namespace baton::cluster {

// From half to one and a half times as long, so that replicas that started together drift apart.
inline Duration roughly(Duration pause) {
  thread_local std::minstd_rand random(std::random_device{}());
  return pause / 2 +
         Duration(std::uniform_int_distribution<Duration::rep>(0, pause.count())(random));
}

// All members together then make about `total` requests a second.
inline Duration pause_for_rate(std::size_t members, std::size_t total) {
  return roughly(Duration(std::chrono::seconds(members)) / total);
}

inline constexpr std::size_t kIdleReadsPerSecond = 50;      // Of etcd, while they follow.
inline constexpr std::size_t kUrgentReadsPerSecond = 500;   // Of etcd, while they cannot.
inline constexpr std::size_t kMemberRowsPerSecond = 5'000;  // In whole lists of members.
inline constexpr std::size_t kCallsPerSecond = 1'000;       // To a primary that is new or away.

}  // namespace baton::cluster
