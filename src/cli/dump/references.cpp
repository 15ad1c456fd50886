#include "cli/dump/references.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

bool names_relation(const SqlText& sql, SqlText::Span span) {
  for (std::size_t at = span.from; at < span.to; ++at) {
    if (sql[at].is_word("regclass") || sql[at].is_word("regtype")) {
      return true;
    }
  }
  return false;
}

void postpone_references_in(Step& step, Definitions& definitions) {
  const SqlText sql(step.sql);
  const TableText table(sql);
  std::vector<std::string> kept;
  for (const SqlText::Span element : table.elements) {
    const std::size_t word = sql.find(element, "default");
    const bool has_default = word != element.to && sql[word + 1].is_symbol('(');
    if (sql.find(element, "check") != element.to && names_relation(sql, element)) {
      definitions.after_indexes.emplace_back(
          fmt::format("ALTER TABLE {} ADD {}", table.name, sql.text(element)), step.needs);
    } else if (const SqlText::Span clause{word, has_default ? sql.after_group(word + 1) : word};
               names_relation(sql, clause)) {
      kept.push_back(sql.text({element.from, clause.from}) + " " +
                     sql.text({clause.to, element.to}));
      definitions.after_views.emplace_back(
          fmt::format("ALTER TABLE ONLY {} ALTER COLUMN {} SET {}", table.name,
                      sql.text({element.from, element.from + 1}), sql.text(clause)),
          step.needs);
    } else {
      kept.push_back(sql.text(element));
    }
  }
  step.sql = table.with(kept);
}

// By the time that a postponed check is added, its table has partitions, and they get it too.
// One may be valid in a partition though it is not in the whole table.
void forget_inherited_checks(Definitions& definitions) {
  std::map<Object, Object> parents;
  for (const Step& step : definitions.views) {
    if (step.sql.starts_with("ALTER TABLE ") && step.needs.size() >= 2) {
      parents[step.needs[0]] = step.needs[1];
    }
  }
  const auto check_of = [](const Step& step) {
    const SqlText sql(step.sql);
    const std::size_t word = sql.find({0, sql.size()}, "check");
    return word == sql.size() || step.needs.empty() ? std::string() : sql[word - 1].text;
  };
  const auto is_valid = [](const Step& step) { return !step.sql.ends_with(" NOT VALID"); };
  std::map<std::pair<Object, std::string>, bool> checks;
  for (const Step& step : definitions.after_indexes) {
    if (std::string name = check_of(step); !name.empty()) {
      checks[{step.needs[0], std::move(name)}] = is_valid(step);
    }
  }
  std::erase_if(definitions.after_indexes, [&](const Step& step) {
    for (auto parent = step.needs.empty() ? parents.end() : parents.find(step.needs[0]);
         parent != parents.end(); parent = parents.find(parent->second)) {
      if (const auto above = checks.find({parent->second, check_of(step)}); above != checks.end()) {
        if (is_valid(step) && !above->second) {
          definitions.after_views.emplace_back(
              fmt::format("ALTER TABLE {}.{} VALIDATE CONSTRAINT {}",
                          quote_identifier(step.needs[0].schema),
                          quote_identifier(step.needs[0].name), quote_identifier(check_of(step))),
              step.needs);
        }
        return true;
      }
    }
    return false;
  });
}

// Without the braces and quotes of an array, so that what is left is names as SQL writes them.
std::string elements_of(std::string_view array) {
  std::string names;
  bool is_quoted = false;
  for (std::size_t at = 0; at < array.size(); ++at) {
    if (array[at] == '"') {
      is_quoted = !is_quoted;
    } else if (array[at] == '\\' && at + 1 < array.size()) {
      names += array[++at];
    } else if (is_quoted || (array[at] != '{' && array[at] != '}')) {
      names += array[at];
    }
  }
  return names;
}

void add_named(const Steps& steps, std::set<Object>& named) {
  for (const Step& step : steps) {
    named.merge(relations_named_by(step));
  }
}

// For CREATE INDEX, or ALTER TABLE that adds a key.
Object index_of(const Step& step) {
  const SqlText sql(step.sql);
  const std::size_t word =
      sql.find({0, sql.size()}, sql[0].is_word("alter") ? "constraint" : "index");
  const std::vector<Object> names = qualified_names(step.sql);
  return {names.empty() ? "" : names.front().schema, sql[word + 1].text};
}

Steps take_indexes(Definitions& definitions, absl::FunctionRef<bool(const Step&)> is_taken) {
  Steps taken;
  for (Steps& indexes : definitions.indexes) {
    std::ranges::copy_if(indexes, std::back_inserter(taken), is_taken);
    std::erase_if(indexes, is_taken);
  }
  return taken;
}

// Columns keep their order, so all that follow such a generated one are added later too.
void split_at_generated(Step& step, std::vector<Steps>& later) {
  const SqlText sql(step.sql);
  const TableText table(sql);
  std::vector<std::string> kept;
  Steps columns;
  for (const SqlText::Span element : table.elements) {
    if (columns.empty() &&
        (sql.find(element, "stored") == element.to || !names_relation(sql, element))) {
      kept.push_back(sql.text(element));
      continue;
    }
    Steps& list = sql[element.from].is_keyword("constraint") ? later.emplace_back() : columns;
    list.emplace_back(fmt::format("ALTER TABLE {} ADD {}", table.name, sql.text(element)),
                      step.needs);
  }
  if (!columns.empty()) {
    step.sql = table.with(kept);
    later.push_back(std::move(columns));
  }
}

// No column can be added once the rows are there, so the indexes that those name come first too.
void advance_indexes(Definitions& definitions, std::set<Object>& named) {
  const auto is_named = [&](const Step& step) { return named.contains(index_of(step)); };
  for (Steps taken; !(taken = take_indexes(definitions, is_named)).empty();) {
    add_named(taken, named);
    for (const Step& index : taken) {
      definitions.entangled.push_back({index});
    }
  }
}

// A view without columns can be named, and later replaced by the real one.
void add_stand_ins(Definitions& definitions, const std::set<Object>& named) {
  constexpr std::string_view kCreate = "CREATE ";
  for (Step& view : definitions.views) {
    if (view.sql.starts_with("CREATE VIEW ") && named.contains(qualified_names(view.sql).at(0))) {
      definitions.before_rows.emplace_back(SqlText(view.sql).text({0, 5}) + " AS SELECT",
                                           view.needs);
      view.sql.insert(kCreate.size(), "OR REPLACE ");
    }
  }
}

// One that names another index is made with the views, which wait for each other.
void postpone_indexes(Definitions& definitions) {
  std::set<Object> all;
  for (const Steps& indexes : definitions.indexes) {
    std::ranges::transform(indexes, std::inserter(all, all.end()), index_of);
  }
  const Steps waiting = take_indexes(definitions, [&](const Step& step) {
    return std::ranges::any_of(relations_named_by(step),
                               [&](const Object& each) { return all.contains(each); });
  });
  definitions.views.insert(definitions.views.end(), waiting.begin(), waiting.end());
}

}  // namespace

std::set<Object> relations_named_by(const Step& step) {
  const SqlText sql(step.sql);
  std::set<Object> named;
  for (std::size_t at = 0; at < sql.size(); ++at) {
    if (sql[at].kind == sql::Token::Kind::kString && names_relation(sql, {at + 2, at + 3})) {
      const std::string& text = sql[at].text;
      const std::vector<Object> names =
          qualified_names(sql[at + 3].is_symbol('[') ? elements_of(text) : text);
      named.insert(names.begin(), names.end());
    }
  }
  return named;
}

void postpone_references(Definitions& definitions) {
  Steps& steps = definitions.before_rows;
  auto after_tables = steps.end();
  for (auto step = steps.begin(); step != steps.end(); ++step) {
    if (step->sql.starts_with("CREATE TABLE ")) {
      postpone_references_in(*step, definitions);
      split_at_generated(*step, definitions.entangled);
      after_tables = step + 1;
    }
  }
  std::set<Object> named;
  if (!definitions.entangled.empty()) {
    definitions.entangled.emplace_back(after_tables, steps.end());  // They may need those columns.
    steps.erase(after_tables, steps.end());
    for (const Steps& list : definitions.entangled) {
      add_named(list, named);
    }
    advance_indexes(definitions, named);
  }
  for (const Steps& indexes : definitions.indexes) {
    add_named(indexes, named);
  }
  add_stand_ins(definitions, named);
  postpone_indexes(definitions);
  forget_inherited_checks(definitions);
}

std::set<std::string> tables_that_name_relations(Connection& connection) {
  std::set<std::string> tables;
  for (const Row& row : connection.query("SELECT nspname, relname FROM pg_catalog.pg_attribute "
                                         "JOIN pg_catalog.pg_class c ON c.oid = attrelid "
                                         "JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace "
                                         "WHERE pg_catalog.format_type(atttypid, -1) IN "
                                         "('regclass', 'regclass[]', 'regtype', 'regtype[]')")) {
    tables.insert(quote_identifier(row[0]) + "." + quote_identifier(row[1]));
  }
  return tables;
}

}  // namespace baton::cli
