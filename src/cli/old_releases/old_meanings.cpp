#include "cli/old_releases/old_meanings.h"

#include <fmt/format.h>

#include <map>

#include "cli/dump/step_names.h"
#include "sql/parse/whole_rows.h"

namespace baton::cli {
namespace {

// Where each column's type stands in a CREATE TABLE.
std::map<std::string, SqlText::Span> column_types(const SqlText& sql) {
  std::map<std::string, SqlText::Span> types;
  for (const SqlText::Span element : TableText(sql).elements) {
    SqlText::Span type{element.from + 1, element.to};
    for (const char* clause : {"collate", "generated", "default", "not"}) {
      const std::size_t name_tokens = sql[type.from + 1].is_symbol('.') ? 3 : 1;
      type.to = sql.find({type.from + name_tokens, type.to}, clause);
    }
    if (!sql[element.from].is_keyword("constraint")) {
      types[sql[element.from].text] = type;
    }
  }
  return types;
}

// As in an upgrade, a domain that only the partition has becomes a check.
void take_domains(const SqlText& root, Step& partition, Steps& checks) {
  const SqlText sql(partition.sql);
  const TableText table(sql);
  const auto wanted = column_types(root);
  const auto given = column_types(sql);
  std::vector<std::string> elements;
  for (const SqlText::Span element : table.elements) {
    elements.push_back(sql.text(element));
    const auto own = given.find(sql[element.from].text);
    if (own == given.end() || own->second.from != element.from + 1 ||
        !wanted.contains(own->first)) {
      continue;
    }
    const SqlText::Span type = own->second;
    const std::string model = root.text(wanted.at(own->first));
    if (sql.text(type) == model) {
      continue;
    }
    const std::string column = sql.text({element.from, type.from});
    elements.back() = fmt::format("{} {} {}", column, model, sql.text({type.to, element.to}));
    if (sql[type.from + 1].is_symbol('.') && !table.options.starts_with("PARTITION BY ")) {
      checks.emplace_back(
          fmt::format("ALTER TABLE {} ADD CHECK (num_nulls(coalesce({}, NULL)::{}) >= 0) NOT VALID",
                      table.name, column, sql.text(type)),
          partition.needs);
    }
  }
  partition.sql = table.with(elements);
}

// A partition's columns had the base types of its table's domains.
void give_partitions_their_domains(Definitions& definitions) {
  std::map<Object, Object> parents;
  for (const Step& step : definitions.views) {
    if (step.sql.starts_with("ALTER TABLE ")) {
      parents[step.needs.at(0)] = step.needs.at(1);
    }
  }
  std::map<Object, Step*> tables;
  for (Step& step : definitions.before_rows) {
    if (step.sql.starts_with("CREATE TABLE ")) {
      tables[name_made_by(step)] = &step;
    }
  }
  for (auto [partition, root] : parents) {
    while (parents.contains(root)) {
      root = parents.at(root);
    }
    if (tables.contains(root) && tables.contains(partition)) {
      take_domains(SqlText(tables[root]->sql), *tables[partition], definitions.after_indexes);
    }
  }
}

// A domain that shows no default has its base's. A dump has the base first.
void inherit_default(Step& domain, std::map<Object, std::string>& defaults) {
  constexpr std::size_t kBase = 6;
  const SqlText sql(domain.sql);
  const std::size_t end = sql.size() - (domain.sql.ends_with(" NOT NULL") ? 2 : 0);
  std::string clause = sql.text({sql.find({kBase, end}, "default"), end});
  if (clause.empty() && sql[kBase + 1].is_symbol('.') && !sql[kBase + 3].is_symbol('[')) {
    clause = defaults[{sql[kBase].text, sql[kBase + 2].text}];
    domain.sql =
        fmt::format("{} {}{}", sql.text({0, end}), clause, end < sql.size() ? " NOT NULL" : "");
  }
  defaults[name_made_by(domain)] = clause;
}

}  // namespace

void keep_old_meanings(Definitions& definitions) {
  give_partitions_their_domains(definitions);
  std::map<Object, std::string> defaults;
  for (Steps* steps : {&definitions.before_rows, &definitions.views, &definitions.after_views}) {
    for (Step& step : *steps) {
      if (step.sql.starts_with("CREATE DOMAIN ")) {
        inherit_default(step, defaults);
      } else if (makes_view(step) || step.sql.starts_with("CREATE POLICY ")) {
        step.sql = sql::keep_whole_rows(step.sql);
      }
    }
  }
}

}  // namespace baton::cli
