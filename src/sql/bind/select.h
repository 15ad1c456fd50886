// SELECT, clause by clause, in the order that they apply.
#pragma once

#include "sql/bind/query.h"

namespace baton::sql::binding {

BoundQuery bind_select(Scope& scope, const ast::Query& query, const QueryPlace& place);

// The ORDER BY, LIMIT and OFFSET of a VALUES or set operation.
BoundQuery sort_and_limit(Scope& scope, const ast::Query& query, BoundQuery input);

}  // namespace baton::sql::binding
