// INSERT, UPDATE and DELETE.
#pragma once

#include "sql/bind/query.h"

namespace baton::sql::binding {

// Its columns are those of RETURNING.
BoundQuery bind_modify(Scope& scope, const ast::Query& query);

// Throws unless the relation is a table that `verb`, such as "insert into", can change.
void check_writable(const catalog::Table& table, std::string_view verb);

}  // namespace baton::sql::binding
