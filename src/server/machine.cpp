#include "server/machine.h"

#include <absl/strings/str_split.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace baton::server {
namespace {

namespace fs = std::filesystem;

// In a container the first folders of `group` may be missing, and the top one is the container's.
std::uint64_t lowest_limit(fs::path folder, const fs::path& group, std::string_view file) {
  std::uint64_t lowest = UINT64_MAX;
  for (const fs::path& step : group) {
    folder /= step.relative_path();
    if (std::uint64_t limit = 0; std::ifstream(folder / file) >> limit) {
      lowest = std::min(lowest, limit);
    }
  }
  return lowest;
}

int lock_segments(dl_phdr_info* object, std::size_t /*size*/, void* all_locked) {
  for (int i = 0; i < object->dlpi_phnum; ++i) {
    const auto& segment = object->dlpi_phdr[i];
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
    const auto* start = reinterpret_cast<const void*>(object->dlpi_addr + segment.p_vaddr);
    if (segment.p_type == PT_LOAD && mlock2(start, segment.p_filesz, MLOCK_ONFAULT) != 0) {
      *static_cast<bool*>(all_locked) = false;
    }
  }
  return 0;
}

}  // namespace

std::uint64_t available_memory(const fs::path& root) {
  std::uint64_t bytes = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  const fs::path groups = root / "sys/fs/cgroup";
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() == 3 && fields[1].empty()) {
      bytes = std::min({bytes, lowest_limit(groups, fields[2], "memory.max"),
                        lowest_limit(groups, fields[2], "memory.high")});
    } else if (fields.size() == 3 && fields[1] == "memory") {
      bytes = std::min(bytes, lowest_limit(groups / "memory", fields[2], "memory.limit_in_bytes"));
    }
  }
  return bytes;
}

bool keep_code_in_memory() {
  bool all_locked = true;
  dl_iterate_phdr(lock_segments, &all_locked);
  return all_locked;
}

}  // namespace baton::server
