#pragma once

#include <cstddef>

#include "runtime/task.h"

namespace baton::runtime {

// For a loop whose steps are too small to have a yield point each. A short loop never yields.
class Pace {
 public:
  // A unit of work is a few nanoseconds, such as a look at one character.
  void step(std::size_t work = 1) {
    work_ += work;
    if (work_ >= kWorkBetweenYields) [[unlikely]] {
      work_ = 0;
      yield_point();
    }
  }

 private:
  static constexpr std::size_t kWorkBetweenYields = 1 << 15;

  std::size_t work_ = 0;
};

}  // namespace baton::runtime
