#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Finds its functions, and so its result. It already has its parameters.
void define_aggregation(Edit& edit, catalog::Routine& aggregate,
                        const ast::CreateRoutine::Aggregation& written);

}  // namespace baton::sql::ddl
