// Shares one pass over a large table with idle cores, as ranges of its keys. There are more
// ranges than cores, so that all end together.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "sql/ddl/edit.h"
#include "sql/exec/crew.h"

namespace baton::sql::ddl {

class SharedScan {
 public:
  // With `shared` false, or for a small table, there is one range.
  SharedScan(const Edit& edit, const txn::View& view, const Table& table, bool shared);

  // The most ranges that are worked on at once. The ranges are spread evenly over so many lanes.
  std::size_t lanes() const { return lanes_; }

  // Calls `work` for each range. Calls for different lanes may overlap, on other fibers, so they
  // must not use the session. Rethrows the first error.
  void run(absl::FunctionRef<void(std::size_t lane, const txn::KeyRange&)> work);
  // Shares other work among the same fibers, in the same way. New ones might find their workers
  // still busy with the old, and would then not start until a piece had ended.
  void share(std::size_t pieces, absl::FunctionRef<void(std::size_t piece)> work);

 private:
  std::vector<std::string> cuts_;
  std::size_t lanes_ = 1;
  std::optional<exec::Crew> crew_;  // With more than one lane.
};

}  // namespace baton::sql::ddl
