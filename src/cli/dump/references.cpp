#include "cli/dump/references.h"

#include <fmt/format.h>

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

void postpone_in(Step& step, Definitions& definitions) {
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
          fmt::format("ALTER TABLE {} ALTER COLUMN {} SET {}", table.name,
                      sql.text({element.from, element.from + 1}), sql.text(clause)),
          step.needs);
    } else {
      kept.push_back(sql.text(element));
    }
  }
  step.sql = table.with(kept);
}

}  // namespace

void postpone_references(Definitions& definitions) {
  for (Step& step : definitions.before_rows) {
    if (step.sql.starts_with("CREATE TABLE ")) {
      postpone_in(step, definitions);
    }
  }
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
