// Builds a tree from one stream of entries. Making and packing its leaves costs more than most
// queries do, so idle workers do that while the caller reads on.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// As Transaction::build_tree. Only the caller's fiber calls `next`.
TreeId build_tree_shared(const Edit& edit, absl::FunctionRef<std::optional<txn::Entry>()> next);

}  // namespace baton::sql::ddl
