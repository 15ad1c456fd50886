#include "io/waiting_disk.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <thread>

#include "base/error.h"
#include "io/background.h"
#include "io/reserve.h"

namespace baton::io {
namespace {

constexpr auto kRetryInterval = std::chrono::milliseconds(100);
// Whoever gave up tries again several times within this.
constexpr auto kGivenUpLasts = std::chrono::milliseconds(500);

// No more than a start gets from the reserve, since recovery must store again all that it had.
constexpr std::uint64_t kLastBytes = 2 << 20;

// A lack of room whose size is known.
struct Shortfall : SqlError {
  Shortfall(std::uint64_t growth, std::uint64_t lacking)
      : SqlError(sqlstate::kDiskFull, "could not make a file {} bytes longer", growth),
        bytes(lacking) {}

  std::uint64_t bytes;
};

struct WouldWait {};
thread_local bool is_impatient = false;

// A node that is still starting has blocked its signals, and is not yet waiting for them.
bool is_told_to_end() {
  sigset_t pending{};
  sigpending(&pending);
  return sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGINT) == 1;
}

}  // namespace

bool try_without_waiting(const std::function<void()>& write) {
  const absl::Cleanup restores = [was = std::exchange(is_impatient, true)] { is_impatient = was; };
  try {
    write();
    return true;
  } catch (const WouldWait&) {
    return false;
  }
}

void give_up_if_out_of_room(const Disk& disk) {
  if (is_impatient && disk.is_out_of_room()) {
    throw WouldWait{};
  }
}

template <typename Change>
auto WaitingDisk::when_room(const Path& path, const Change& change) {
  bool waits = false;
  const absl::Cleanup stops_waiting = [&] {
    if (waits) {
      --waiting_;
    }
  };
  while (true) {
    std::uint64_t lacking = 0;
    try {
      try {
        return change();
      } catch (const Shortfall& shortfall) {
        lacking = shortfall.bytes;
        throw;
      }
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDiskFull) {
        throw;
      }
      if (!data_dir_.empty() && release_replays_room(device_of(data_dir_, path))) {
        continue;
      }
      if (!may_wait_ || is_told_to_end()) {
        throw GaveUpOnRoom(error);
      }
      if (!waits && !is_out_of_room()) {
        spdlog::error("waiting for room: {}", error.message);
      }
      if (is_impatient) {
        given_up_until_ = after(kGivenUpLasts);
        measure();
        throw WouldWait{};
      }
      waiting_ += std::exchange(waits, true) ? 0 : 1;
    }
    measure();
    if (!find_room_in_reserve(path, lacking)) {
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
}

bool WaitingDisk::find_room_in_reserve(const Path& path, std::uint64_t lacking) {
  const std::scoped_lock lock(reserve_mutex_);
  return !data_dir_.empty() && draw_on_reserve(device_of(data_dir_, path), lacking);
}

class WaitingDisk::WaitingFile final : public File {
 public:
  WaitingFile(WaitingDisk& disk, Path path, std::unique_ptr<File> file)
      : disk_(disk), path_(std::move(path)), file_(std::move(file)) {}

  int descriptor() const override { return file_->descriptor(); }
  bool can_read_sectors() const override { return file_->can_read_sectors(); }
  bool can_write_sectors() const override { return file_->can_write_sectors(); }
  void read(std::uint64_t offset, std::span<char> blocks) override { file_->read(offset, blocks); }
  void write(std::uint64_t offset, std::span<const char> blocks) override {
    disk_.when_room(path_, [&] { file_->write(offset, blocks); });
  }
  void write_and_sync(std::uint64_t offset, std::span<const char> blocks) override {
    disk_.when_room(path_, [&] { file_->write_and_sync(offset, blocks); });
  }
  void sync() override { file_->sync(); }
  std::uint64_t size() override { return file_->size(); }
  void resize(std::uint64_t bytes) override {
    disk_.when_room(path_, [&] {
      disk_.require_free(path_, bytes - std::min(bytes, file_->size()));
      file_->resize(bytes);
    });
    disk_.measure();
  }
  bool try_lock() override { return file_->try_lock(); }

 private:
  WaitingDisk& disk_;
  const Path path_;
  std::unique_ptr<File> file_;
};

WaitingDisk::WaitingDisk(Disk& disk, std::function<std::uint64_t()> free_bytes, Path data_dir)
    : disk_(disk), free_bytes_(std::move(free_bytes)), data_dir_(std::move(data_dir)) {}

// A file system that fails to reserve space may keep the part that it could, and leave none.
void WaitingDisk::require_free(const Path& file, std::uint64_t bytes) {
  if (bytes == 0) {
    return;
  }
  const std::uint64_t needed = bytes + (is_impatient ? kLastBytes : 0);
  std::uint64_t free = free_bytes_();
  if (devices_of(data_dir_).size() > 1) {
    free = free_bytes_at(file.parent_path());
  }
  if (free < needed) {
    throw Shortfall(bytes, needed - free);
  }
}

// Room that has come back should show at once.
bool WaitingDisk::allows(DiskUse use) const {
  const Fullness limit = refused_from(use);
  if (limit == Fullness::kFull && fullness_.load(std::memory_order_relaxed) >= limit) [[unlikely]] {
    measure();
  }
  return fullness_.load(std::memory_order_relaxed) < limit;
}

std::uint64_t WaitingDisk::measure_free(std::uint64_t promised) {
  promised_ = promised;
  const std::uint64_t free = measure();
  if (!data_dir_.empty() && fullness_ < Fullness::kFull) {
    const std::scoped_lock lock(reserve_mutex_);
    fill_reserve(data_dir_);
  }
  return free;
}

std::uint64_t WaitingDisk::measure() const {
  const DiskFacts facts{std::min(free_bytes_(), kEndlessBytes), promised_,
                        waiting_ > 0 || Clock::now() < given_up_until_.load()};
  const Fullness now = fullness_of(facts, fullness_);
  if (const bool full = now >= Fullness::kFull;
      (fullness_.exchange(now) >= Fullness::kFull) != full) {
    full ? spdlog::error("the disk is full") : spdlog::info("the disk has room again");
  }
  return facts.free;
}

std::unique_ptr<File> WaitingDisk::open(const Path& file, Create create) {
  auto opened = when_room(file, [&] { return disk_.open(file, create); });
  if (create == Create::kIfMissing) {
    measure();
  }
  return std::make_unique<WaitingFile>(*this, file, std::move(opened));
}

void WaitingDisk::rename(const Path& from, const Path& to) {
  when_room(to, [&] { disk_.rename(from, to); });
}

void WaitingDisk::create_folder(const Path& folder) {
  when_room(folder, [&] { disk_.create_folder(folder); });
}

}  // namespace baton::io
