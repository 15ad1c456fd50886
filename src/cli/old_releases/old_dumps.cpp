#include "cli/old_releases/old_dumps.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "cli/client/connection.h"
#include "cli/dump/sql_text.h"
#include "cli/dump/step_names.h"

namespace baton::cli {
namespace {

// A role's search path was written as it was stored, and any role could store any text there.
void quote_search_path(const RoleDefinition& role, std::string& sql) {
  const std::string start =
      fmt::format("ALTER ROLE {} SET \"search_path\" = ", quote_identifier(role.name));
  if (sql.starts_with(start) && sql != start + "''") {
    sql = start + quote_path(std::string_view(sql).substr(start.size()));
  }
}

bool exceeds(const SqlText& sql, SqlText::Span options, const sql::Token& type) {
  const std::int64_t most = type.is_word("smallint") ? INT16_MAX : INT32_MAX;
  const auto value = [&](std::string_view word) {
    const std::size_t at = sql.find(options, word) + 1;
    return std::stoll(sql.text({at, at + (sql[at].is_symbol('-') ? 2 : 1)}));
  };
  return !type.is_word("bigint") && (value("maxvalue") > most || value("minvalue") < -most - 1);
}

// The type of an identity's sequence was left out.
void widen_identities(Step& step, Steps& sequence_states) {
  constexpr std::size_t kNameTokens = 3;
  const SqlText sql(step.sql);
  const TableText table(sql);
  std::vector<std::string> elements;
  for (const SqlText::Span element : table.elements) {
    elements.push_back(sql.text(element));
    const std::size_t open = sql.find({sql.find(element, "as"), element.to}, "identity") + 1;
    if (open >= element.to) {
      continue;
    }
    const std::size_t name = open + 3;  // After SEQUENCE NAME.
    const SqlText::Span options{name + kNameTokens, sql.after_group(open) - 1};
    if (exceeds(sql, options, sql[element.from + 1])) {
      elements.back() = sql.text({element.from, options.from}) + sql.text({options.to, element.to});
      sequence_states.emplace_back(fmt::format("ALTER SEQUENCE {} AS bigint {} RESTART",
                                               sql.text({name, options.from}), sql.text(options)),
                                   step.needs);
    }
  }
  step.sql = table.with(elements);
}

// A public schema that had been made anew got its owner, and nothing about its grants.
void close_public_schema(Steps& privileges) {
  const auto find = [&](std::string_view start) {
    return std::ranges::find_if(privileges,
                                [&](const Step& step) { return step.sql.starts_with(start); });
  };
  if (const auto owner = find(R"(ALTER SCHEMA "public" OWNER )");
      owner != privileges.end() && find(kClosePublicSchema) == privileges.end()) {
    privileges.insert(owner + 1, Step(kClosePublicSchema, owner->needs));
  }
}

}  // namespace

void give_view_its_columns(const std::string& view, Definitions& definitions) {
  const SqlText sql("CREATE TABLE " + view);
  const auto step = std::ranges::find_if(definitions.views, [&](const Step& each) {
    return each.sql.starts_with("CREATE VIEW ") &&
           name_made_by(each) == Object{sql[2].text, sql[4].text};
  });
  if (step == definitions.views.end() || !sql[5].is_symbol('(') || !view.ends_with(')')) {
    throw std::runtime_error(fmt::format(
        "--view needs one of the dump's views as \"schema.name (column type, ...)\", not: {}",
        view));
  }
  std::vector<std::string> columns;
  for (const auto& [from, to] : TableText(sql).elements) {
    columns.push_back(
        fmt::format("NULL::{} AS {}", sql.text({from + 1, to}), sql.text({from, from + 1})));
  }
  step->columns = fmt::to_string(fmt::join(columns, ", "));
}

void mend_old_definitions(Definitions& definitions) {
  for (RoleDefinition& role : definitions.roles) {
    for (std::string& sql : role.once_all_exist) {
      quote_search_path(role, sql);
    }
  }
  for (Step& step : definitions.before_rows) {
    if (step.sql.starts_with("CREATE TABLE ")) {
      widen_identities(step, definitions.sequence_states);
    }
  }
  close_public_schema(definitions.privileges);
  const auto sets_value = [](const Step& step) { return step.sql.starts_with("SELECT "); };
  std::ranges::copy_if(definitions.after_indexes, std::back_inserter(definitions.sequence_states),
                       sets_value);
  std::erase_if(definitions.after_indexes, sets_value);
  for (Step& step : definitions.after_views) {
    if (step.sql.ends_with(" REPLICA IDENTITY ")) {  // Its index had been dropped.
      step.sql += "NOTHING";
    }
  }
}

}  // namespace baton::cli
