// A batch at a time gives other results than a row at a time if one call can see what another has
// done, as currval sees nextval. Most volatile calls cannot, and keep their batches.
#pragma once

#include "sql/plan/node.h"

namespace baton::sql::plan {

// The one look at a whole statement that decides what may go in batches. It sets the plan's
// `writes`, `has_calls_in_order` and `is_volatile`. If the order could show, it makes each row pass
// through all its calls and changes before the next starts.
void allow_for_side_effects(Plan& plan);

// What it may do to its table. A MERGE, which has several writers, is listed twice.
std::vector<catalog::RowChanges> writers_of(const bound::Modify& change);

// Whether it is the call that takes a slot's changes.
bool consumes_changes(const bound::Expr& expr);

}  // namespace baton::sql::plan
