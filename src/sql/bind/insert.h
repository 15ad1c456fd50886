// INSERT up to its RETURNING: the rows, their defaults and ON CONFLICT.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

bound::Modify bind_insert(Scope& scope, const ast::Insert& insert, const catalog::Table& table);

}  // namespace baton::sql::binding
