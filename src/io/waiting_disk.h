// A disk that waits for room where another would fail for lack of it. Thread-safe.
//
// Reserving space, making a name and writing can all be repeated safely, so a full disk only looks
// hung until something is deleted. A failed sync still throws. Before it comes to that, allows()
// tells the node to refuse writes, which leaves a margin for rollbacks, cleanup and checkpoints.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>

#include "base/clock.h"
#include "io/devices.h"
#include "io/disk.h"

namespace baton::io {

// Returns false where `write` would have waited for room, or would have taken the disk's last
// megabytes. Those are left for the small files, without which nothing gives room back.
bool try_without_waiting(const std::function<void()>& write);
// Under that call, gives up if the disk is out of room. For whoever waits for another's write.
void give_up_if_out_of_room(const Disk& disk);

class WaitingDisk final : public Disk {
 public:
  static constexpr std::uint64_t kMarginBytes = io::kMarginBytes;

  // `free_bytes` is for the fuller device. It draws on the reserves (reserve.h) of `data_dir`, if
  // that is given.
  WaitingDisk(Disk& disk, std::function<std::uint64_t()> free_bytes, Path data_dir = {});

  // From now on a lack of room throws, also for those who are waiting.
  void stop_waiting() { may_wait_ = false; }

  bool allows(DiskUse use) const override;
  std::uint64_t measure_free(std::uint64_t promised) override;
  std::uint64_t promised() const { return promised_; }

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
  auto when_room(const Path& path, const Change& change);
  bool find_room_in_reserve(const Path& path, std::uint64_t lacking);
  void require_free(const Path& file, std::uint64_t bytes);
  std::uint64_t measure() const;

  Disk& disk_;
  const std::function<std::uint64_t()> free_bytes_;
  const Path data_dir_;
  std::mutex reserve_mutex_;
  std::atomic<bool> may_wait_ = true;
  std::atomic<int> waiting_ = 0;
  std::atomic<Deadline> given_up_until_{};  // A write that gave up counts as waiting until then.
  std::atomic<std::uint64_t> promised_ = 0;
  // When last measured, as it is whenever a file is made or grows.
  mutable std::atomic<Fullness> fullness_ = Fullness::kAmple;
};

}  // namespace baton::io
