// Tells a planner which of a table's columns cost a read of the side tree.
#pragma once

#include <vector>

#include "catalog/shape.h"
#include "txn/view.h"

namespace baton::catalog {

// For each position, whether one of a few rows from all over the table has a large value there, or
// one that is apart. It reads about 32 leaves, and passes over damaged ones.
std::vector<bool> columns_in_side_tree(const txn::View& view, const Table& table);

}  // namespace baton::catalog
