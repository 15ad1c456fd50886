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

  // Parts overlap by the longest record, so every record lies whole in the part where it starts.
  struct Part {
    Lsn start;
    std::unique_ptr<io::Mapping> bytes;
    std::future<void> reading;  // Last, so that it ends before the bytes go.
  };
  using Parts = std::deque<Part>;

  // Nothing before `end` may change any more. Any `kept` parts are another's from the same place.
  ReadAhead(const Segments& segments, Lsn from, Lsn end, Parts kept = {});

  // Keeps the parts that it passes, until they take so much memory.
  void keep_first(std::size_t bytes);
  Parts take_kept() { return std::move(kept_); }

  // The log from `position` on: at least the longest record's worth, or nothing if the end is too
  // near for that. Positions must not go back, and the bytes are valid until the next call.
  std::string_view at(Lsn position);

 private:
  void start_reading(std::unique_ptr<io::Mapping> bytes);

  const Segments& segments_;
  const Lsn end_;
  Lsn next_;  // Where the next part starts.
  Parts parts_;
  Parts kept_;
  std::size_t most_kept_ = 0;
};

}  // namespace baton::log
