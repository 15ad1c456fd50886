#pragma once

#include "sql/session/environment.h"

namespace baton::sql {

// Moves a cursor that has scrollable rows, and gives those that it takes on the way.
std::unique_ptr<StoredRows> scroll(Environment& env, Portal& cursor, const ast::Fetch& fetch);

}  // namespace baton::sql
