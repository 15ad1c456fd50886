#include "cluster/device_probe.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "base/error.h"
#include "io/disk.h"
#include "io/memory.h"
#include "runtime/thread.h"

namespace baton::cluster {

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
    ++count_;
  }
}

}  // namespace baton::cluster
