#include "cli/old_releases/misfits.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "cli/dump/step_names.h"

namespace baton::cli {
namespace {

constexpr const char* kAsStored = "SET LOCAL baton.as_stored = on";
constexpr const char* kStrictly = "SET LOCAL baton.as_stored = off";

bool has(const SqlText& sql, SqlText::Span span, std::string_view keyword) {
  return sql.find(span, keyword) != span.to;
}

bool names_any(const SqlText& sql, SqlText::Span span, const std::set<std::string>& columns) {
  for (std::size_t at = span.from; at < span.to; ++at) {
    if (sql[at].is_word() && columns.contains(sql[at].text)) {
      return true;
    }
  }
  return false;
}

// A table's indexes must keep their order (index_order.h).
void add_first_index(Definitions& definitions, const Step& step) {
  auto list = std::ranges::find_if(definitions.indexes, [&](const Steps& each) {
    return !each.empty() && each[0].needs == step.needs;
  });
  if (list == definitions.indexes.end()) {
    list = definitions.indexes.emplace(list);
  }
  list->insert(list->begin(), step);
}

// Generated values may be computed anew, and a table's own key does not take every pg_lsn.
void postpone_in(Step& step, Definitions& definitions) {
  const SqlText sql(step.sql);
  const TableText table(sql);
  const auto alter = [&](std::string_view action) {
    return Step(fmt::format("ALTER TABLE {} {}", table.name, action), step.needs);
  };
  std::set<std::string> doubtful;
  std::vector<std::string> kept;
  for (SqlText::Span element : table.elements) {
    const std::size_t key = sql.find(element, "primary");
    const bool is_generated = has(sql, element, "stored");
    if (has(sql, element, "check")) {
      definitions.after_indexes.push_back(alter("ADD " + sql.text(element)));
      continue;
    }
    if (key != element.to && names_any(sql, {key + 2, sql.after_group(key + 2)}, doubtful)) {
      add_first_index(definitions, alter("ADD " + sql.text(element)));
      continue;
    }
    if (is_generated || sql[element.from + 1].is_word("pg_lsn")) {
      doubtful.insert(sql[element.from].text);
    }
    if (is_generated && sql[element.to - 1].is_keyword("null")) {
      definitions.after_indexes.push_back(
          alter(fmt::format("ALTER {} SET NOT NULL", sql.text({element.from, element.from + 1}))));
      element.to -= 2;
    }
    kept.push_back(sql.text(element));
  }
  step.sql = table.with(kept);
}

// An outer join can put a NULL into a column of any domain.
void postpone_not_null(Step& domain, Definitions& definitions) {
  const SqlText sql(domain.sql);
  definitions.after_indexes.emplace_back(domain).sql =
      fmt::format("ALTER {} SET NOT NULL", sql.text({1, 5}));
  domain.sql = sql.text({0, sql.size() - 2});
}

// Release 0.4.0 compared records of unlike fields, which now gets 42804. A key cannot be looked for
// among rows that are in the wrong partitions, which gets 55000.
bool is_about_values(const ClientError& error) {
  return error.sqlstate.starts_with("22") || error.sqlstate.starts_with("23") ||
         error.sqlstate.starts_with("54") || error.sqlstate == "42804" || error.sqlstate == "55000";
}

// A user's function can raise anything, but a cancel or a fault of the node says nothing of a step.
bool may_be_a_refusal(const ClientError& error) {
  return (!error.blames_node() || error.sqlstate == "55000") && !error.sqlstate.starts_with("57") &&
         !error.sqlstate.starts_with("58") && !error.sqlstate.starts_with("XX");
}

// Gives the error, and undoes the work, if the rows were at fault.
std::optional<ClientError> try_on_rows(Connection& connection,
                                       bool (*blames_rows)(const ClientError&),
                                       absl::FunctionRef<void()> work) {
  connection.query("SAVEPOINT strictly");
  try {
    work();
    return std::nullopt;
  } catch (const ClientError& error) {
    if (!blames_rows(error)) {
      throw;
    }
    connection.query("ROLLBACK TO strictly");
    return error;
  }
}

// An index is there before the rows if a generated column names it. It must keep its OID, so it is
// emptied and built again.
void load_past_indexes(Connection& connection, const Part& part, absl::FunctionRef<void()> copy) {
  const std::string reindex = "REINDEX TABLE " + part.table;
  connection.query("SET LOCAL baton_restore.empty_indexes = on; " + reindex);
  connection.query("SET LOCAL baton_restore.empty_indexes = off");
  copy();
  connection.query(reindex);
}

}  // namespace

void postpone_rules(Definitions& definitions) {
  for (Steps* steps : {&definitions.before_rows, &definitions.views}) {
    for (Step& step : *steps) {
      if (step.sql.starts_with("CREATE TABLE ")) {
        postpone_in(step, definitions);
      } else if (step.sql.starts_with("CREATE DOMAIN ") && step.sql.ends_with(" NOT NULL")) {
        postpone_not_null(step, definitions);
      }
    }
  }
}

void MisfitKeeper::load(Connection& connection, const Part& part, Progress& progress,
                        absl::FunctionRef<void()> copy) const {
  if (!is_allowed_ || target_ != Server::kBaton) {
    return copy();
  }
  if (const std::optional<ClientError> error = try_on_rows(connection, is_about_values, copy)) {
    connection.query(kAsStored);
    const bool breaks_an_index = try_on_rows(connection, is_about_values, copy).has_value();
    if (breaks_an_index) {
      load_past_indexes(connection, part, copy);
    }
    connection.query(kStrictly);
    progress.note(fmt::format(
        "warning: {} has rows that could not be made today. They are kept, {}: {}", part.table,
        breaks_an_index ? "and an index is left not valid"
                        : "with NULL for any generated value that cannot be computed",
        error->what()));
  }
}

std::optional<std::string> MisfitKeeper::add_rule(Connection& connection, const Step& step) const {
  const SqlText sql(step.sql);
  const auto run = [&] { connection.query(step.sql); };
  // PostgreSQL refuses to validate a domain that is in an array or a composite.
  const bool may_refuse = target_ == Server::kPostgres && sql[1].is_keyword("domain");
  if (!is_allowed_ && !may_refuse) {
    run();
    return std::nullopt;
  }
  const bool validates = sql[0].is_word("alter") && sql[5].is_keyword("validate");
  const bool attaches = sql[0].is_word("alter") && sql[5].is_keyword("attach");
  const SqlText::Span whole{0, sql.size()};
  // A check may also look up a name that an earlier release stored as it was written.
  const bool may_call = validates || has(sql, whole, "check") || may_refuse || attaches ||
                        !routines_called_in(step.sql).empty();
  const std::optional<ClientError> error =
      try_on_rows(connection, may_call ? may_be_a_refusal : is_about_values, run);
  if (!error) {
    return std::nullopt;
  }
  std::string_view outcome;
  if (validates || has(sql, whole, "check") || has(sql, whole, "foreign")) {
    if (!validates) {
      connection.query(step.sql + " NOT VALID");
    }
    outcome = "a constraint is left NOT VALID";
  } else if (sql[1].is_keyword("domain")) {
    connection.query(sql.text({0, 5}) +
                     " ADD CONSTRAINT value_is_required CHECK (num_nulls(VALUE) = 0) NOT VALID");
    outcome = "a domain's NOT NULL becomes a check that is NOT VALID";
  } else if (step.sql.ends_with(" SET NOT NULL")) {
    outcome = "a generated column is left without NOT NULL";
  } else if (target_ == Server::kBaton) {
    connection.query(kAsStored);
    run();
    connection.query(kStrictly);
    outcome = attaches ? "a partition may keep rows that do not fit its bounds or rules, and then "
                         "queries read all partitions until REINDEX TABLE"
              : error->sqlstate == "23502" ? "a primary key is left with NULLs"
              : has(sql, whole, "primary") && error->sqlstate.starts_with("54")
                  ? "a primary key becomes an index of its own"
                  : "an index is left not valid";
  } else {
    throw ClientError(*error);
  }
  return fmt::format("warning: {}: {}", outcome, with_statement(*error, step.sql));
}

}  // namespace baton::cli
