#include "base/arena.h"

#include <algorithm>

namespace baton {
namespace {

constexpr std::size_t kSmallestBlockBytes = 2 << 10;
constexpr std::size_t kLargestBlockBytes = 64 << 10;

}  // namespace

void Arena::grow(std::size_t bytes) {
  const std::size_t block_bytes =
      std::max(bytes, std::clamp(reserved_bytes_, kSmallestBlockBytes, kLargestBlockBytes));
  next_ = blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(block_bytes)).get();
  end_ = next_ + block_bytes;
  reserved_bytes_ += block_bytes;
}

void Arena::reset() {
  if (blocks_.empty()) {
    return;
  }
  next_ = blocks_.back().get();
  reserved_bytes_ = end_ - next_;
  if (reserved_bytes_ > kLargestBlockBytes) {
    *this = Arena();
    return;
  }
  if (blocks_.size() > 1) [[unlikely]] {
    blocks_.erase(blocks_.begin(), blocks_.end() - 1);
  }
}

}  // namespace baton
