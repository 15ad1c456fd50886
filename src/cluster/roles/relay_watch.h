// Takes a page server away from a relay that has stopped, long before the line would time out.
//
// The relay may hold the other copy of a shard. Then neither could lend a page that has changed
// since, and commits would wait. So the sign is a question that waits for log which does not come.
#pragma once

#include <functional>
#include <thread>

#include "base/ids.h"
#include "log/log.h"

namespace baton::cluster {

class RelayWatch {
 public:
  // The functions run on its own thread. `awaited` gives the furthest position that a question is
  // waiting for, and `leave` runs at most once.
  RelayWatch(const log::Log& log, std::function<Lsn()> awaited, std::function<void()> leave);

 private:
  std::jthread thread_;
};

}  // namespace baton::cluster
