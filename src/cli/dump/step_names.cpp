#include "cli/dump/step_names.h"

#include <fmt/format.h>

#include <algorithm>

namespace baton::cli {
namespace {

bool is_type_of_names(const sql::Token& token) {
  return token.is_word("regclass") || token.is_word("regtype") || token.is_word("regproc") ||
         token.is_word("regprocedure");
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

}  // namespace

bool makes_routine(const Step& step) {
  return step.sql.starts_with("CREATE FUNCTION ") || step.sql.starts_with("CREATE PROCEDURE ") ||
         step.sql.starts_with("CREATE AGGREGATE ");
}

bool makes_view(const Step& step) {
  return step.sql.starts_with("CREATE VIEW ") || step.sql.starts_with("CREATE MATERIALIZED VIEW ");
}

bool makes_table(const Step& step) {
  if (!step.sql.starts_with("ALTER TABLE ")) {
    return step.sql.starts_with("CREATE TABLE ");
  }
  const SqlText sql(step.sql);
  return sql[5].is_keyword("add") && !sql[6].is_keyword("constraint") && sql[3].is_symbol('.');
}

Object name_made_by(const Step& step) {
  const SqlText sql(step.sql);
  const std::vector<Object> names = qualified_names(step.sql);
  if (names.empty()) {
    return {};
  }
  if (step.sql.starts_with("CREATE INDEX ") || step.sql.starts_with("CREATE UNIQUE INDEX ")) {
    return {names[0].schema, sql[sql[1].is_word("index") ? 2 : 3].text};
  }
  if (step.sql.starts_with("ALTER TABLE ") && sql[6].is_keyword("constraint")) {
    const bool has_index =
        sql[8].is_word("primary") || sql[8].is_word("unique") || sql[8].is_word("exclude");
    return has_index ? Object{names[0].schema, sql[7].text} : Object();
  }
  const bool makes = makes_routine(step) || makes_view(step) || makes_table(step) ||
                     step.sql.starts_with("CREATE TYPE ") ||
                     step.sql.starts_with("CREATE DOMAIN ") ||
                     step.sql.starts_with("CREATE SEQUENCE ");
  return makes ? names[0] : Object();
}

bool has_object_literal(const SqlText& sql, SqlText::Span span) {
  for (std::size_t at = span.from; at < span.to; ++at) {
    if (is_type_of_names(sql[at])) {
      return true;
    }
  }
  return false;
}

std::set<Object> objects_in_literals(const Step& step) {
  const SqlText sql(step.sql);
  std::set<Object> named;
  for (std::size_t at = 0; at < sql.size(); ++at) {
    if (sql[at].kind == sql::Token::Kind::kString && is_type_of_names(sql[at + 2])) {
      const std::string& text = sql[at].text;
      const std::vector<Object> names =
          qualified_names(sql[at + 3].is_symbol('[') ? elements_of(text) : text);
      named.insert(names.begin(), names.end());
    }
  }
  return named;
}

std::set<Object> routines_called_in(const std::string& text) {
  static const std::set<std::string> kBeforeOtherLists{
      "on", "only", "references", "table", "function", "procedure", "aggregate"};
  const SqlText sql(text);
  const bool is_query = makes_view(text);  // Where ON starts a join's condition.
  std::set<Object> called;
  for (std::size_t at = 0; at < sql.size(); ++at) {
    if (!sql[at].is_word() || !sql[at + 1].is_symbol('.')) {
      continue;
    }
    const bool has_other_list = !is_query && sql[at - 1].kind == sql::Token::Kind::kKeyword &&
                                kBeforeOtherLists.contains(sql[at - 1].text);
    if ((sql[at + 3].is_symbol('(') && !has_other_list) || sql[at - 2].is_word("sfunc") ||
        sql[at - 2].is_word("finalfunc")) {
      called.insert({sql[at].text, sql[at + 2].text});
    }
  }
  return called;
}

std::set<Object> names_used_by(const Step& step) {
  std::set<Object> used = objects_in_literals(step);
  if (const std::vector<Object> names = qualified_names(step.sql); !names.empty()) {
    used.insert(names.begin() + 1, names.end());
  }
  return used;
}

RoutineText::RoutineText(const Step& step) : sql(step.sql) {
  const TableText heading(sql);
  std::vector<std::string> parameters;
  std::size_t brackets = 0;  // The commas of a default's ARRAY[...] part no parameters.
  for (const SqlText::Span element : heading.elements) {
    if (brackets == 0) {
      parameters.push_back(sql.text({element.from, sql.find(element, "default")}));
    }
    for (std::size_t at = element.from; at < element.to; ++at) {
      brackets += sql[at].is_symbol('[') ? 1 : 0;
      brackets -= sql[at].is_symbol(']') ? 1 : 0;
    }
  }
  signature = fmt::format("{}({})", heading.name, fmt::join(parameters, ", "));
  without_defaults = fmt::format("{} {} {}", sql.text({0, 2}), signature, heading.options);
}

bool RoutineText::has_option(std::string_view keyword) const {
  for (std::size_t at = 5; (at = sql.find({at, sql.size()}, keyword)) < sql.size(); ++at) {
    if (!sql[at - 1].is_symbol('.') && !sql[at + 1].is_symbol('.')) {
      return true;
    }
  }
  return false;
}

StepGraph::StepGraph(const std::vector<const Step*>& steps) {
  for (const Step* step : steps) {
    makers_.emplace(name_made_by(*step), step);
  }
}

std::set<const Step*> StepGraph::reached_from(std::vector<const Step*> from) const {
  std::set<const Step*> reached;
  while (!from.empty()) {
    const Step* user = from.back();
    from.pop_back();
    for (const Object& name : names_used_by(*user)) {
      for (auto [maker, end] = makers_.equal_range(name); maker != end; ++maker) {
        if (reached.insert(maker->second).second) {
          from.push_back(maker->second);
        }
      }
    }
  }
  return reached;
}

}  // namespace baton::cli
