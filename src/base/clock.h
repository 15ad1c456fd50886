#pragma once

#include <chrono>

namespace baton {

using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;
using Deadline = Clock::time_point;

inline constexpr Deadline kNever = Deadline::max();

inline Deadline after(Duration wait) { return Clock::now() + wait; }

}  // namespace baton
