// A disk that waits for room where another would fail for lack of it. Thread-safe.
//
// Reserving space, making a name and writing can all be repeated safely, so a full disk only looks
// hung until something is deleted. A failed sync still throws. Before it comes to that, is_full()
// tells the node to refuse writes, which leaves a margin for rollbacks, cleanup and checkpoints.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "io/disk.h"

namespace baton::io {

// For the file system that holds `path`.
std::uint64_t free_bytes_at(const std::filesystem::path& path);

class WaitingDisk final : public Disk {
 public:
  static constexpr std::uint64_t kMarginBytes = 64 << 20;

  WaitingDisk(Disk& disk, std::function<std::uint64_t()> free_bytes);

  // From now on a lack of room throws, also for those who are waiting.
  void stop_waiting() { may_wait_ = false; }

  bool is_full() override { return full_.load(std::memory_order_relaxed) && measure(); }

  std::unique_ptr<File> open(const Path& file, Create create) override;
  bool exists(const Path& path) override { return disk_.exists(path); }
  std::vector<std::string> list(const Path& folder) override { return disk_.list(folder); }
  void rename(const Path& from, const Path& to) override;
  void remove(const Path& path) override { disk_.remove(path); }
  void create_folder(const Path& folder) override;
  void sync_folder(const Path& folder) override { disk_.sync_folder(folder); }

 private:
  class WaitingFile;

  template <typename Change>
  auto when_room(const Change& change);
  bool measure();

  Disk& disk_;
  const std::function<std::uint64_t()> free_bytes_;
  std::atomic<bool> may_wait_ = true;
  std::atomic<int> waiting_ = 0;
  std::atomic<bool> full_ =
      false;  // When last measured, as it is whenever a file is made or grows.
};

}  // namespace baton::io
