// A log with no content, which is synced and sent as Baton's is.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <string>

#include "link.h"

namespace baton::probe {

// A file that is written round and round, so that a sync never waits for the file system.
class LogFile {
 public:
  explicit LogFile(const std::string& folder);
  void sync_to(std::uint64_t end);

 private:
  const int fd_;
  std::uint64_t end_ = 0;
};

// Syncs what the primary sends, and acknowledges it, until the primary has gone.
void vote(Link& primary, LogFile& file);

// The primary's. A commit is saved once it is synced here and on one voter. Thread-safe, and never
// destroyed.
class BlankLog {
 public:
  BlankLog(LogFile& file, std::list<Link>& voters, std::chrono::microseconds spacing,
           std::function<void()> saved_moved);

  // Returns where the bytes end.
  std::uint64_t append(std::uint64_t bytes);
  std::uint64_t saved() const { return saved_; }

 private:
  [[noreturn]] void write_batches(LogFile& file, std::list<Link>& voters,
                                  std::chrono::microseconds spacing);
  void read_votes(Link& voter);
  void advance(std::uint64_t& position, std::uint64_t to);

  const std::function<void()> saved_moved_;
  std::atomic<std::uint64_t> appended_ = 0;
  std::atomic<std::uint64_t> saved_ = 0;
  std::mutex mutex_;  // Guards the rest.
  std::uint64_t synced_ = 0;
  std::uint64_t voted_ = 0;
};

}  // namespace baton::probe
