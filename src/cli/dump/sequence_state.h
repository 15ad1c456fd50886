// Where a restored sequence goes on from.
//
// Sequences are outside snapshots. One that is read now is past every value in a new snapshot's
// rows, but it may have been set back since an older snapshot.
#pragma once

#include <string>

#include "cli/client/connection.h"

namespace baton::cli {

// The statement that sets it. `name` is quoted and qualified. If the snapshot `may_be_old`, it is
// also past the values of the column that owns it, provided that an index starts with that column.
std::string setval_statement(Connection& connection, const std::string& oid,
                             const std::string& name, bool may_be_old);

}  // namespace baton::cli
