#include "sql/exec/workspace.h"

#include "base/error.h"
#include "runtime/heap.h"

namespace baton::sql::exec {
namespace {

// An error reads as endless room.
std::uint64_t disk_bytes(const std::filesystem::path& folder) {
  std::error_code ignored;
  return std::filesystem::space(folder, ignored).capacity;
}

}  // namespace

Workspace::Workspace(WorkspaceOptions options)
    : options_(std::move(options)),
      file_limit_(options_.file_bytes.value_or(disk_bytes(options_.directory) / 4)) {}

bool Reservation::take(std::size_t bytes, bool leave_as_much) {
  // A little extra spares the shared counter a visit for every batch.
  const std::size_t wanted = bytes - allowance_ + bytes / 16;
  const std::size_t limit = workspace_.options_.memory_bytes;
  std::size_t used = workspace_.memory_used_.load(std::memory_order_relaxed);
  do {
    if (used - held_ + wanted * (leave_as_much ? 2 : 1) > limit) {
      return false;
    }
  } while (!workspace_.memory_used_.compare_exchange_weak(used, used - held_ + wanted,
                                                          std::memory_order_relaxed));
  held_ = wanted;
  return true;
}

// While statements take turns, those that wait hold the workspace. Each turn has room of its own.
bool Reservation::grow(std::size_t bytes) {
  constexpr std::size_t kBytesInTurn = 2 << 20;
  if (parts_ > 1 && bytes > workspace_.memory_bytes() / (2 * parts_)) {
    return false;
  }
  return runtime::heap::is_tight() ? bytes <= kBytesInTurn : take(bytes, true);
}

void Reservation::require(std::size_t bytes) {
  if (!try_require(bytes)) {
    throw SqlError(sqlstate::kOutOfMemory, "out of memory")
        .with_detail(fmt::format("A step that cannot spill to disk needs {} bytes, and all queries "
                                 "on this node share {}.",
                                 bytes, workspace_.options_.memory_bytes))
        .with_hint("Give the node more memory, or make the query keep less at once.");
  }
}

void Reservation::release() {
  if (held_ != 0) {
    workspace_.memory_used_.fetch_sub(held_, std::memory_order_relaxed);
    held_ = 0;
  }
}

}  // namespace baton::sql::exec
