// What the kernel counts as this process's memory, which includes what the allocator keeps free.
// Thread-safe. Nothing here allocates or waits, so the allocator may call it.
#pragma once

#include <cstdint>

namespace baton::runtime::residence {

// Zero if the system does not say.
std::int64_t bytes();

// What the process should take under ordinary load. Unlimited until this is called.
void set_ordinary(std::int64_t bytes);
// Changes that by what connections cost, or by what the cache has yet to claim of its part.
void adjust_ordinary(std::int64_t bytes);

// Whether it took more, a millisecond ago at most.
bool is_above_ordinary();

}  // namespace baton::runtime::residence
