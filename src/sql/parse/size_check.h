// Refuses text that is too big for the grammar to be trusted with. It cannot yield, it builds about
// 200 bytes of tree for each token, and to place some of its errors it recurses down a chain such
// as 1+1+1... with no limit.
#pragma once

#include <string>

namespace baton::sql {

// Throws 54000 for too many tokens or operator_runs.h, and 54001 for too long a chain. Free for a
// short text. Returns how many tokens there are at most.
std::size_t check_size(const std::string& text);

}  // namespace baton::sql
