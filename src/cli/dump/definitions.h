// Reads what a database defines from pg_catalog, and turns it into SQL.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"
#include "cli/dump/selection.h"

namespace baton::cli {

// What the dump needs to know to read a table's rows. Names are quoted.
struct TableToDump {
  std::string name;
  std::string columns;  // The stored ones, with commas between.
  Object object;
  std::string oid;
};

// By OID, what each relation and index that is read goes with: itself, or its table.
using Owners = std::map<std::string, Object>;

struct Schema {
  Definitions definitions;
  std::vector<TableToDump> tables;
  Owners owners;
};

// Reads what is chosen, in the connection's current snapshot, but for what has a `skipped` OID.
// Throws on a kind of relation that it cannot dump, rather than leave it out.
Schema read_schema(Connection& connection, const Selection& selection,
                   const std::set<std::string>& skipped);

// Keeps PostgreSQL from changing the tables' shapes until the transaction ends. Throws if one has
// been replaced or emptied since the snapshot.
void lock_tables(Connection& postgres, const std::vector<TableToDump>& tables);

}  // namespace baton::cli
