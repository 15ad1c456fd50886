// Our own bugs stop the process. CHECK stays on in release builds, because a crash is recoverable
// and a wrongly reclaimed row is not. A user's problem is a SqlError instead (error.h).
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace baton {

[[noreturn]] void stop_process(const char* file, int line, std::string_view message);

}  // namespace baton

#define FATAL(...) ::baton::stop_process(__FILE__, __LINE__, ::fmt::format(__VA_ARGS__))

#define CHECK(condition, ...) \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void(0) : FATAL(__VA_ARGS__))
