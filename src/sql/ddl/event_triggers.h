// Each is kept in its function's shape.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void change_event_trigger(Edit& edit, const ast::EventTrigger& statement);

}  // namespace baton::sql::ddl
