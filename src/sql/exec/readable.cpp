#include "sql/exec/readable.h"

#include <algorithm>

namespace baton::sql::exec {

bool await_readable(txn::Transaction& transaction, const plan::Plan& plan,
                    std::vector<catalog::Oid>& awaited) {
  if (!transaction.may_be_barred_from_reading()) {
    return false;
  }
  for (const catalog::Need& need : plan.statement.needs) {
    const catalog::Oid table = need.table->oid;
    if (std::ranges::count(awaited, table) == 0 && transaction.await_readable(table)) {
      awaited.push_back(table);
      return true;
    }
  }
  return false;
}

}  // namespace baton::sql::exec
