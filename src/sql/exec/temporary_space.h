// What a session's temporary tables take from the node's workspace.
#pragma once

#include <memory>

#include "sql/exec/workspace.h"
#include "txn/private_pages.h"

namespace baton::sql::exec {

// An idle session gives nothing back. So all of them together cache at most a quarter of the
// workspace's memory, and hold at most half.
std::unique_ptr<txn::PrivateSpace> temporary_space_in(Workspace& workspace);

}  // namespace baton::sql::exec
