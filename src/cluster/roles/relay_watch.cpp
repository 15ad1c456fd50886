#include "cluster/roles/relay_watch.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <utility>

namespace baton::cluster {
namespace {

constexpr Duration kBetweenLooksAtRelay = std::chrono::milliseconds(25);
// Looks are counted, and not time, so that this node's own pause is not held against the relay.
constexpr int kStarvedLooks = 6;
constexpr int kStarvedLooksBeforeAnyLog = 40;

}  // namespace

RelayWatch::RelayWatch(const log::Log& log, std::function<Lsn()> awaited,
                       std::function<void()> leave)
    : thread_([&log, awaited = std::move(awaited),
               leave = std::move(leave)](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "relay watch");
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any stopped;
        const Lsn first = log.saved();
        Lsn saved = first;
        for (int starved = 0;
             starved < (saved == first ? kStarvedLooksBeforeAnyLog : kStarvedLooks);) {
          stopped.wait_for(lock, stop, kBetweenLooksAtRelay, [] { return false; });
          if (stop.stop_requested()) {
            return;
          }
          const Lsn before = std::exchange(saved, log.saved());
          starved = saved == before && awaited() > saved ? starved + 1 : 0;
        }
        leave();
      }) {}

}  // namespace baton::cluster
