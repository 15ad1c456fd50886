// JOIN: what each side can see, and the columns that USING and NATURAL merge.
#pragma once

#include <functional>

#include "sql/bind/scope.h"

namespace baton::sql::binding {

// `bind_side` adds an item's entries to the scope, the item's own last. So does this.
RelPtr bind_join(Scope& scope, const ast::Join& join, const ast::Alias& alias,
                 const std::function<RelPtr(const ast::FromItem&)>& bind_side);

}  // namespace baton::sql::binding
