// A volatile function's row can have newer columns than its caller's statement. A statement reads
// fields by position, so the row is carried back to the columns that it knows. But a record has its
// own names and types, so one that is only printed or turned into JSON can stay as it is.
//
// Invariant: only a call whose result nothing in the statement takes apart, compares or stores gets
// kResultStaysWhole.
#pragma once

#include "sql/bound/statement.h"

namespace baton::sql::bound {

// Whether whoever takes the output can take rows with any columns.
enum class Output : bool { kAsBound, kAnyColumns };

void mark_whole_results(Statement& statement, Output output);
ExprPtr mark_whole_results(const ExprPtr& expr, Output output);

}  // namespace baton::sql::bound
