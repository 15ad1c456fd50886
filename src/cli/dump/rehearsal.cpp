#include "cli/dump/rehearsal.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "cli/dump/definer.h"
#include "cli/dump/login_settings.h"
#include "cli/dump/part_loader.h"
#include "cli/dump/scratch_node.h"
#include "cli/dump/selection.h"
#include "cli/dump/session.h"
#include "cli/dump/step_names.h"
#include "types/io.h"

namespace baton::cli {
namespace {

std::string plain_name(const Object& object) {
  return types::quote_identifier(object.schema) + "." + types::quote_identifier(object.name);
}

// What the operator names to leave it out.
std::string name_of_step(const Step& step) {
  const SqlText sql(step.sql);
  const std::vector<Object> names = qualified_names(step.sql);
  if (sql[0].is_word("create") && !names.empty()) {
    if (sql[1].is_word("index") || sql[1].is_word("unique")) {
      return "index " + plain_name(name_made_by(step));
    }
    if (sql[1].is_word("event")) {
      return "event trigger " + types::quote_identifier(sql[3].text);
    }
    if (const std::size_t kind = sql[1].is_word("constraint") ? 2 : 1;
        sql[kind].is_word("trigger") || sql[kind].is_word("policy") || sql[kind].is_word("rule")) {
      return fmt::format("{} {} on {}", sql[kind].text, types::quote_identifier(sql[kind + 1].text),
                         plain_name(step.needs.front()));
    }
    if (makes_routine(step)) {
      return sql[1].text + " " + RoutineText(step).signature;
    }
    return sql[1].text + (sql[1].is_word("materialized") ? " view " : " ") + plain_name(names[0]);
  }
  if (sql[0].is_word("alter") && sql[5].is_word("add") && sql[6].is_keyword("constraint")) {
    return fmt::format("constraint {} on {}", types::quote_identifier(sql[7].text),
                       plain_name(names.at(0)));
  }
  if (sql[0].is_word("alter") && sql[1].is_word("database")) {
    return name_of_database_setting(setting_stored_by(step.sql).value());
  }
  std::string line = absl::StrReplaceAll(step.sql, {{"\n", " "}, {"\r", " "}});
  absl::RemoveExtraAsciiWhitespace(&line);
  return "statement " + line;
}

std::string without_column(const std::string& list, const std::string& column) {
  const SqlText names(list);
  std::vector<std::string> kept;
  for (std::size_t at = 0; at < names.size(); at += 2) {
    if (names[at].text != column) {
      kept.push_back(quote_identifier(names[at].text));
    }
  }
  return fmt::to_string(fmt::join(kept, ", "));
}

std::string_view reason_in(const ClientError& error) {
  std::string_view reason = error.what();
  reason = reason.substr(0, reason.find('\n'));
  return reason.substr(reason.find_first_not_of(' ', reason.find(':') + 1));
}

Connection connect_to(const ScratchNode& node) {
  Connection connection(node.conninfo());
  use_restore_settings(connection);
  connection.query("SET client_min_messages = error");
  return connection;
}

class Rehearsal {
 public:
  Rehearsal(Connection& connection, Manifest& manifest, std::set<Object> unchosen)
      : connection_(connection),
        manifest_(manifest),
        all_(manifest.definitions),
        unchosen_(std::move(unchosen)),
        plan_(all_),
        definer_(connection, plan_) {}

  std::map<std::string, std::string> run() && {
    if (!try_as_restore() && unrunnable_.empty()) {
      return {};
    }
    connection_.query("BEGIN");
    try_roles();
    for (Steps* steps : lists_of(all_)) {
      for (Step& step : *steps) {
        trials_.push_back({.step = step,
                           .name = name_of_step(step),
                           .whole = &step,
                           .has_passed = step.sql.starts_with(kRefresh)});
      }
    }
    while (try_round()) {
    }
    connection_.query("ROLLBACK");
    take_out_failed();
    if (const auto failure = is_partly_untried_ ? std::nullopt : try_as_restore()) {
      throw std::runtime_error("nothing was dumped, since a restore would fail: " + *failure);
    }
    return std::move(refused_);
  }

 private:
  // A step, or a piece of a CREATE TABLE that was refused as a whole.
  struct Trial {
    Step step;
    std::string name;
    Step* whole = nullptr;
    enum class Piece : std::uint8_t { kAll, kTable, kColumn, kDefault, kConstraint };
    Piece piece = Piece::kAll;
    std::size_t element = 0;
    bool has_passed = false;
    std::optional<ClientError> error;
  };
  using Piece = Trial::Piece;

  std::optional<std::string> try_as_restore() {
    const RestorePlan plan(all_);
    std::optional<std::string> failure;
    connection_.query("BEGIN");
    try {
      Definer(connection_, plan).start(MisfitKeeper(Server::kBaton, false));
    } catch (const ClientError&) {
      throw;  // The node has failed, and not a definition.
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
    check_bodies(plan);
    connection_.query("ROLLBACK");
    return failure;
  }

  // A table cannot be loaded or written if Baton lacks what one of its functions uses. The search
  // path of their callers is not known, so every schema is on it.
  void check_bodies(const RestorePlan& plan) {
    std::set<Object> used;
    std::set<std::string> schemas{"public"};
    for (const Steps* steps : lists_of(all_)) {
      for (const Step& step : *steps) {
        if (!step.needs.empty() && step.sql.starts_with("CREATE SCHEMA ")) {
          schemas.insert(quote_identifier(step.needs[0].schema));
        }
        if (steps != &all_.privileges && !makes_view(step) && !makes_routine(step)) {
          used.merge(names_used_by(step));
        }
      }
    }
    connection_.query(
        fmt::format("SET LOCAL check_function_bodies = on; SET LOCAL search_path = {}",
                    fmt::join(schemas, ", ")));
    for (const Step& step : plan.objects) {
      if (makes_routine(step) && used.contains(name_made_by(step))) {
        if (const auto error = definer_.attempt_step(replacing(step));
            error && (error->sqlstate == "0A000" || error->sqlstate == "42883" ||
                      error->sqlstate == "42704")) {
          unrunnable_.emplace(step.sql, *error);
        }
      }
    }
  }

  void refuse(const std::string& name, const ClientError& error) {
    refused_[name] = reason_in(error);
  }

  void try_roles() {
    std::erase_if(all_.roles, [&](const RoleDefinition& role) {
      const std::optional<ClientError> error = definer_.attempt_step(role.creation);
      if (error) {
        refuse("role " + types::quote_identifier(role.name), *error);
      }
      return error.has_value();
    });
    for (RoleDefinition& role : all_.roles) {
      std::erase_if(role.once_all_exist, [&](const std::string& sql) {
        const std::optional<ClientError> error = definer_.attempt_step(sql);
        const bool is_refused = error && !Definer::is_idle_setting(sql, *error);
        if (is_refused) {
          refuse(name_of_step(sql), *error);
        }
        return is_refused;
      });
    }
  }

  // Any step may need any other, so they are tried until no more of them pass.
  bool try_round() {
    bool has_moved = false;
    for (std::size_t i = 0; i < trials_.size(); ++i) {  // The list grows meanwhile.
      Trial& trial = trials_[i];
      if (trial.has_passed) {
        continue;
      }
      const auto body = unrunnable_.find(trial.step.sql);
      trial.error = body != unrunnable_.end() ? body->second : definer_.attempt_step(trial.step);
      if (trial.error && trial.piece == Piece::kAll &&
          trial.step.sql.starts_with("CREATE TABLE ")) {
        split_table(trial);
        trial.error = definer_.attempt_step(trial.step);
      }
      trial.has_passed = !trial.error;
      has_moved = has_moved || trial.has_passed;
    }
    return has_moved;
  }

  void split_table(Trial& trial) {
    const SqlText sql(trial.whole->sql);
    const TableText table(sql);
    const std::string name = plain_name(trial.step.needs.front());
    trial.piece = Piece::kTable;
    // A partitioned table cannot do without the columns of its key.
    const SqlText options(table.options);
    std::vector<std::string> key;
    const auto is_in_key = [&](SqlText::Span element) {
      for (std::size_t at = 3; options[0].is_word("partition") && at < options.after_group(3);
           ++at) {
        if (options[at].is_word(sql[element.from].text)) {
          return true;
        }
      }
      return false;
    };
    for (std::size_t i = 0; i < table.elements.size(); ++i) {
      const SqlText::Span element = table.elements[i];
      const auto add = [&](Piece piece, std::string_view kind, const std::string& action) {
        const Step step(fmt::format("ALTER TABLE {} {}", table.name, action), trial.step.needs);
        trials_.push_back({step,
                           piece == Piece::kConstraint
                               ? name_of_step(step)
                               : fmt::format("{} {}.{}", kind, name,
                                             types::quote_identifier(sql[element.from].text)),
                           trial.whole, piece, i});
      };
      if (sql[element.from].is_keyword("constraint")) {
        add(Piece::kConstraint, "", "ADD " + sql.text(element));
        continue;
      }
      if (is_in_key(element)) {
        key.push_back(without_default(sql, element));
      } else {
        add(Piece::kColumn, "column", "ADD " + without_default(sql, element));
      }
      if (const SqlText::Span clause = default_in(sql, element); clause.from != clause.to) {
        add(Piece::kDefault, "default of",
            fmt::format("ALTER {} SET {}", sql.text({element.from, element.from + 1}),
                        sql.text(clause)));
      }
    }
    trial.step.sql = table.with(key);
  }

  bool waits_for_unchosen(const Trial& trial) const {
    std::set<Object> named = objects_in_literals(trial.step);
    std::ranges::copy(qualified_names(trial.step.sql), std::inserter(named, named.end()));
    return (trial.error->sqlstate == "42P01" || trial.error->sqlstate == "3F000") &&
           std::ranges::any_of(named, [&](const Object& each) { return unchosen_.contains(each); });
  }

  void excuse_those_that_wait() {
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      for (Trial& trial : trials_) {
        if (!trial.has_passed && waits_for_unchosen(trial)) {
          trial.has_passed = has_moved = is_partly_untried_ = true;
          if (makes_view(trial.step)) {
            unchosen_.insert(trial.step.needs.front());
          }
        }
      }
    }
  }

  void take_out_failed() {
    excuse_those_that_wait();
    std::set<Object> gone;  // All that belongs to these goes with them, unnamed.
    std::map<Step*, std::map<std::size_t, Piece>> cuts;
    for (const Trial& trial : trials_) {
      if (!trial.has_passed && (trial.piece == Piece::kTable || makes_view(trial.step))) {
        gone.insert(trial.step.needs.front());
        refuse(trial.name, *trial.error);
      }
    }
    for (const Trial& trial : trials_) {
      if (!trial.step.needs.empty() && gone.contains(trial.step.needs.front())) {
        trial.whole->sql.clear();
      } else if (!trial.has_passed && trial.piece == Piece::kAll) {
        refuse(trial.name, *trial.error);
        trial.whole->sql.clear();
      } else if (!trial.has_passed &&
                 cuts[trial.whole].emplace(trial.element, trial.piece).second) {
        refuse(trial.name, *trial.error);
      }
    }
    for (const auto& [step, pieces] : cuts) {
      cut_table(*step, pieces);
    }
    for (Steps* steps : lists_of(all_)) {
      std::erase_if(*steps, [](const Step& step) { return step.sql.empty(); });
    }
    std::erase(all_.indexes, Steps());
    std::erase_if(manifest_.parts, [&](const Part& part) { return gone.contains(part.object); });
  }

  void cut_table(Step& step, const std::map<std::size_t, Piece>& pieces) {
    const SqlText sql(step.sql);
    const TableText table(sql);
    std::vector<std::string> kept;
    for (std::size_t i = 0; i < table.elements.size(); ++i) {
      const SqlText::Span element = table.elements[i];
      if (const auto cut = pieces.find(i); cut == pieces.end()) {
        kept.push_back(sql.text(element));
      } else if (cut->second == Piece::kDefault) {
        kept.push_back(without_default(sql, element));
      } else if (cut->second == Piece::kColumn) {
        cut_column(step.needs.front(), sql[element.from].text);
      }
    }
    step.sql = table.with(kept);
  }

  void cut_column(const Object& table, const std::string& column) {
    for (Part& part : manifest_.parts) {
      if (part.object == table) {
        part.columns = without_column(part.columns, column);
        part.generated = without_column(part.generated, column);
      }
    }
  }

  Connection& connection_;
  Manifest& manifest_;
  Definitions& all_;
  std::set<Object> unchosen_;
  const RestorePlan plan_;
  Definer definer_;
  std::map<std::string, ClientError> unrunnable_;  // Routines, by their SQL.
  std::deque<Trial> trials_;
  std::map<std::string, std::string> refused_;
  bool is_partly_untried_ = false;
};

}  // namespace

std::map<std::string, std::string> take_out_refused(Manifest& manifest, std::set<Object> unchosen) {
  const ScratchNode node;
  Connection connection = connect_to(node);
  return Rehearsal(connection, manifest, std::move(unchosen)).run();
}

// Any other refusal may come of the rows that are not here, or of objects that the target has.
void require_rows_to_fit(const Manifest& manifest, const std::vector<LongRow>& rows) {
  if (rows.empty()) {
    return;
  }
  const ScratchNode node;
  Connection connection = connect_to(node);
  const RestorePlan plan(manifest.definitions);
  Definer definer(connection, plan);
  Steps steps = plan.objects;
  for (const Steps& indexes : plan.indexes) {
    steps.insert(steps.end(), indexes.begin(), indexes.end());
  }
  steps.insert(steps.end(), plan.computed_indexes.begin(), plan.computed_indexes.end());
  connection.query("BEGIN");
  run_in_rounds(steps, [&](const Step& step) { return definer.attempt_step(step); });
  std::set<std::string> refusals;
  for (const auto& [table, text] : rows) {
    connection.query("SAVEPOINT long_row");
    try {
      std::string_view left = text;
      connection.copy_in(load_statement(table), [&] { return std::exchange(left, {}); });
    } catch (const ClientError& error) {
      if (error.sqlstate.starts_with("54")) {
        refusals.insert(fmt::format("{}: {}", plain_name(table.object), reason_in(error)));
      }
    }
    connection.query("ROLLBACK TO long_row");
  }
  if (!refusals.empty()) {
    throw std::runtime_error(fmt::format(
        "these tables have a row or key that is too long for Baton:\n  {}\n"
        "Nothing was dumped. Shorten the rows, drop the index, or exclude the table with -T.",
        fmt::join(refusals, "\n  ")));
  }
}

}  // namespace baton::cli
