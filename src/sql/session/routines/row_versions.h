// Values become a row's fields by position, as in PostgreSQL. But reading takes no lock, so another
// session can drop a column while a function holds values that are laid out for the old ones.
//
// Invariant: a field leaves its place only to follow the column that it was read from. Where its
// place is in doubt and that column is not known, the statement gets 40001.
#pragma once

#include "sql/plan/plan.h"
#include "sql/session/environment.h"
#include "sql/session/routines/variable.h"

namespace baton::sql::routines {

// For a statement that has `variable.*`, whose values may go into a table by position.
void require_star_in_place(const Environment& env, const Variable& variable,
                           const plan::Plan& plan);

}  // namespace baton::sql::routines
