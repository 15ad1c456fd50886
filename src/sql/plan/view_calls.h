// A reader needs no EXECUTE for a view's column that it leaves out, and only a plan tells which
// those are.
#pragma once

#include "sql/plan/plan.h"

namespace baton::sql::plan {

// Adds to the statement's routines those of its views' calls that the plan makes, or has an index
// answer.
void list_routines_of_views(Plan& plan);

}  // namespace baton::sql::plan
