// Fetches together the leaves that some new rows will need: their table's, their side entries',
// their indexes' and their parents'. Otherwise each miss would wait for the one before it. Not
// thread-safe.
//
// This only fills the cache, and a wrong guess changes no answer. It leaves out the indexes whose
// keys have to be computed, and partitioned tables.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/parent_check.h"
#include "txn/store.h"

namespace baton::catalog {

class InsertLeaves {
 public:
  // Both must outlive it.
  InsertLeaves(const Catalog& catalog, const Table& table);

  // For a statement that will write its own entries later, in order.
  void keep_to_parents() { indexes_.clear(); }

  // Call before each group of rows. While fetching has found nothing to overlap, it is mostly no.
  bool is_worth_trying() {
    rest_left_ = std::max(rest_left_ - 1, 0);
    return rest_left_ == 0 && (!indexes_.empty() || !parents_.empty());
  }
  // Notes the keys of a row, which has a value for each column position. Returns whether there is
  // room for another's.
  bool add(std::span<const types::Value> row);
  // Waits for the leaves that have been noted. Throws only an interrupt.
  void fetch(txn::Store& store);

 private:
  txn::KeyInTree& next_key(TreeId tree);

  const Table& table_;
  std::vector<const Index*> indexes_;
  std::vector<std::pair<const ForeignKey*, ParentFinder>> parents_;
  std::vector<types::Value> values_;
  std::vector<txn::KeyInTree> keys_;  // The first `count_`. The rest keep their buffers.
  std::size_t count_ = 0;
  int rest_ = 0;  // How many groups it last let pass.
  int rest_left_ = 0;
};

}  // namespace baton::catalog
