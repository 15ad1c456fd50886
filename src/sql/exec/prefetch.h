#pragma once

namespace baton::sql::exec {

inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  // Without an effect of its own, g++ drops every call to a function that only prefetches.
  asm volatile("");
}

}  // namespace baton::sql::exec
