#include "cli/dump/definer.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>
#include <utility>

#include "cli/dump/login_settings.h"
#include "cli/dump/session.h"
#include "cli/dump/step_names.h"
#include "cli/old_releases/old_restores.h"

namespace baton::cli {
namespace {

constexpr const char* kOwnersGiven = "owners given";
constexpr const char* kTakenOver = "taken over";

// A step is known by its text, so that a note does not depend on the order of the plan.
std::string note_on(std::string_view state, const Step& step) {
  const XXH128_hash_t hash = XXH3_128bits(step.sql.data(), step.sql.size());
  return fmt::format("{} {:016x}{:016x}", state, hash.high64, hash.low64);
}

// A cancel or damage says nothing of a step. Other codes of their classes may be a user's
// function's.
bool ends_the_restore(const ClientError& error) {
  const std::string& state = error.sqlstate;
  return (error.blames_node() && state != "55000") || state == "57014" || state == "XX001" ||
         state == "XX002";
}

Steps joined(std::initializer_list<Steps> lists) {
  Steps all;
  for (const Steps& list : lists) {
    all.insert(all.end(), list.begin(), list.end());
  }
  return all;
}

// Each partition comes after its indexes and its table's.
Steps indexes_and_attachments(const RestorePlan& plan) {
  std::multimap<Object, const Steps*> left;
  for (const Steps& list : plan.indexes) {
    if (!list.empty()) {
      left.emplace(list[0].needs.empty() ? Object() : list[0].needs[0], &list);
    }
  }
  Steps steps;
  const auto add = [&](const Steps& list) { steps.insert(steps.end(), list.begin(), list.end()); };
  if (!plan.attachments.empty()) {
    add(plan.refreshes_for_indexes);
  }
  for (const Step& attachment : plan.attachments) {
    for (const Object& table : attachment.needs) {
      while (const auto list = left.extract(table)) {
        add(*list.mapped());
      }
    }
    steps.push_back(attachment);
  }
  for (const auto& [table, list] : left) {
    add(*list);
  }
  return steps;
}

// A query that has a row if the database has what a step's `unless_type` names.
std::string search_for(const std::string& name) {
  if (!name.ends_with("()")) {
    return fmt::format(
        "SELECT WHERE pg_catalog.to_regtype({0}) IS NOT NULL OR "
        "pg_catalog.to_regclass({0})::oid IN (SELECT seqrelid FROM pg_catalog.pg_sequence)",
        quote_literal(name));
  }
  const Object routine = qualified_names(name).at(0);
  return fmt::format(
      "SELECT FROM pg_catalog.pg_proc JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace "
      "WHERE nspname = {} AND proname = {}",
      quote_literal(routine.schema), quote_literal(routine.name));
}

}  // namespace

std::string Definer::done_note(const Step& step) { return note_on("done", step); }

std::optional<ClientError> Definer::attempt(const std::string& sql) {
  return attempt_work([&] { connection_.query(sql); });
}

std::optional<ClientError> Definer::attempt_work(absl::FunctionRef<void()> work) {
  connection_.query("SAVEPOINT step");
  std::optional<ClientError> failure;
  try {
    work();
  } catch (const ClientError& error) {
    if (ends_the_restore(error)) {
      throw;
    }
    failure = error;
  }
  connection_.query(failure ? "ROLLBACK TO step; RELEASE step" : "RELEASE step");
  return failure;
}

bool Definer::is_needless(const Step& step) const {
  return notes_.contains(done_note(step)) ||
         std::ranges::any_of(step.needs, [&](const auto& each) { return missing_.contains(each); });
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
  fmt::print(stderr, "warning: a replica identity becomes FULL: {}\n", with_statement(*error, sql));
  return std::nullopt;
}

std::optional<ClientError> Definer::attempt_step(const Step& step) {
  std::string sql = step.sql;
  // No name can hold the mark, but a setting's value can.
  if (const std::size_t mark = sql.find(kDatabaseMark);
      mark != std::string::npos &&
      (setting_stored_by(sql)
           ? SqlText(sql)[1].is_word("database") || SqlText(sql)[3].is_keyword("in")
           : std::ranges::count(plan_.database_privileges, step) > 0)) {
    const Row database = connection_.query_row("SELECT current_database()");
    sql.replace(mark, std::strlen(kDatabaseMark), "DATABASE " + quote_identifier(database[0]));
  }
  // In Baton that role is the first superuser, whose objects go to whoever restores.
  if (constexpr std::string_view kRole = R"("pg_database_owner")";
      sql.starts_with("ALTER ") && sql.ends_with(fmt::format(" OWNER TO {}", kRole))) {
    return attempt(sql) ? attempt(sql.substr(0, sql.size() - kRole.size()) + "SESSION_USER")
                        : std::nullopt;
  }
  return unless_made_before(step, sql.starts_with("SET ROLE ") ? attempt_as_grantor(sql)
                                                               : attempt_or_widen_identity(sql));
}

// A view that an older release has made may be only a stand-in.
std::optional<ClientError> Definer::unless_made_before(const Step& step,
                                                       std::optional<ClientError> error) {
  if (!error || !notes_.contains(kTakenOver) || !was_made_before(step, *error)) {
    return error;
  }
  return step.sql.starts_with("CREATE VIEW ") ? attempt(replacing(step).sql) : std::nullopt;
}

// An earlier release kept some names in literals as they were written, for each use to look up.
// Such a one may lack its schema, or its object. That is known only once waiting has not helped.
std::vector<RefusedStep> Definer::retry_with_unknown_names(const std::vector<RefusedStep>& refused,
                                                           StepAttempt attempt) {
  if (refused.empty()) {
    return {};
  }
  connection_.query("SET LOCAL baton_restore.unknown_names = on");
  std::vector<RefusedStep> left = run_in_rounds(refused, attempt);
  connection_.query("SET LOCAL baton_restore.unknown_names = off");
  return left;
}

std::vector<RefusedStep> Definer::try_all(const Steps& steps) {
  const auto attempt = [&](const Step& step) {
    return is_needless(step) ? std::nullopt : attempt_step(step);
  };
  const std::vector<RefusedStep> refused = run_in_rounds(steps, attempt);
  return std::ranges::any_of(refused, makes_table, &RefusedStep::step)
             ? retry_with_unknown_names(refused, attempt)
             : refused;
}

void Definer::report(const std::vector<RefusedStep>& refused) {
  for (const auto& [step, is_bare, error] : refused) {
    if (!is_needless(step)) {
      failures_.push_back(with_statement(error, step.sql));
      if (step.sql.starts_with("CREATE OR REPLACE VIEW ") && step.columns.empty()) {
        failures_.back() += fmt::format(
            "\nThe dump lacks this view's columns. Give them with --view \"{} (column type, "
            "...)\".",
            qualified_names(step.sql).at(0).text());
      }
      if ((makes_table(step) || makes_view(step)) && !step.needs.empty()) {
        missing_.insert(step.needs.front());
      }
    }
  }
}

// A role's own statement is not shown, since it holds a password's verifier.
void Definer::create_roles() {
  std::vector<std::string> afterwards;
  for (const RoleDefinition& role : plan_.roles) {
    if (!connection_
             .query("SELECT 1 FROM pg_catalog.pg_roles WHERE rolname = " + quote_literal(role.name))
             .empty()) {
      for (const std::string& sql : role.once_all_exist) {
        if (const auto setting = setting_stored_by(sql); setting && changes_answers(*setting)) {
          fmt::print(stderr, "left out, since the role is there already: {}\n", sql);
        }
      }
      continue;
    }
    if (const auto error = attempt(role.creation)) {
      failures_.push_back(with_statement(*error, "CREATE ROLE " + quote_identifier(role.name)));
    } else {
      afterwards.insert(afterwards.end(), role.once_all_exist.begin(), role.once_all_exist.end());
    }
  }
  for (const std::string& sql : afterwards) {
    set_up_role(sql);
  }
}

bool Definer::is_idle_setting(const std::string& sql, const ClientError& error) {
  const std::optional<std::string> setting = setting_stored_by(sql);
  return setting && !changes_answers(*setting) && error.sqlstate != "42501" &&
         error.sqlstate != "0A000";
}

void Definer::set_up_role(const std::string& sql) {
  const std::optional<ClientError> error = attempt_step(sql);
  if (error && is_idle_setting(sql, *error)) {
    fmt::print(stderr, "left out a role's setting: {}\n", with_statement(*error, sql));
  } else if (error) {
    failures_.push_back(with_statement(*error, sql));
  }
}

void Definer::skip_existing_types() {
  for (const Steps* steps :
       {&plan_.objects, &plan_.closings, &plan_.closings_by_superuser, &plan_.sequence_states,
        &plan_.checks, &plan_.defaults_and_policies, &plan_.privileges, &plan_.last}) {
    for (const Step& step : *steps) {
      if (!step.unless_type.empty() && !connection_.query(search_for(step.unless_type)).empty()) {
        notes_.insert(done_note(step));
      }
    }
  }
}

// What needs an index, as a view may, is put off until the last transaction. A table cannot be.
void Definer::create_objects() {
  Steps owners;
  // Only a superuser could still load the rows of others' tables.
  if (connection_.query_row("SHOW is_superuser")[0] == "on") {
    std::ranges::copy_if(plan_.privileges, std::back_inserter(owners), gives_owner);
    owners = joined({owners, plan_.closings_by_superuser});
    notes_.insert(kOwnersGiven);
  }
  for (const Steps& steps : {plan_.objects, joined({plan_.closings, owners})}) {
    for (const RefusedStep& refused : try_all(steps)) {
      const std::string& state = refused.error.sqlstate;
      if (makes_table(refused.step) || state == "42P07" || state == "42723") {  // Or a taken name.
        report({refused});
      } else {
        notes_.insert(note_on(refused.is_bare ? "bare" : "later", refused.step));
      }
    }
  }
}

Steps Definer::steps_put_off() const {
  Steps steps;
  for (const Step& step : joined({plan_.objects, plan_.closings})) {
    if (notes_.contains(note_on("bare", step))) {
      steps.push_back(replacing(step));
    } else if (notes_.contains(note_on("later", step))) {
      steps.push_back(step);
    }
  }
  std::ranges::copy_if(plan_.privileges, std::back_inserter(steps), [&](const Step& step) {
    if (!notes_.contains(kOwnersGiven)) {
      return !step.sql.starts_with("REVOKE ");
    }
    return !gives_owner(step) || notes_.contains(note_on("later", step));
  });
  return steps;
}

// A restorer who is no superuser may need the rights that an owner has given up, until the end.
Steps Definer::exact_grants() const {
  Steps steps;
  if (!notes_.contains(kOwnersGiven)) {
    std::ranges::remove_copy_if(plan_.privileges, std::back_inserter(steps), gives_owner);
  }
  return steps;
}

void Definer::require_no_failure() const {
  if (!failures_.empty()) {
    throw std::runtime_error(fmt::format("the database refuses {} of the definitions:\n{}",
                                         failures_.size(), fmt::join(failures_, "\n")));
  }
}

Definer::Notes Definer::start(const MisfitKeeper& misfits) {
  create_roles();
  report(try_all(plan_.settings));
  skip_existing_types();
  create_objects();
  if (missing_.empty()) {  // Version 1 does not say which steps would touch what is there already.
    require_no_failure();
  }
  connection_.query("SAVEPOINT trial");
  const auto run = [&](const Step& step) { misfits.add_rule(connection_, step); };
  finish({[] {}, run, run, [](const Step&) {}});
  connection_.query("ROLLBACK TO trial; RELEASE trial");
  report(try_all(plan_.sequence_states));
  require_no_failure();
  return notes_;
}

Definer::Notes Definer::take_over() {
  notes_.insert(kTakenOver);
  skip_existing_types();
  create_objects();
  require_no_failure();
  return notes_;
}

// Its owner may have lost a right since, or its query fail on today's rows. The rest is whole.
void Definer::refresh(const Steps& steps, const RowWork& work) {
  const auto attempt = [&](const Step& step) { return attempt_work([&] { work.refresh(step); }); };
  for (const RefusedStep& refused :
       retry_with_unknown_names(run_in_rounds(steps, attempt), attempt)) {
    connection_.query(refused.step.sql + " WITH NO DATA");  // It may have been filled for an index.
    fmt::print(stderr, "warning: a materialized view is left without rows: {}\n",
               with_statement(refused.error, refused.step.sql));
  }
}

void Definer::finish(const RowWork& work) {
  const Steps keys = indexes_and_attachments(plan_);
  std::set<std::string> rules;
  for (const Step& step :
       joined({keys, plan_.computed_indexes, plan_.checks, plan_.foreign_keys})) {
    rules.insert(step.sql);
  }
  std::set<std::string> strict;  // Their keys may read a partition that is not attached yet.
  for (const Step& step : plan_.attachments) {
    strict.insert(step.sql);
  }
  std::map<std::string, Object> waiting;  // The tables of the rules that have been refused so far.
  const auto attempt = [&](const Step& step) -> std::optional<ClientError> {
    if (is_needless(step)) {
      return std::nullopt;
    }
    if (step.sql.starts_with(kRefresh)) {  // It is made again below, and only that one counts.
      attempt_work([&] { work.refresh(step); });
      return std::nullopt;
    }
    if (!rules.contains(step.sql)) {
      return attempt_step(step);
    }
    // An attachment, or a table's index, would make an index of its own in place of a missing one.
    if (std::ranges::any_of(
            waiting,
            [&](const auto& rule) { return std::ranges::count(step.needs, rule.second) > 0; }) &&
        step.needs.size() > 1 && std::ranges::count(plan_.foreign_keys, step) == 0) {
      return ClientError("42P17", "an index of the table is refused");
    }
    const auto add = strict.contains(step.sql) ? work.add_rule_if_all_fit : work.add_rule;
    auto error = unless_made_before(step, attempt_work([&] { add(step); }));
    waiting.erase(step.sql);
    if (error && step.needs.size() == 1) {
      waiting.emplace(step.sql, step.needs[0]);
    }
    return error;
  };
  const auto those_refused = [&](const Steps& steps) {
    Steps left;
    for (const RefusedStep& refused : run_in_rounds(steps, attempt)) {
      left.push_back(refused.is_bare ? replacing(refused.step) : refused.step);
    }
    return left;
  };
  Steps left = those_refused(joined({steps_put_off(), plan_.defaults_and_policies, keys}));
  for (std::size_t before = 0;
       !left.empty() && std::exchange(before, left.size()) != left.size();) {
    left = those_refused(joined({plan_.refreshes_for_indexes, left}));
  }
  strict.clear();
  const auto run_for_good = [&](const Steps& steps) {
    report(retry_with_unknown_names(run_in_rounds(steps, attempt), attempt));
  };
  run_for_good(joined({left, plan_.refreshes_for_indexes, plan_.computed_indexes}));
  work.load_the_rest();
  refresh(plan_.refreshes, work);
  run_for_good(joined(
      {plan_.checks, plan_.foreign_keys, plan_.last, exact_grants(), plan_.database_privileges}));
  report(try_all(plan_.event_triggers));
  require_no_failure();
}

}  // namespace baton::cli
