#pragma once

#include <cstddef>

#include "base/error.h"

namespace baton::sql::plan {

// The parser bounds how deeply a statement nests, but CTEs that read each other stack their depths.
// This measures from where it is made, and leaves the rest of a fiber's stack for one such level.
class StackLimit {
 public:
  void check(const char* hint = "Store some of the query's steps in tables.") const {
    if (start_ - here() > kBytes) [[unlikely]] {
      throw SqlError(sqlstate::kStatementTooComplex, "stack depth limit exceeded").with_hint(hint);
    }
  }

 private:
#ifdef __SANITIZE_ADDRESS__
  static constexpr std::ptrdiff_t kBytes = 2400 << 10;  // Frames and stacks are larger there.
#else
  static constexpr std::ptrdiff_t kBytes = 400 << 10;
#endif

  static const char* here() { return static_cast<const char*>(__builtin_frame_address(0)); }

  const char* start_ = here();
};

}  // namespace baton::sql::plan
