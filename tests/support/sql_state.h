#pragma once

#include <functional>
#include <string>

#include "base/error.h"

namespace baton::test {

// The SQLSTATE that `action` throws, or "none".
inline std::string state_of(const std::function<void()>& action) {
  try {
    action();
  } catch (const SqlError& error) {
    return std::string(error.state.code);
  }
  return "none";
}

}  // namespace baton::test
