// Builds a tree from one stream of entries. Making and packing its leaves costs more than most
// queries do, so idle workers do that while the caller reads on.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// As Transaction::build_tree, for one that will not be written to. Only the caller's fiber calls
// `next`, which gives a few more entries, or none at the end.
TreeId build_tree_shared(const Edit& edit, absl::FunctionRef<std::span<const txn::Entry>()> next);

}  // namespace baton::sql::ddl
