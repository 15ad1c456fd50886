#pragma once

#include "types/registry.h"

namespace baton::sql {

// Every function, operator and aggregate that SQL can name. Built on first use, then immutable.
const types::Registry& all_functions();

}  // namespace baton::sql
