// Values become a row's fields by position, as in PostgreSQL. But reading takes no lock, so another
// session can drop a column while a function holds values that are laid out for the old ones.
//
// Invariant: a field leaves its place only to follow the column that it was read from. Where its
// place is in doubt and that column is not known, the statement gets 40001. The doubt is about the
// values' names and all versions of the table that the running bodies can have seen, so it does not
// matter which way the values came.
#pragma once

#include "sql/bound/statement.h"
#include "sql/session/environment.h"

namespace baton::sql::routines {

// For a statement that is about to run in that catalog. Environment::realign() puts values that
// become a row to the same test.
void require_in_place(Environment& env, const bound::Filling& filling,
                      const catalog::Catalog& catalog);

}  // namespace baton::sql::routines
