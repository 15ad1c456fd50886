// Finds the definitions of a PostgreSQL database that Baton refuses, by running them on an empty
// one. So no list of what Baton lacks has to be kept up to date.
//
// Invariant: a restore accepts the definitions that are left.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/dump/long_rows.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

// Takes what is refused out of the manifest, and gives each one's name with Baton's reason. A table
// loses only the columns, defaults and constraints that it must. What needs one of the `unchosen`
// relations stays, since the database that it is restored into may have those.
std::map<std::string, std::string> take_out_refused(Manifest& manifest, std::set<Object> unchosen);

// Throws, naming each table, if Baton finds one of the rows or a key of it too long.
void require_rows_to_fit(const Manifest& manifest, const std::vector<LongRow>& rows);

}  // namespace baton::cli
