// Lets the keys that wait for a constraint use the workspace, as operators do.
#pragma once

#include "catalog/key_queue.h"
#include "sql/exec/workspace.h"

namespace baton::sql::exec {

// The workspace must outlive what this makes.
catalog::MakeOverflow overflow_into(Workspace& workspace);

}  // namespace baton::sql::exec
