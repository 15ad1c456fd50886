#pragma once

#include <optional>
#include <string>

#include "txn/transaction.h"

namespace baton::txn {

// A token that other nodes can import for as long as the view lives. Unlike export_snapshot(), it
// keeps nothing. None if they would not see exactly what the view does.
std::optional<std::string> lend_snapshot(const Transaction& transaction, const View& view);

}  // namespace baton::txn
