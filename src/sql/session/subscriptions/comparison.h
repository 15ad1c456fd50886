// baton_compare_subscription(), which compares every table with the publisher's while both are in
// use.
//
// A temporary slot gives a snapshot of the publisher, and the position that it stands for. The
// subscription is held at that position just until a snapshot has been taken here too.
#pragma once

#include "types/registry.h"

namespace baton::sql::subscriptions {

void add_comparison_function(types::Registry& registry);

}  // namespace baton::sql::subscriptions
