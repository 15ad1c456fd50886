// A change that does not fit its page. That is a bug, unless this node or the one that logged the
// change has pages which lack some log, as release 0.4.0 could leave them.
#pragma once

#include <functional>

#include "base/check.h"

namespace baton::tree {

// For the whole process. Set it while no store is open. It runs on any thread, perhaps under
// latches, and the process stops if it returns.
inline std::function<void()> on_misfit;

}  // namespace baton::tree

#define CHECK_FITS(condition, ...)                   \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void(0)                                     \
       : (::baton::tree::on_misfit ? ::baton::tree::on_misfit() : void(0), FATAL(__VA_ARGS__)))
