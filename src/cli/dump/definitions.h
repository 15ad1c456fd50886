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
  std::string columns;  // As in Part.
  std::string generated;
  Object object;
  std::string oid;
  std::map<std::string, std::string> types;  // By column.
};

// By OID, what each relation and index that is read goes with: itself, or its table.
using Owners = std::map<std::string, Object>;

struct Schema {
  Definitions definitions;
  std::vector<TableToDump> tables;
  Owners owners;
  std::set<std::string> constraints;  // The OIDs of those that are dumped.
  std::set<Object> unchosen;          // Relations that only the selection keeps out.
};

// Reads what is chosen, in the connection's current snapshot, but for what has a `skipped` OID.
// Throws on a kind of relation that it cannot dump, rather than leave it out.
Schema read_schema(Connection& connection, const Selection& selection,
                   const std::set<std::string>& skipped, bool rows_may_be_old);

// Throws if it is empty: PostgreSQL prints definitions from its newest catalog.
std::string printed(const std::string& definition, std::string_view name);

}  // namespace baton::cli
