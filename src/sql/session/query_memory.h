// Counts against the node's memory for queries what the executor's operators do not: the values
// that expressions build, and the trees of long statements.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "sql/ast/statement.h"
#include "sql/exec/workspace.h"

namespace baton::sql {

// Thread-safe. A share throws 53200 once the memory is used up.
class QueryMemory final : public MemoryBudget {
 public:
  explicit QueryMemory(exec::Workspace& workspace) : workspace_(workspace) {}

  std::unique_ptr<Share> new_share() override;

 private:
  exec::Workspace& workspace_;
};

struct ParsedText {
  std::vector<ast::Statement> statements;
  // Pays for their trees and plans, so keep it as long as those. Null for a short text.
  std::shared_ptr<MemoryBudget::Share> memory;
};

// A long text is paid for first, and parsed on another thread, since the grammar cannot yield.
ParsedText parse_within(MemoryBudget& budget, std::string_view text);

}  // namespace baton::sql
