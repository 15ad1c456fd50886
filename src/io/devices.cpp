#include "io/devices.h"

#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "io/reserve.h"

namespace baton::io {

namespace fs = std::filesystem;

std::vector<fs::path> devices_of(const fs::path& data_dir) {
  const fs::path log_dir = data_dir / kLogFolder;
  struct stat data{};
  struct stat log{};
  if (stat(data_dir.c_str(), &data) == 0 && stat(log_dir.c_str(), &log) == 0 &&
      data.st_dev != log.st_dev) {
    return {data_dir, log_dir};
  }
  return {data_dir};
}

fs::path device_of(const fs::path& data_dir, const fs::path& file) {
  const fs::path last = devices_of(data_dir).back();
  return file.parent_path() == last ? last : data_dir;
}

std::optional<fs::space_info> space_at(const fs::path& path) {
  std::error_code error;
  fs::space_info space = fs::space(path, error);
  space.available += replays_room(path);
  return error ? std::nullopt : std::optional(space);
}

// An error reads as endless room. Whatever caused it will fail a write too.
std::uint64_t free_bytes_at(const fs::path& path) {
  const std::optional<fs::space_info> space = space_at(path);
  return space ? space->available : UINT64_MAX;
}

std::uint64_t free_bytes_on_fuller_device(const fs::path& data_dir) {
  return std::ranges::min(devices_of(data_dir) | std::views::transform(free_bytes_at));
}

}  // namespace baton::io
