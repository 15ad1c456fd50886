// json_to_record, json_to_recordset and their jsonb twins, whose columns the query defines.
#pragma once

#include "sql/bind/query.h"

namespace baton::sql::binding {

bool makes_json_records(std::string_view function);

// For a function in FROM whose alias has column types. Only those above take them.
BoundQuery bind_json_records(Scope& scope, const ast::FromFunctions& functions,
                             const ast::Alias& alias);

}  // namespace baton::sql::binding
