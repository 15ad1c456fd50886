// Runs the statements that change the schema. All are transactional.
#pragma once

#include <functional>
#include <string>

#include "base/error.h"
#include "catalog/session.h"
#include "catalog/virtual_table.h"
#include "sql/ast/ddl.h"
#include "sql/bind/variables.h"
#include "sql/exec/workspace.h"
#include "sql/plan/plan.h"
#include "types/context.h"

namespace baton::sql::ddl {

// The session as it was before an attempt that may be given up, apart from rows, locks and shapes.
struct SessionMark {
  // Whether nothing has happened since that restore() cannot undo, such as a setval().
  std::function<bool()> can_restore;
  // Puts back all that a savepoint would, and currval and lastval. Call it before the rows are
  // undone, since it closes cursors.
  std::function<void()> restore;
};

struct Context {
  catalog::Session& session;
  const catalog::SessionFacts& facts;
  // Its arena is not used. Meanwhile its host's catalog must be the session's newest_catalog().
  const types::Context& functions;
  exec::Workspace& workspace;
  std::function<void(const SqlError&)> notice;
  std::function<void(const SqlError&)> warning;
  // Throws 42501 unless the session may run the plan.
  std::function<void(const plan::Plan&)> authorize;
  // Commits the transaction as the session's own, for a statement that runs several.
  std::function<void()> commit;
  // Runs a query's execution, with that catalog and view as the ones that its functions see.
  std::function<void(const catalog::CatalogPtr&, const txn::View&, const std::function<void()>&)>
      run_in;
  // Throws 55006 if a statement that this one runs inside is changing the table's rows.
  std::function<void(const catalog::Table&)> require_unused;
  // If set, it gets each relation that is saved, and its last version unless it is new.
  std::function<void(const catalog::Table* before, const catalog::Table& after)> will_save;
  // For routines: checks a setting and gives it as "name=value", and throws if a body cannot run.
  std::function<std::string(const ast::RoutineOptions::Setting&)> stored_setting;
  std::function<void(const catalog::Routine&)> check_body;
  // Only the query of CREATE TABLE AS can use these.
  Variables* variables = nullptr;
  std::span<const types::Value> parameters;
  std::vector<types::TypeId> parameter_types;
  // A new index takes the rows as they are, and is not valid if some do not fit it.
  bool as_stored = false;
  bool empties_indexes = false;  // With that, it takes no rows at all until the next REINDEX.
  // The session says that it restores a dump, whose definitions a node has held before. Any may.
  bool is_of_restore = false;
  bool is_restoring = false;         // It does, and is a superuser's.
  bool keeps_unknown_names = false;  // As in BindContext.
  // If set, it is called for each entry of a new tree, and may throw.
  std::function<void()> watch_room;
  // If set, it gets each relation, routine and schema that is saved.
  std::vector<catalog::Oid>* saved = nullptr;
  // If set, it gets each relation as it is locked to be changed.
  std::vector<catalog::Oid>* altered = nullptr;
  std::function<SessionMark()> mark_session;
  // If set, it rises whenever the statement calls a routine.
  const std::uint64_t* calls_made = nullptr;
  // A change of temporary objects goes by the snapshot's shapes, and so does the host's catalog.
  bool defines_by_snapshot = false;
};

// Returns the command tag. The session's transaction must have begun, and have no view open for
// this statement.
std::string execute(const ast::Ddl& statement, const Context& context);

// The command tag, as errors name the statement.
std::string command_name(const ast::Ddl& statement);

// Whether it is one of the CONCURRENTLY forms, which the caller must refuse inside a transaction
// block. They commit the open transaction, run several more, and may leave the last for the caller.
bool runs_own_transactions(const ast::Ddl& statement);

}  // namespace baton::sql::ddl
