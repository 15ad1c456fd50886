// Tells when a publisher would send a backlog faster if it were left unread for a moment.
//
// PostgreSQL flushes each message, and while the window is open it spends half its time on making a
// packet of each. Once that is shut it only appends them to its socket, and they come in large
// packets for as long as any wait there. See journal/subscriptions.md.
#pragma once

#include <cstdint>

#include "stream/publisher.h"

namespace baton::stream {

class TrickleWatch {
 public:
  // Keeps the window from growing, if this is a PostgreSQL that is near enough.
  explicit TrickleWatch(const Publisher& publisher);

  // Whether it is such a one, and its packets since the last call were small.
  bool has_trickled();

 private:
  const Publisher& publisher_;
  bool is_narrowed_;
  std::uint64_t bytes_ = 0;
  std::uint32_t packets_ = 0;
};

}  // namespace baton::stream
