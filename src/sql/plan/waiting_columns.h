// Finds the columns whose upgrade is postponed that a statement would read: itself, in partitions,
// or through policies and triggers.
#pragma once

#include "sql/plan/plan.h"

namespace baton::sql::plan {

std::vector<WaitingColumn> find_waiting_columns(const Plan& plan);

}  // namespace baton::sql::plan
