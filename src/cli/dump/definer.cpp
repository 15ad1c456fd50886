#include "cli/dump/definer.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace baton::cli {
namespace {

std::string describe(const ClientError& error, const std::string& sql) {
  return fmt::format("{}\nin: {}", error.what(), sql);
}

}  // namespace

void run_step(Connection& connection, const Step& step) {
  try {
    connection.query(step.sql);
  } catch (const ClientError& error) {
    throw ClientError(error.sqlstate, describe(error, step.sql));
  }
}

std::optional<ClientError> Definer::attempt(const std::string& sql) {
  connection_.query("SAVEPOINT step");
  std::optional<ClientError> failure;
  try {
    connection_.query(sql);
  } catch (const ClientError& error) {
    if (error.blames_node() && error.sqlstate != "55000") {
      throw;
    }
    failure = error;
  }
  connection_.query(failure ? "ROLLBACK TO step; RELEASE step" : "RELEASE step");
  return failure;
}

void Definer::run(const Steps& steps) {
  for (const Step& step : steps) {
    if (std::ranges::any_of(step.needs,
                            [&](const auto& each) { return missing_.contains(each); })) {
      continue;
    }
    if (const auto error = attempt(step.sql)) {
      failures_.push_back(describe(*error, step.sql));
      if (&steps == &definitions_.before_rows && !step.needs.empty()) {
        missing_.insert(step.needs.front());
      }
    }
  }
}

// A role's own statement is not shown, since it holds a password's verifier.
void Definer::create_roles() {
  Steps afterwards;
  for (const RoleDefinition& role : definitions_.roles) {
    if (!connection_
             .query("SELECT 1 FROM pg_catalog.pg_roles WHERE rolname = " + quote_literal(role.name))
             .empty()) {
      continue;
    }
    if (const auto error = attempt(role.creation)) {
      failures_.push_back(describe(*error, "CREATE ROLE " + quote_identifier(role.name)));
    } else {
      afterwards.insert(afterwards.end(), role.once_all_exist.begin(), role.once_all_exist.end());
    }
  }
  run(afterwards);
}

// A view that reads one not yet created waits for the next round.
void Definer::create_views() {
  Steps views = definitions_.views;
  while (std::erase_if(views, [&](const Step& view) { return !attempt(view.sql); }) != 0) {
  }
  run(views);
  for (const Step& view : views) {
    missing_.insert(view.needs.begin(), view.needs.end());
  }
}

void Definer::run_last_steps() {
  create_views();
  run(definitions_.after_views);
  run(definitions_.privileges);
  const std::string database =
      "DATABASE " + quote_identifier(connection_.query_row("SELECT current_database()")[0]);
  for (const Step& step : definitions_.database_privileges) {
    run({absl::StrReplaceAll(step.sql, {{kDatabaseMark, database}})});
  }
}

void Definer::require_no_failure() const {
  if (!failures_.empty()) {
    throw std::runtime_error(fmt::format("the database refuses {} of the definitions:\n{}",
                                         failures_.size(), fmt::join(failures_, "\n")));
  }
}

void Definer::start() {
  create_roles();
  run(definitions_.before_rows);
  connection_.query("SAVEPOINT trial");
  for (const Steps& indexes : definitions_.indexes) {
    run(indexes);
  }
  run(definitions_.after_indexes);
  run_last_steps();
  connection_.query("ROLLBACK TO trial; RELEASE trial");
  require_no_failure();
}

void Definer::finish() {
  run_last_steps();
  require_no_failure();
}

}  // namespace baton::cli
