// Runs a table's policies for the rows that one kind of change writes.
#pragma once

#include "catalog/write_context.h"
#include "sql/exec/evaluator.h"

namespace baton::sql::exec {

// `check` is one of the change's own. Null if that is.
std::unique_ptr<catalog::RowAdmission> make_policy_check(const bound::Modify& change,
                                                         const ExprPtr& check, State& state);

}  // namespace baton::sql::exec
