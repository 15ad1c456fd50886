// Each is kept in its function's shape.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Whether commands with this tag fire any.
bool fires_event_triggers(std::string_view tag);

void change_event_trigger(Edit& edit, const ast::EventTrigger& statement);

}  // namespace baton::sql::ddl
