// A reader takes no lock, but waits for a LOCK TABLE in ACCESS EXCLUSIVE mode.
#pragma once

#include <vector>

#include "sql/plan/plan.h"
#include "txn/transaction.h"

namespace baton::sql::exec {

// Returns whether it had to wait, and then the statement needs a new view. It waits only once for
// each table, which it adds to `awaited`, or lockers that take turns would keep it out for ever.
bool await_readable(txn::Transaction& transaction, const plan::Plan& plan,
                    std::vector<catalog::Oid>& awaited);

}  // namespace baton::sql::exec
