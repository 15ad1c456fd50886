// Shares one pass over a large table with idle cores, as a few ranges of its keys.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

class SharedScan {
 public:
  // With `shared` false, or for a small table, there is one piece.
  SharedScan(const Edit& edit, const txn::View& view, const Table& table, bool shared);

  std::size_t pieces() const { return cuts_.size() + 1; }

  // The calls may overlap, on other fibers, so they must not use the session. Rethrows the first
  // error.
  void run(absl::FunctionRef<void(std::size_t piece, const txn::KeyRange&)> work) const;

 private:
  std::vector<std::string> cuts_;
};

}  // namespace baton::sql::ddl
