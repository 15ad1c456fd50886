// Some calls in views check EXECUTE only as they are made (bind/skippable_part.h). An index must
// not give their results to a role that lacks it.
#pragma once

#include "sql/plan/plan.h"

namespace baton::sql::plan {

// Adds to the statement's routines those of the skippable ones that an index answers for.
void list_routines_of_views(Plan& plan);

}  // namespace baton::sql::plan
