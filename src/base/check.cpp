#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace baton {

void stop_process(const char* file, int line, std::string_view message) {
  fmt::print(stderr, "baton: fatal: {} ({}:{})\n", message, file, line);
  std::abort();
}

}  // namespace baton
