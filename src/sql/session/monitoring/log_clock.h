// Remembers when a primary's saved log reached each position, so that a replica's lag can be given
// as a time. A thread of its own looks, which costs commits nothing. Thread-safe.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "txn/store.h"

namespace baton::sql {

class LogClock {
 public:
  explicit LogClock(txn::Store& store);

  // For how long the log has been past `position`. It may be one look too short.
  Duration lag_of(Lsn position);

 private:
  struct Sighting {
    Lsn saved;
    Deadline time;
  };

  void watch(txn::Store& store, const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::vector<Sighting> sightings_;
  std::jthread thread_;
};

}  // namespace baton::sql
