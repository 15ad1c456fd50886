// Counts the trees of long statements against the node's memory for queries.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "sql/ast/statement.h"
#include "sql/session/queries/text_memory.h"

namespace baton::sql {

struct ParsedText {
  std::vector<ast::Statement> statements;
  // Pays for their trees and plans, so keep it as long as those. Null for a short text.
  std::shared_ptr<TextMemory::Holder> memory;
  std::optional<SqlError> refusal;  // To be raised once those statements have run.
};

// A long text is paid for first, and parsed on another thread, since the grammar cannot yield.
// An interrupt ends that parse, and becomes the refusal.
ParsedText parse_within(TextMemory& texts, std::string_view text, std::string_view database = {});

}  // namespace baton::sql
