// Lets a thread go before queries, and before other loans, while it carries those that commits wait
// for.
#pragma once

#include <utility>

#include "runtime/thread.h"

namespace baton::paging {

class Urgency {
 public:
  // Names the calling thread.
  explicit Urgency(const char* name) : name_(name) { runtime::describe_thread(name); }

  void set(bool is_urgent) {
    if (std::exchange(is_urgent_, is_urgent) != is_urgent) [[unlikely]] {
      runtime::describe_thread(
          name_, is_urgent ? runtime::Priority::kReplay : runtime::Priority::kOrdinary);
    }
  }

 private:
  const char* const name_;
  bool is_urgent_ = false;
};

}  // namespace baton::paging
