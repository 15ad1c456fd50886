// pg_subscription and the other system tables about subscriptions.
#pragma once

#include <vector>

#include "catalog/shape.h"

namespace baton::sql::subscriptions {

void add_subscription_tables(std::vector<catalog::Table>& tables);

}  // namespace baton::sql::subscriptions
