// MERGE.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

bound::Modify bind_merge(Scope& scope, const ast::Merge& merge, const catalog::Table& table);

}  // namespace baton::sql::binding
