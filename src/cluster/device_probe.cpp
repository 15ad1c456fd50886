#include "cluster/device_probe.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "base/error.h"
#include "io/devices.h"
#include "io/disk.h"
#include "io/memory.h"
#include "runtime/thread.h"

namespace baton::cluster {
namespace {

// It only reads, since the log's folder may be moved or removed meanwhile.
void probe_log_device(const std::filesystem::path& dir, std::span<char> block) try {
  if (const std::filesystem::path log = io::devices_of(dir).back(); log != dir) {
    io::system_disk().open(log / "control", io::Disk::Create::kNo)->read(0, block);
  }
} catch (const SqlError& error) {
  spdlog::debug("the log's device answers, with an error: {}", error.message);
}

}  // namespace

DeviceProbe::DeviceProbe(const std::filesystem::path& dir)
    : file_(dir / "probe"), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void DeviceProbe::run(const std::stop_token& stop) {
  constexpr std::chrono::milliseconds kBetweenProbes{500};
  runtime::describe_thread("device probe");
  const io::Mapping block(io::kBlockBytes);
  std::unique_ptr<io::File> file;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (std::condition_variable_any never; !stop.stop_requested();
       never.wait_for(lock, stop, kBetweenProbes, [] { return false; })) {
    if (!is_wanted_.exchange(false)) {
      continue;
    }
    try {
      if (!file) {
        file = io::system_disk().open(file_, io::Disk::Create::kIfMissing);
      }
      file->write_and_sync(0, block.first(io::kBlockBytes));
      file->read(0, block.first(io::kBlockBytes));
    } catch (const SqlError& error) {
      spdlog::debug("the data device answers, with an error: {}", error.message);
    }
    probe_log_device(file_.parent_path(), block.first(io::kBlockBytes));
    ++count_;
  }
}

}  // namespace baton::cluster
