// baton_compare_subscription(), with which an operator compares every table, and lifts doubts.
#pragma once

#include "types/registry.h"

namespace baton::sql::subscriptions {

void add_comparison_function(types::Registry& registry);

}  // namespace baton::sql::subscriptions
