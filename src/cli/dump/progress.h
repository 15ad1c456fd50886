// Shows on standard error how far a dump or a restore has come. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <thread>

#include "base/clock.h"

namespace baton::cli {

// A terminal gets one line that is redrawn; anything else gets a new line every few seconds.
class Progress {
 public:
  enum class Unit : bool { kParts, kSteps };  // Steps have no bytes.

  // `parts` is zero if their number is not known.
  Progress(std::string activity, std::size_t parts, Unit unit = Unit::kParts);
  ~Progress();

  void add_bytes(std::uint64_t bytes) { bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  void finish_part() { finished_parts_.fetch_add(1, std::memory_order_relaxed); }
  void redo_part() { finished_parts_.fetch_sub(1, std::memory_order_relaxed); }
  // Prints a line of its own.
  void note(const std::string& text) const;

 private:
  void show(bool last) const;
  void keep_showing(const std::stop_token& stop) const;

  const std::string activity_;
  const std::size_t parts_;
  const Unit unit_;
  const bool terminal_;
  const Clock::time_point started_ = Clock::now();
  std::atomic<std::uint64_t> bytes_ = 0;
  std::atomic<std::size_t> finished_parts_ = 0;
  std::jthread thread_;
};

}  // namespace baton::cli
