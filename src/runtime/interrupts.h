// For code that catches errors, or that must not be stopped half way.
#pragma once

#include "base/error.h"

namespace baton::runtime {

// A cancel or a timeout is thrown only once. So whoever ignores errors must pass these on.
inline bool is_interrupt(const SqlError& error) {
  return error.ends_session || error.state == sqlstate::kQueryCanceled;
}

// Meanwhile the running fiber's cancels and timeouts stay pending. An interrupt that ends the
// session is still thrown.
class [[nodiscard]] Uncancellable {
 public:
  Uncancellable();
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable();
};

}  // namespace baton::runtime
