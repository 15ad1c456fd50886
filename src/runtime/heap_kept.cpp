#include "runtime/heap_kept.h"

#include <algorithm>

#include "base/error.h"
#include "runtime/heap.h"
#include "runtime/heap_sizes.h"

namespace baton::runtime::heap {
namespace {

// Part of what a connection costs. So an ordinary session is never refused for what others keep.
constexpr std::int64_t kFreeBytes = 16 << 10;

alignas(kCacheLineBytes) std::atomic<std::int64_t> kept_by_all = 0;  // Beyond kFreeBytes each.

std::int64_t kept_by_caller() {
  const auto& own = detail::tally.account->kept;
  return own ? own->load() : 0;
}

}  // namespace

Kept::Kept(std::size_t bytes) {
  require_room_to_keep(bytes);
  resize(bytes);
}

void Kept::change(std::size_t bytes) {
  if (!total_) {
    if (detail::tally.account == nullptr) {
      return;
    }
    auto& own = detail::tally.account->kept;
    if (!own) {
      own = std::make_shared<std::atomic<std::int64_t>>(0);
    }
    total_ = own;
  }
  const auto more = static_cast<std::int64_t>(bytes - std::exchange(bytes_, bytes));
  const std::int64_t before = total_->fetch_add(more, std::memory_order_relaxed);
  if (const std::int64_t beyond =
          std::max(before + more, kFreeBytes) - std::max(before, kFreeBytes)) {
    kept_by_all.fetch_add(beyond, std::memory_order_relaxed);
  }
}

bool has_room_to_keep(std::size_t bytes) {
  return !is_tight() || detail::tally.account == nullptr ||
         kept_by_caller() + static_cast<std::int64_t>(bytes) <= kFreeBytes ||
         !is_nearly_filled_by(kept_by_all);
}

void require_room_to_keep(std::size_t bytes) {
  if (!has_room_to_keep(bytes)) [[unlikely]] {
    throw SqlError(sqlstate::kOutOfMemory, "out of memory")
        .with_detail(fmt::format("Sessions keep about {} bytes between their statements, and this "
                                 "one {}.",
                                 kept_by_all.load(), kept_by_caller()))
        .with_hint(
            "Give the node more memory, or keep fewer prepared statements, cursors, savepoints "
            "and channels.");
  }
}

}  // namespace baton::runtime::heap
