// Removes files a few megabytes at a time, on its own thread. Thread-safe.
//
// A file system that discards freed blocks holds up every sync on the disk while it does, so
// removing a large file at once would stall commits.
#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "base/thread_mutex.h"
#include "io/background.h"
#include "io/disk.h"

namespace baton::io {

class Remover {
 public:
  explicit Remover(Disk& disk);
  // Leaves the rest, so the owner adds them again at its next start.
  ~Remover();

  // After a crash the file may be there at any length, so its name must already mean nothing.
  void add(std::filesystem::path file);

 private:
  std::optional<std::filesystem::path> take();
  Duration pause();
  void run();
  void remove(const std::filesystem::path& path);

  Disk& disk_;
  ThreadMutex mutex_;
  std::deque<std::filesystem::path> files_ GUARDED_BY_LOCK(mutex_);
  std::atomic<bool> stopping_ = false;
  Doorbell doorbell_;
  std::jthread thread_;
};

}  // namespace baton::io
