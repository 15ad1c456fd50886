// What the files that define catalog functions share.
#pragma once

#include <optional>
#include <string_view>

#include "sql/system/host.h"

namespace baton::sql::system {

inline Host& host_of(const types::Call& call) { return call.context.host_as<Host>(); }

std::optional<std::string_view> role_name(const catalog::SessionFacts& facts, types::Oid role);

void add_sequence_functions(types::Registry& registry);
void add_definition_functions(types::Registry& registry);
void add_object_functions(types::Registry& registry);

}  // namespace baton::sql::system
