// What the files that define catalog functions share.
#pragma once

#include "sql/system/host.h"

namespace baton::sql::system {

inline Host& host_of(const types::Call& call) { return call.context.host_as<Host>(); }

void add_privilege_functions(types::Registry& registry);
void add_sequence_functions(types::Registry& registry);
void add_definition_functions(types::Registry& registry);
void add_publication_functions(types::Registry& registry);
void add_partition_functions(types::Registry& registry);
void add_routine_functions(types::Registry& registry);
void add_object_functions(types::Registry& registry);

}  // namespace baton::sql::system
