// PostgreSQL 15's grammar wants an alias for each subquery in FROM, and later ones do not. It says
// which one lacks it, and the next parse is given a made-up name as one more token, so that every
// offset stays as it is.
#pragma once

#include <string>

#include "base/error.h"
#include "sql/parse/tokens.h"

namespace baton::sql {

// If the grammar's error is about a missing alias, adds a name for it and returns true. Throws
// 54000 if the text has been parsed too often.
bool supply_alias(const SqlError& error, const std::string& text, AddedNames& names);

}  // namespace baton::sql
