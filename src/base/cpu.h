#pragma once

#include <cstddef>

namespace baton {

inline constexpr std::size_t kCacheLineBytes = 64;

// Asks the CPU for memory that will be read soon. Any address is harmless.
inline void prefetch_bytes(const char* from, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += kCacheLineBytes) {
    __builtin_prefetch(from + at);
    asm volatile("");  // Or g++ 12 may judge the caller pure, and drop the call.
  }
}

inline void relax_cpu() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace baton
