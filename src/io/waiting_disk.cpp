#include "io/waiting_disk.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <csignal>
#include <thread>

#include "base/error.h"
#include "io/background.h"

namespace baton::io {
namespace {

constexpr auto kRetryInterval = std::chrono::milliseconds(100);

// A node that is still starting has blocked its signals, and is not yet waiting for them.
bool is_told_to_end() {
  sigset_t pending{};
  sigpending(&pending);
  return sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGINT) == 1;
}

}  // namespace

// An error reads as endless room. Whatever caused it will fail a write too.
std::uint64_t free_bytes_at(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::space(path, ignored).available;
}

template <typename Change>
auto WaitingDisk::when_room(const Change& change) {
  bool waits = false;
  const absl::Cleanup stops_waiting = [&] {
    if (waits) {
      --waiting_;
    }
  };
  while (true) {
    try {
      return change();
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDiskFull) {
        throw;
      }
      if (!may_wait_ || is_told_to_end()) {
        throw GaveUpOnRoom(error);
      }
      if (!std::exchange(waits, true) && ++waiting_ == 1) {
        spdlog::error("waiting for room: {}", error.message);
      }
    }
    measure();
    std::this_thread::sleep_for(kRetryInterval);
  }
}

class WaitingDisk::WaitingFile final : public File {
 public:
  WaitingFile(WaitingDisk& disk, std::unique_ptr<File> file)
      : disk_(disk), file_(std::move(file)) {}

  int descriptor() const override { return file_->descriptor(); }
  void read(std::uint64_t offset, std::span<char> blocks) override { file_->read(offset, blocks); }
  void write(std::uint64_t offset, std::span<const char> blocks) override {
    disk_.when_room([&] { file_->write(offset, blocks); });
  }
  void write_and_sync(std::uint64_t offset, std::span<const char> blocks) override {
    disk_.when_room([&] { file_->write_and_sync(offset, blocks); });
  }
  void sync() override { file_->sync(); }
  std::uint64_t size() override { return file_->size(); }
  void resize(std::uint64_t bytes) override {
    disk_.when_room([&] { file_->resize(bytes); });
    disk_.measure();
  }
  bool try_lock() override { return file_->try_lock(); }

 private:
  WaitingDisk& disk_;
  std::unique_ptr<File> file_;
};

WaitingDisk::WaitingDisk(Disk& disk, std::function<std::uint64_t()> free_bytes)
    : disk_(disk), free_bytes_(std::move(free_bytes)) {}

// It takes twice the margin to end, so that recycling one file does not let writes in and out.
bool WaitingDisk::measure() {
  const bool full = waiting_ > 0 || free_bytes_() < (full_ ? 2 : 1) * kMarginBytes;
  if (full_.exchange(full) != full) {
    full ? spdlog::error("the disk is full") : spdlog::info("the disk has room again");
  }
  return full;
}

std::unique_ptr<File> WaitingDisk::open(const Path& file, Create create) {
  auto opened = when_room([&] { return disk_.open(file, create); });
  if (create == Create::kIfMissing) {
    measure();
  }
  return std::make_unique<WaitingFile>(*this, std::move(opened));
}

void WaitingDisk::rename(const Path& from, const Path& to) {
  when_room([&] { disk_.rename(from, to); });
}

void WaitingDisk::create_folder(const Path& folder) {
  when_room([&] { disk_.create_folder(folder); });
}

}  // namespace baton::io
