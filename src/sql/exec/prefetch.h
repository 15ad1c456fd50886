#pragma once

namespace baton::sql::exec {

inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  // Without an effect of its own, g++ drops every call to a function that only prefetches.
  asm volatile("");
}

// A run of these overlaps its cache misses, even where a prefetch is lost to a miss in the TLB.
inline void touch(const void* address) { (void)*static_cast<const volatile char*>(address); }

}  // namespace baton::sql::exec
