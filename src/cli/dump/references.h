// A default, a check, an index, a generated column or a stored value can name any table, sequence,
// view or index, even one that depends on its own table. So a restore leaves those until every
// relation exists.
#pragma once

#include <set>
#include <string>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

// The relations that its literals stand for.
std::set<Object> relations_named_by(const Step& step);

// Moves such definitions out of their tables, to later steps.
void postpone_references(Definitions& definitions);

// Those with a column of such values, named as in Part.
std::set<std::string> tables_that_name_relations(Connection& connection);

}  // namespace baton::cli
