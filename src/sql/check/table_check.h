#pragma once

#include <string_view>

#include "catalog/row_expression.h"
#include "catalog/shape.h"
#include "sql/check/findings.h"
#include "txn/store.h"
#include "txn/view.h"

namespace baton::sql::check {

struct Subject {
  txn::Store& store;
  const txn::View& view;  // Its pin keeps the trees from being freed.
  Findings& findings;
};

// Returns whether the tree's structure is sound. `name` begins each finding.
bool check_structure(const Subject& subject, TreeId tree, std::string_view name);

// Of the entries that the view sees. It is the same on every node, under the same snapshot.
std::uint64_t digest_of(const txn::View& view, TreeId tree, const txn::KeyRange& range = {});
// The same for a table's rows and large values. A row counts as it would be with no value apart,
// since a node may have replayed more of a move than another.
std::uint64_t digest_of(const txn::View& view, const catalog::Table& table);

// `table` is the shape that the view sees.
void check_table(const Subject& subject, const catalog::Table& table,
                 catalog::ExpressionCompiler& compiler);

}  // namespace baton::sql::check
