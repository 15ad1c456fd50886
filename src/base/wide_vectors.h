// Lets a loop over many rows use AVX2 and the bit instructions that came with it, in a program that
// still runs on a CPU without them.
#pragma once

namespace baton {

#ifdef __x86_64__

#define BATON_WIDE_VECTORS __attribute__((target("avx2,bmi,bmi2,popcnt")))

inline bool has_wide_vectors() {
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
}

template <typename Work>
BATON_WIDE_VECTORS __attribute__((flatten)) auto compiled_for_wide_vectors(const Work& work) {
  return work();
}

// Calls `work`, which is compiled twice with all that it calls. So keep it to one loop.
template <typename Work>
auto with_wide_vectors(const Work& work) {
  return has_wide_vectors() ? compiled_for_wide_vectors(work) : work();
}

#else

template <typename Work>
auto with_wide_vectors(const Work& work) {
  return work();
}

#endif

}  // namespace baton
