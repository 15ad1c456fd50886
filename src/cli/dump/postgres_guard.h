// PostgreSQL gives rows from the snapshot, but finds tables, columns and labels by their newest
// names. This makes sure that each name in a dump means what it did in the snapshot.
#pragma once

#include <set>
#include <string>

#include "cli/client/connection.h"
#include "cli/dump/definitions.h"
#include "cli/dump/dump.h"

namespace baton::cli {

class PostgresGuard {
 public:
  // Locks the tables until the transaction ends. Throws if any has changed since the snapshot.
  PostgresGuard(Connection& postgres, const DumpOptions& options, const Schema& schema);

  // Ends the transaction. Throws if the locks did not last, or if something was renamed that no
  // lock covers.
  void finish();

 private:
  void require_unchanged(const std::string& query);

  Connection& postgres_;
  const DumpOptions& options_;
  std::string relations_;  // Their OIDs, as an array.
};

}  // namespace baton::cli
