// A session's ways to a change stream: the commands of a replication connection, and the functions
// and view that do the same from SQL.
#pragma once

#include <string_view>
#include <vector>

#include "sql/ast/publication.h"
#include "sql/session/environment.h"
#include "stream/change_stream.h"
#include "types/registry.h"

namespace baton::sql {

// replication_commands.cpp

// Sends the command's rows, and returns its tag.
std::string_view run_replication_command(Environment& env, const ast::ReplicationCommand& command);

// Checks the role and the request. `plugin` is what the consumer names.
Lsn create_slot(Environment& env, const std::string& name, std::string_view plugin, bool temporary,
                absl::FunctionRef<Lsn()> take_snapshot);
stream::StreamRequest make_request(Environment& env, std::string slot, Lsn start,
                                   const ast::Options& options);

// slot_functions.cpp

void add_slot_functions(types::Registry& registry);
void slot_rows(const catalog::VirtualContext& context, catalog::RowSink& sink);

}  // namespace baton::sql
