// How far one phase of a task's long work has come, for others to see. It is shown for as long as
// it lives, unless the same task makes another meanwhile. Any task may add to it.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/clock.h"

namespace baton::runtime {

class Task;

class Progress {
 public:
  // The texts are constants.
  struct Phase {
    std::string_view name;
    std::string_view unit;
    std::uint64_t total = 0;    // It may be an estimate.
    std::uint64_t subject = 0;  // For the caller, such as a table's number.
  };
  struct Report : Phase {
    std::uint64_t done = 0;  // At most the total.
    std::optional<Duration> time_left;
  };

  explicit Progress(const Phase& phase);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  void add(std::uint64_t amount) { done_.fetch_add(amount, std::memory_order_relaxed); }
  std::uint64_t done() const { return done_.load(std::memory_order_relaxed); }

  static std::optional<Report> of(const Task& task);

 private:
  const Phase phase_;
  const Task& task_;
  const Deadline began_ = Clock::now();
  std::atomic<std::uint64_t> done_ = 0;
};

}  // namespace baton::runtime
