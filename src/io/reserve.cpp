#include "io/reserve.h"

#include "base/error.h"
#include "io/waiting_disk.h"

namespace baton::io {
namespace {

constexpr const char* kReserveFile = "reserve";
constexpr std::uint64_t kHalfBytes = 1 << 20;

bool resize_reserve(const std::filesystem::path& dir, std::uint64_t bytes) {
  try {
    system_disk().open(dir / kReserveFile, Disk::Create::kIfMissing)->resize(bytes);
    return true;
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDiskFull) {
      throw;
    }
    return false;
  }
}

}  // namespace

void keep_or_spend_reserve(const std::filesystem::path& dir) {
  if (free_bytes_at(dir) < 2 * kHalfBytes || !resize_reserve(dir, kHalfBytes)) {
    system_disk().remove(dir / kReserveFile);
  }
}

void fill_reserve(const std::filesystem::path& dir) { resize_reserve(dir, 2 * kHalfBytes); }

void draw_on_reserve(const std::filesystem::path& dir) { resize_reserve(dir, kHalfBytes); }

}  // namespace baton::io
