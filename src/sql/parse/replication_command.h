// The commands of a replication connection, which are no part of SQL's grammar.
#pragma once

#include <optional>
#include <string_view>

#include "sql/ast/publication.h"

namespace baton::sql {

// Nothing if the text does not start as one of them, and so is SQL.
std::optional<ast::ReplicationCommand> parse_replication_command(std::string_view text);

}  // namespace baton::sql
