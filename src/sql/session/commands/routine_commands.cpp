// CALL and DO, and what CREATE FUNCTION needs of the session.
#include "sql/bind/routine_names.h"
#include "sql/session/commands/commands.h"
#include "sql/session/queries/stored_rows.h"
#include "sql/session/routines/calls.h"
#include "sql/session/routines/compiled.h"
#include "sql/session/routines/own_settings.h"
#include "types/array.h"

namespace baton::sql {
namespace {

bool may_commit_inside(Environment& env) {
  return env.frame().depth() == 0 ? env.block.is_one_statement() : env.frame().may_commit;
}

}  // namespace

ColumnsPtr columns_of_call(const Prepared& statement) {
  const PlannedQueryPtr& planned = statement.inner()->planned();
  const plan::Plan& plan = *planned->plan;
  auto columns = std::make_shared<Columns>();
  for (const catalog::RoutineParameter& output :
       plan.catalog->find_routine(plan.statement.called_procedure)->outputs()) {
    columns->push_back({.name = output.name, .type = output.type});
  }
  return columns->empty() ? nullptr : columns;
}

// A commit inside it closes its portal, which then takes the outputs all the same.
void start(Environment& env, Portal& portal, const ast::Call& /*call*/) {
  const PreparedPtr statement = portal.statement();
  Arena arena;
  types::Value arguments;
  catalog::Oid procedure = catalog::kNoOid;
  {
    QueryRun run(env, *statement->inner(), portal.parameters);
    arguments = run.next(1).columns[0][0].copy_to(arena);
    procedure = run.plan().statement.called_procedure;
  }
  const ColumnsPtr columns = columns_of_call(*statement);
  if (portal.columns) {
    require_same_columns(portal.columns, columns);
  }
  const types::Value outputs =
      routines::run_procedure(env, procedure, arguments, may_commit_inside(env), arena);
  std::unique_ptr<StoredRows> rows;
  if (columns) {
    const std::vector<types::Field> fields = types::record_fields(outputs);
    std::vector<const types::Value*> values(fields.size());
    std::ranges::transform(fields, values.begin(), [](const auto& field) { return &field.value; });
    rows = std::make_unique<StoredRows>(env.engine.workspace, values.size());
    rows->add({1, values.data()});
  }
  portal.reopen();
  portal.start_command("CALL", std::move(rows));
}

void start(Environment& env, Portal& portal, const ast::Do& block) {
  env.block.mark_as_queried();
  env.use_transactions_catalog();
  routines::run_block(env, block.body, may_commit_inside(env));
  portal.start_command("DO");
}

std::string stored_setting(Environment& env, const ast::RoutineOptions::Setting& setting) {
  const std::string name(canonical_setting_name(setting.name));
  if (name == "role" || name == "session_authorization" || name.starts_with("transaction_")) {
    throw unsupported(fmt::format("setting \"{}\" for a function", name));
  }
  env.require_may_set(name);
  const std::optional<std::string> text =
      setting.from_current ? env.show(name) : joined_values({name, setting.values});
  if (!text) {
    throw unknown_setting(name);
  }
  const SettingsPtr tried = env.settings.current()->with(name, *text);
  require_storable(name, tried->find(name).value_or(""), env.engine.store.log().version());
  return name + "=" + *text;
}

// After an error, the rollback that must follow puts the settings back.
void check_body_if_asked(Environment& env, const catalog::Routine& routine) {
  if (env.settings.current()->find("check_function_bodies") != "off") {
    const routines::OwnSettings own(env.settings, routine);
    routines::check_body(env, routine);
  }
}

}  // namespace baton::sql
