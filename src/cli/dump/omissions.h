// What a PostgreSQL database has that a dump cannot carry, and that protects data or changes
// answers.
//
// Invariant: a dump goes ahead only if the operator has named every such thing, or has not chosen
// the table or schema that it belongs to.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/selection.h"

namespace baton::cli {

struct Omissions {
  std::map<std::string, std::string> names;  // Each with Baton's reason, if it gave one.
  std::set<std::string> oids;  // Of the relations and indexes among them, and "constraint OID".
};

// What a dump does not read at all. rehearsal.h finds the rest.
Omissions find_omissions(Connection& postgres, const Selection& selection);

// Throws, with a list of them all, unless each is in `accepted`.
void require_accepted(Omissions omissions, const std::vector<std::string>& accepted);

}  // namespace baton::cli
