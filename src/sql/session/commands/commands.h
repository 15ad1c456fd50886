// Starts each kind of statement.
#pragma once

#include <initializer_list>
#include <string_view>

#include "sql/ast/statement.h"
#include "sql/ddl/ddl.h"
#include "sql/session/environment.h"
#include "sql/session/queries/portal.h"

namespace baton::sql {

// The columns that the statement would return now. A query must have been planned.
ColumnsPtr result_columns(Environment& env, const Prepared& statement);

// Starts the portal's statement. Any but a query has then done its work.
void start_statement(Environment& env, Portal& portal);

ColumnsPtr text_columns(std::initializer_list<std::string_view> names);

// setting_commands.cpp
std::optional<std::string> joined_values(const ast::Set& set);
ColumnsPtr columns_of(const ast::Show& show);
void start(Environment& env, Portal& portal, const ast::Show& show);
void start(Environment& env, Portal& portal, const ast::Set& set);
void start(Environment& env, Portal& portal, const ast::Reset& reset);
void start(Environment& env, Portal& portal, const ast::SetTransaction& set);
void start(Environment& env, Portal& portal, const ast::SetSnapshot& set);

// prepared_commands.cpp
void start(Environment& env, Portal& portal, const ast::Prepare& prepare);
void start(Environment& env, Portal& portal, const ast::Execute& execute);
void start(Environment& env, Portal& portal, const ast::Deallocate& deallocate);
void start(Environment& env, Portal& portal, const ast::Explain& explain);
bool asks_for_json(const ast::Options& explain_options);

// cursor_commands.cpp
void start(Environment& env, Portal& portal, const ast::DeclareCursor& declare);
void start(Environment& env, Portal& portal, const ast::Fetch& fetch);
void start(Environment& env, Portal& portal, const ast::CloseCursor& close);

// constraint_commands.cpp
void start(Environment& env, Portal& portal, const ast::SetConstraints& set);
void run_deferred_checks(Environment& env, catalog::DeferredChecks::Which which);

// role_commands.cpp
void start(Environment& env, Portal& portal, const ast::AccessControl& statement);

// table_commands.cpp
ddl::Context ddl_context(Environment& env);
void start(Environment& env, Portal& portal, const ast::Ddl& ddl);
void start(Environment& env, Portal& portal, const ast::Lock& lock);
void start(Environment& env, Portal& portal, const ast::Vacuum& vacuum);

// routine_commands.cpp
ColumnsPtr columns_of_call(const Prepared& statement);
void start(Environment& env, Portal& portal, const ast::Call& call);
void start(Environment& env, Portal& portal, const ast::Do& block);
std::string stored_setting(Environment& env, const ast::RoutineOptions::Setting& setting);
void check_body_if_asked(Environment& env, const catalog::Routine& routine);

// copy_command.cpp
void start(Environment& env, Portal& portal, const ast::Copy& copy);

// subscriptions/statements.cpp
void start(Environment& env, Portal& portal, const ast::SubscriptionCommand& command);

// wait_command.cpp
void start(Environment& env, Portal& portal, const ast::WaitForLsn& wait);

}  // namespace baton::sql
