// Reads a long stretch of old log in order, with several reads in flight, so that its user seldom
// waits for the disk. For one thread, which must keep that log from being recycled.
#pragma once

#include <cstddef>
#include <deque>
#include <future>
#include <memory>
#include <string_view>

#include "base/ids.h"
#include "io/memory.h"
#include "log/segments.h"

namespace baton::log {

class ReadAhead {
 public:
  // Less log than this is read as quickly without.
  static constexpr std::size_t kLeastBytes = 8 << 20;

  // Nothing before `end` may change any more.
  ReadAhead(const Segments& segments, Lsn from, Lsn end);

  // The log from `position` on: at least the longest record's worth, or nothing if the end is too
  // near for that. Positions must not go back, and the bytes are valid until the next call.
  std::string_view at(Lsn position);

 private:
  // Parts overlap by the longest record, so every record lies whole in the part where it starts.
  struct Part {
    Lsn start;
    std::unique_ptr<io::Mapping> bytes;
    std::future<void> reading;  // Last, so that it ends before the bytes go.
  };

  void start_reading(std::unique_ptr<io::Mapping> bytes);

  const Segments& segments_;
  const Lsn end_;
  Lsn next_;  // Where the next part starts.
  std::deque<Part> parts_;
};

}  // namespace baton::log
