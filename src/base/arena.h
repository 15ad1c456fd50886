#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

namespace baton {

// Hands out memory that is freed all at once. Not thread-safe.
class Arena {
 public:
  // Aligned to eight bytes and uninitialized.
  char* allocate(std::size_t bytes) {
    bytes = (bytes + 7) & ~std::size_t{7};
    if (bytes > static_cast<std::size_t>(end_ - next_) || next_ == nullptr) [[unlikely]] {
      grow(bytes);
    }
    char* result = next_;
    next_ += bytes;
    return result;
  }

  template <typename T>
    requires std::is_trivially_destructible_v<T> && (alignof(T) <= 8)
  std::span<T> allocate_array(std::size_t count) {
    return {reinterpret_cast<T*>(allocate(count * sizeof(T))), count};
  }

  std::string_view copy(std::string_view bytes) {
    char* to = allocate(bytes.size());
    bytes.copy(to, bytes.size());
    return {to, bytes.size()};
  }

  // Frees everything, but keeps one block so that a short statement allocates nothing.
  void reset();

  std::size_t reserved_bytes() const { return reserved_bytes_; }

 private:
  void grow(std::size_t bytes);

  std::vector<std::unique_ptr<char[]>> blocks_;
  char* next_ = nullptr;
  char* end_ = nullptr;
  std::size_t reserved_bytes_ = 0;
};

}  // namespace baton
