#include "cli/dump/definer.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

std::string describe(const ClientError& error, const std::string& sql) {
  return fmt::format("{}\nin: {}", error.what(), sql);
}

bool is_refresh(const Step& step) { return step.sql.starts_with(kRefresh); }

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

bool Definer::is_needless(const Step& step) {
  return std::ranges::any_of(step.needs,
                             [&](const auto& each) { return missing_.contains(each); }) ||
         (!step.unless_type.empty() &&
          !connection_
               .query_row(fmt::format("SELECT pg_catalog.to_regtype({})",
                                      quote_literal(step.unless_type)))[0]
               .empty());
}

// A grant that was passed on is made as its grantor. That role may no longer be able to use the
// schema, or may have gained powers by which its grants would count as another's.
std::optional<ClientError> Definer::attempt_as_grantor(const std::string& sql) {
  const std::string name = SqlText(sql)[2].text;
  const std::string grantor = quote_identifier(name);
  const auto is_true = [&](const std::string& condition) {
    return !connection_
                .query(fmt::format("SELECT FROM pg_catalog.pg_roles WHERE rolname = {} AND {}",
                                   quote_literal(name), condition))
                .empty();
  };
  std::vector<std::string> taken;
  for (const std::string power : {"SUPERUSER", "INHERIT"}) {
    const std::string has_it =
        power == "SUPERUSER"
            ? "rolsuper"
            : "rolinherit AND oid IN (SELECT member FROM pg_catalog.pg_auth_members)";
    if (is_true(has_it + " AND rolname <> SESSION_USER") &&
        !attempt(fmt::format("ALTER ROLE {} NO{}", grantor, power))) {
      taken.push_back(power);
    }
  }
  std::string all = sql;
  if (const std::vector<Object> objects = qualified_names(sql);
      !objects.empty() &&
      is_true(fmt::format("NOT pg_catalog.has_schema_privilege(oid, "
                          "pg_catalog.to_regnamespace({})::oid, 'USAGE')",
                          quote_literal(quote_identifier(objects[0].schema))))) {
    all = fmt::format("GRANT USAGE ON SCHEMA {0} TO {1}; {2}; REVOKE USAGE ON SCHEMA {0} FROM {1}",
                      quote_identifier(objects[0].schema), grantor, sql);
  }
  std::optional<ClientError> error = attempt(all);
  if (!taken.empty()) {
    connection_.query(fmt::format("ALTER ROLE {} {}", grantor, fmt::join(taken, " ")));
  }
  return error;
}

// A generated column that has lost its NOT NULL (misfits.h) no longer tells the rows apart.
std::optional<ClientError> Definer::attempt_or_widen_identity(const std::string& sql) {
  std::optional<ClientError> error = attempt(sql);
  if (!error || error->sqlstate != "42809") {
    return error;
  }
  const SqlText text(sql);
  const std::size_t at = text.find({0, text.size()}, "using");
  if (at == 0 || !text[at - 1].is_word("identity") || attempt(text.text({0, at}) + " FULL")) {
    return error;
  }
  fmt::print(stderr, "warning: a replica identity becomes FULL: {}\n", describe(*error, sql));
  return std::nullopt;
}

std::optional<ClientError> Definer::attempt_step(const Step& step) {
  std::string sql = step.sql;
  if (std::ranges::count(definitions_.database_privileges, step) > 0) {
    const Row database = connection_.query_row("SELECT current_database()");
    absl::StrReplaceAll({{kDatabaseMark, "DATABASE " + quote_identifier(database[0])}}, &sql);
  }
  return sql.starts_with("SET ROLE ") ? attempt_as_grantor(sql) : attempt_or_widen_identity(sql);
}

void Definer::run(const Steps& steps) {
  for (const Step& step : steps) {
    if (is_needless(step)) {
      continue;
    }
    if (const auto error = attempt_step(step)) {
      failures_.push_back(describe(*error, step.sql));
      if (&steps == &definitions_.before_rows && !step.needs.empty()) {
        missing_.insert(step.needs.front());
      }
    }
  }
}

// A role's own statement is not shown, since it holds a password's verifier.
void Definer::create_roles() {
  std::vector<std::string> afterwards;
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
  for (const std::string& sql : afterwards) {
    set_up_role(sql);
  }
}

bool Definer::is_idle_setting(const std::string& sql, const ClientError& error) {
  return sql.starts_with("ALTER ROLE ") && error.sqlstate != "42501" && error.sqlstate != "0A000";
}

void Definer::set_up_role(const std::string& sql) {
  const std::optional<ClientError> error = attempt(sql);
  if (error && is_idle_setting(sql, *error)) {
    fmt::print(stderr, "left out a role's setting: {}\n", describe(*error, sql));
  } else if (error) {
    failures_.push_back(describe(*error, sql));
  }
}

// A step that needs one not yet run waits for the next round, with the rest of its list. Returns
// those that were left in the end.
Steps Definer::run_in_rounds(std::vector<Steps> lists) {
  const auto fails = [&](const Step& step) { return is_needless(step) || attempt(step.sql); };
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (Steps& list : lists) {
      const auto first_left = std::ranges::find_if(list, fails);
      has_moved = has_moved || first_left != list.begin();
      list.erase(list.begin(), first_left);
    }
  }
  Steps left;
  for (const Steps& list : lists) {
    left.insert(left.end(), list.begin(), list.end());
  }
  run(left);
  return left;
}

void Definer::create_views() {
  std::vector<Steps> lists;
  lists.reserve(definitions_.views.size());
  for (const Step& view : definitions_.views) {
    lists.push_back({view});
  }
  for (const Step& view : run_in_rounds(std::move(lists))) {
    missing_.insert(view.needs.begin(), view.needs.end());
  }
}

bool Definer::is_for_hand_over(const Step& privilege) {
  if (views_.empty()) {
    for (const Step& step : definitions_.views) {
      if (const SqlText sql(step.sql);
          !step.needs.empty() && !sql[1].is_word("index") && !sql[2].is_word("index")) {
        views_.insert(step.needs.front());
      }
    }
  }
  return !privilege.needs.empty() && !views_.contains(privilege.needs.front()) &&
         !privilege.sql.starts_with("ALTER DEFAULT ");
}

void Definer::hand_over() {
  Steps steps = definitions_.privileges;
  std::erase_if(steps, [&](const Step& step) { return !is_for_hand_over(step); });
  run(steps);
  require_no_failure();
}

void Definer::run_last_steps(bool has_handed_over) {
  Steps steps = definitions_.after_views;
  std::erase_if(steps, is_refresh);
  run(steps);
  steps = definitions_.privileges;
  std::erase_if(steps, [&](const Step& step) { return has_handed_over && is_for_hand_over(step); });
  run(steps);
  run(definitions_.database_privileges);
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
  run_in_rounds(definitions_.entangled);
  if (missing_.empty()) {  // Version 1 does not say which steps would touch what is there already.
    require_no_failure();
  }
  connection_.query("SAVEPOINT trial");
  for (const Steps& indexes : definitions_.indexes) {
    run(indexes);
  }
  create_views();
  run(definitions_.after_indexes);
  run_last_steps();
  connection_.query("ROLLBACK TO trial; RELEASE trial");
  require_no_failure();
  run(definitions_.sequence_states);
  require_no_failure();
}

void Definer::add_views() {
  create_views();
  require_no_failure();
}

void Definer::finish(bool has_handed_over) {
  run_last_steps(has_handed_over);
  std::vector<Steps> refreshes;
  for (const Step& step : definitions_.after_views) {
    if (is_refresh(step)) {
      refreshes.push_back({step});
    }
  }
  // Its owner may have lost a right since, or its query fail on today's rows. The rest is whole.
  const std::size_t before = failures_.size();
  run_in_rounds(std::move(refreshes));
  for (; failures_.size() > before; failures_.pop_back()) {
    fmt::print(stderr, "warning: a materialized view is left without rows: {}\n", failures_.back());
  }
  require_no_failure();
}

}  // namespace baton::cli
