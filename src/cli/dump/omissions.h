// What a PostgreSQL database has that a dump cannot carry, and that protects data or changes
// answers.
//
// Invariant: a dump goes ahead only if the operator has named every such thing, or has not chosen
// the table or schema that it belongs to.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/selection.h"

namespace baton::cli {

struct Omissions {
  std::vector<std::string> names;
  std::set<std::string> oids;  // Of the relations and indexes among them, and "constraint OID".
};

// Throws, with a list of them all, unless each is in `accepted`.
Omissions find_omissions(Connection& postgres, const Selection& selection,
                         const std::vector<std::string>& accepted);

}  // namespace baton::cli
