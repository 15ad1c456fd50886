#include "cli/dump/references.h"

#include <fmt/format.h>

#include <algorithm>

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

// Columns keep their order, so all that follow such a generated one are added later too.
void split_at_generated(Step& step, Steps& rests) {
  const SqlText sql(step.sql);
  const TableText table(sql);
  std::vector<std::string> kept;
  std::vector<std::string> added;
  for (const SqlText::Span element : table.elements) {
    const bool waits = !added.empty() ||
                       (sql.find(element, "stored") != element.to && names_relation(sql, element));
    (waits ? added : kept).push_back(sql.text(element));
  }
  if (!added.empty()) {
    step.sql = table.with(kept);
  }
  for (const std::string& element : added) {
    rests.emplace_back(fmt::format("ALTER TABLE {} ADD {}", table.name, element), step.needs);
  }
}

// A view without columns can be named, and later replaced by the real one.
void add_stand_ins(Steps& views, Steps& out) {
  constexpr std::string_view kCreate = "CREATE ";
  for (Step& view : views) {
    out.emplace_back(SqlText(view.sql).text({0, 5}) + " AS SELECT", view.needs);
    view.sql.insert(kCreate.size(), "OR REPLACE ");
  }
}

// They may name views, and each other, so they come after those and in turn.
void postpone_indexes(Definitions& definitions) {
  const auto waits = [](const Step& step) {
    const SqlText sql(step.sql);
    return sql[0].is_keyword("create") && names_relation(sql, {0, sql.size()});
  };
  Steps waiting;
  for (Steps& indexes : definitions.indexes) {
    std::ranges::copy_if(indexes, std::back_inserter(waiting), waits);
    std::erase_if(indexes, waits);
  }
  definitions.after_views.insert(definitions.after_views.begin(), waiting.begin(), waiting.end());
}

}  // namespace

void postpone_references(Definitions& definitions) {
  Steps& steps = definitions.before_rows;
  Steps rests;
  auto after_tables = steps.end();
  for (auto step = steps.begin(); step != steps.end(); ++step) {
    if (step->sql.starts_with("CREATE TABLE ")) {
      postpone_in(*step, definitions);
      split_at_generated(*step, rests);
      after_tables = step + 1;
    }
  }
  if (!rests.empty()) {
    Steps added;
    add_stand_ins(definitions.views, added);
    added.insert(added.end(), rests.begin(), rests.end());
    steps.insert(after_tables, added.begin(), added.end());
  }
  postpone_indexes(definitions);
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
