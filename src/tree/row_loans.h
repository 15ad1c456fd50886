// Borrows single entries (excerpt.h) for lookups whose leaves are not worth a place in the pool.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "tree/descent.h"
#include "tree/forest.h"
#include "tree/leaf.h"

namespace baton::tree {

class RowLoans {
 public:
  RowLoans(Forest& forest, TreeId tree) : forest_(forest), tree_(tree) {}

  // Returns false if the leaf should be read through the pool. Numbers must rise, and the key must
  // last until ask().
  bool add(std::size_t number, PageId leaf, std::string_view key);
  // Call once, after all have been added. Never waits.
  void ask();
  // As copy_entry(), and it waits as a page's read does. The leaf has changed if it was not added.
  Lookup take(std::size_t number, std::string_view key, Stamp& stamp, std::string& value);

 private:
  struct Row {
    std::size_t number;
    PageId leaf;
    std::string_view key;
  };

  Forest& forest_;
  const TreeId tree_;
  absl::InlinedVector<Row, kLookupsInFlight> rows_;
  std::shared_ptr<pages::Loan[]> loans_;  // One for each row, side by side.
};

// As read_entry(), but it borrows only the entry where that is better. So the version may be any
// that was the newest during the call.
bool read_or_borrow_entry(Forest& forest, TreeId tree, std::string_view key, Stamp& stamp,
                          std::string& value);

}  // namespace baton::tree
