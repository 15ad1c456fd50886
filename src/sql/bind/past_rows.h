// baton_rows_at(NULL::table, snapshot) in FROM.
#pragma once

#include "sql/bind/query.h"

namespace baton::sql::binding {

// Nothing unless it is that call.
std::optional<BoundQuery> bind_past_rows(Scope& scope, const ast::FromFunctions& functions,
                                         const ast::Alias& alias);

}  // namespace baton::sql::binding
