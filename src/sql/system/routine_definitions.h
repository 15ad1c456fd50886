// Prints routines and triggers as PostgreSQL's pg_get_* functions do.
#pragma once

#include <string>

#include "catalog/catalog.h"

namespace baton::sql::system {

// The bits of pg_trigger.tgtype.
int trigger_type(const catalog::Trigger& trigger);

std::string routine_definition(const catalog::Routine& routine, const catalog::Catalog& catalog,
                               catalog::SearchPath path);
std::string trigger_definition(const catalog::Table& table, const catalog::Trigger& trigger,
                               bool pretty, const catalog::Catalog& catalog,
                               catalog::SearchPath path);

}  // namespace baton::sql::system
