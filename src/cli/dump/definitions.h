// Reads what a database defines from pg_catalog, and turns it into SQL.
#pragma once

#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

// What the dump needs to know to read a table's rows. Names are quoted.
struct TableToDump {
  std::string name;
  std::string columns;  // The stored ones, with commas between.
  std::string key;      // The first column of the primary key, or empty.
  bool key_is_one_integer = false;
};

struct Schema {
  Definitions definitions;
  std::vector<TableToDump> tables;
};

// Reads in the connection's current snapshot. Throws on a kind of relation that it cannot dump,
// rather than leave it out.
Schema read_schema(Connection& connection);

}  // namespace baton::cli
