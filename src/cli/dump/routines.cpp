#include "cli/dump/routines.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "cli/dump/references.h"
#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

constexpr const char* kIsUsersSchema = "n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'";

std::string comment_on(const std::string& what, const std::string& text) {
  return fmt::format("COMMENT ON {} IS {}", what, quote_literal(text));
}

class RoutineReader {
 public:
  RoutineReader(Connection& connection, Definitions& definitions)
      : connection_(connection), definitions_(definitions) {}

  void read() {
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, relname FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n "
             "ON n.oid = relnamespace WHERE {} AND relkind IN ('r', 'p', 'v', 'm')",
             kIsUsersSchema))) {
      late_.insert({row[0], row[1]});
    }
    read_composites();
    read_functions();
  }

 private:
  // Returns whether it must wait. `heading` has all that it needs when it is created.
  bool add(const std::string& schema, std::string sql, const std::string& heading) {
    std::set<Object> named = relations_named_by(heading);
    std::ranges::copy(qualified_names(heading), std::inserter(named, named.end()));
    const bool waits =
        std::ranges::any_of(named, [&](const Object& each) { return late_.contains(each); });
    (waits ? definitions_.views : definitions_.before_rows).push_back({std::move(sql), {{schema}}});
    return waits;
  }

  void read_composites() {
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, typname, (SELECT "
             "pg_catalog.string_agg(pg_catalog.quote_ident(attname) || ' ' || "
             "pg_catalog.format_type(atttypid, atttypmod), ', ' ORDER BY attnum) FROM "
             "pg_catalog.pg_attribute "
             "WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped), d.description "
             "FROM pg_catalog.pg_type t JOIN pg_catalog.pg_class c ON c.oid = typrelid "
             "JOIN pg_catalog.pg_namespace n ON n.oid = typnamespace "
             "LEFT JOIN pg_catalog.pg_description d ON d.objoid = t.oid AND d.classoid = 1247 "
             "WHERE {} AND relkind = 'c' AND {} ORDER BY c.oid",
             kIsUsersSchema, is_not_of_extension("t")))) {
      const std::string type =
          fmt::format("TYPE {}.{}", quote_identifier(row[0]), quote_identifier(row[1]));
      if (add(row[0], fmt::format("CREATE {} AS ({})", type, row[2]), row[2])) {
        late_.insert({row[0], row[1]});
      }
      if (!row[3].empty()) {
        definitions_.after_views.push_back({comment_on(type, row[3]), {{row[0]}}});
      }
    }
  }

  void read_functions() {
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, proname, pg_catalog.pg_get_functiondef(p.oid), "
             "pg_catalog.pg_get_function_arguments(p.oid), "
             "pg_catalog.pg_get_function_result(p.oid), "
             "pg_catalog.pg_get_function_identity_arguments(p.oid), d.description "
             "FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace "
             "LEFT JOIN pg_catalog.pg_description d ON d.objoid = p.oid AND d.classoid = 1255 "
             "WHERE {} AND {} AND {} ORDER BY pronargdefaults > 0, p.oid",
             kIsUsersSchema, kCarriedRoutine, is_not_of_extension("p")))) {
      // A restore must not replace one that the target has.
      constexpr std::string_view kReplacing = "CREATE OR REPLACE";
      if (add(row[0], "CREATE" + printed(row[2], row[1]).substr(kReplacing.size()),
              row[3] + " " + row[4])) {
        late_.insert({row[0], row[1]});
      }
      if (!row[6].empty()) {
        const std::string routine = fmt::format("ROUTINE {}.{}({})", quote_identifier(row[0]),
                                                quote_identifier(row[1]), row[5]);
        definitions_.after_views.push_back({comment_on(routine, row[6]), {{row[0]}}});
      }
    }
  }

  Connection& connection_;
  Definitions& definitions_;
  std::set<Object> late_;  // What does not exist until the tables do.
};

}  // namespace

std::string is_not_of_extension(std::string_view alias) {
  return fmt::format(
      "{}.oid NOT IN (SELECT objid FROM pg_catalog.pg_depend WHERE classid IN (1247, 1255) AND "
      "deptype = 'e')",
      alias);
}

void read_routines(Connection& connection, Definitions& definitions) {
  RoutineReader(connection, definitions).read();
}

void read_triggers(Connection& connection, Schema& schema) {
  const std::map<std::string, std::string> switches{
      {"D", "DISABLE"}, {"A", "ENABLE ALWAYS"}, {"R", "ENABLE REPLICA"}};
  // A partition gets its parent's again.
  for (const Row& row :
       connection.query("SELECT tgrelid, tgname, pg_catalog.pg_get_triggerdef(t.oid), tgenabled, "
                        "d.description, tgparentid "
                        "FROM pg_catalog.pg_trigger t LEFT JOIN pg_catalog.pg_description d "
                        "ON d.objoid = t.oid AND d.classoid = 2620 WHERE NOT tgisinternal ORDER BY "
                        "tgparentid <> 0, t.oid")) {
    const auto owner = schema.owners.find(row[0]);
    if (owner == schema.owners.end()) {
      continue;
    }
    const auto add = [&](std::string sql) {
      schema.definitions.after_views.push_back({std::move(sql), {owner->second}});
    };
    const std::string table =
        quote_identifier(owner->second.schema) + "." + quote_identifier(owner->second.name);
    const std::string trigger = "TRIGGER " + quote_identifier(row[1]);
    if (row[5] == "0") {
      add(printed(row[2], row[1]));
    }
    if (const auto state = switches.find(row[3]); state != switches.end()) {
      add(fmt::format("ALTER TABLE ONLY {} {} {}", table, state->second, trigger));
    }
    if (!row[4].empty()) {
      add(comment_on(fmt::format("{} ON {}", trigger, table), row[4]));
    }
  }
}

}  // namespace baton::cli
