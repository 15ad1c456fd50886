// A function that handles errors takes a materialized view without rows for an answer, so trying
// the refreshes until they pass does not find their order.
#pragma once

#include "cli/dump/manifest.h"

namespace baton::cli {

// Those of `refreshes` whose views `readers` may read, each after those that it may read itself.
// Any word of a function's body counts as the name of all `objects` that are called so.
Steps refreshes_needed_by(const Steps& readers, const Steps& refreshes, const Steps& objects,
                          const Steps& policies);

}  // namespace baton::cli
