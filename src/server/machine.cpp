#include "server/machine.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "runtime/control_groups.h"

namespace baton::server {
namespace {

namespace fs = std::filesystem;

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
  for (const fs::path& group : runtime::control_groups("memory", root)) {
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (std::uint64_t limit = 0; std::ifstream(group / file) >> limit) {
        bytes = std::min(bytes, limit);
      }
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
