// Release 0.4.0 sees the fields of a function's composite column, and not the column.
#pragma once

#include "sql/bind/definition.h"

namespace baton::sql {

// As define_view, but each star stands for what that release sees. Nothing if it still could not
// read the view.
std::optional<ViewDefinition> define_view_with_split_stars(const ast::Query& query,
                                                           const BindContext& context);

}  // namespace baton::sql
