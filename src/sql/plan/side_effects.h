// A batch at a time gives other results than a row at a time if one call can see what another has
// done, as currval sees nextval. Most volatile calls cannot, and keep their batches.
#pragma once

#include "sql/plan/node.h"

namespace baton::sql::plan {

// If the plan has two such calls, makes each row pass through all its calls before the next starts.
void keep_calls_in_order(Plan& plan);

}  // namespace baton::sql::plan
