#include "io/sectors.h"

#include <fstream>

#include "io/target.h"

namespace baton::io {

bool has_small_physical_sectors(const std::filesystem::path& device) {
  for (const char* queue : {"queue", "../queue"}) {
    if (std::size_t bytes = 0; std::ifstream(device / queue / "physical_block_size") >> bytes) {
      return bytes == kSectorBytes;
    }
  }
  return false;
}

}  // namespace baton::io
