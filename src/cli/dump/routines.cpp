#include "cli/dump/routines.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "catalog/extensions.h"
#include "cli/dump/session.h"
#include "cli/dump/step_names.h"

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
      late_.emplace(Object{row[0], row[1]}, Kind::kTypeOrRelation);
    }
    read_extensions();
    read_composites();
    read_domains();
    read_functions();
    for (std::size_t i = 0; i < found_.size(); ++i) {
      place(i);
    }
  }

 private:
  // A function may have the name of a type or table.
  enum class Kind : bool { kTypeOrRelation, kRoutine };
  using Name = std::pair<Object, Kind>;
  struct Definition {
    Name name;
    std::string sql;
    std::string heading;  // It has all that must exist first.
    bool is_placed = false;
  };

  void add(const Object& object, std::string sql, std::string heading,
           Kind kind = Kind::kTypeOrRelation) {
    by_name_.emplace(Name{object, kind}, found_.size());
    found_.push_back({{object, kind}, std::move(sql), std::move(heading)});
  }

  static std::set<Name> names_in(const std::string& heading) {
    std::set<Name> names;
    for (const Object& relation : objects_in_literals(heading)) {
      names.emplace(relation, Kind::kTypeOrRelation);
    }
    const SqlText sql(heading);
    for (std::size_t at = 0; at < sql.size(); ++at) {
      if (sql[at + 1].is_symbol('.')) {
        const bool is_of_aggregate =
            at >= 2 && (sql[at - 2].is_word("sfunc") || sql[at - 2].is_word("finalfunc"));
        names.emplace(
            Object{sql[at].text, sql[at + 2].text},
            is_of_aggregate || sql[at + 3].is_symbol('(') ? Kind::kRoutine : Kind::kTypeOrRelation);
      }
    }
    return names;
  }

  // Puts it after all that it names.
  void place(std::size_t number) {
    Definition& definition = found_[number];
    if (std::exchange(definition.is_placed, true)) {
      return;
    }
    bool waits = false;
    for (const Name& name : names_in(definition.heading)) {
      const auto [first, end] = by_name_.equal_range(name);
      std::for_each(first, end, [&](const auto& each) { place(each.second); });
      waits = waits || late_.contains(name);
    }
    if (waits) {
      late_.insert(definition.name);
    }
    (waits ? definitions_.views : definitions_.before_rows)
        .push_back({definition.sql, {{definition.name.first.schema}}});
  }

  void read_domains() {
    std::map<std::string, std::vector<Row>> checks;
    for (const Row& row : connection_.query(
             "SELECT contypid, conname, pg_catalog.pg_get_constraintdef(oid) FROM "
             "pg_catalog.pg_constraint WHERE contypid <> 0 AND contype = 'c' ORDER BY oid")) {
      checks[row[0]].push_back(row);
    }
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, typname, pg_catalog.format_type(typbasetype, typtypmod), typnotnull, "
             "' DEFAULT ' || pg_catalog.pg_get_expr(typdefaultbin, 0), d.description, t.oid "
             "FROM pg_catalog.pg_type t JOIN pg_catalog.pg_namespace n ON n.oid = typnamespace "
             "LEFT JOIN pg_catalog.pg_description d ON d.objoid = t.oid AND d.classoid = 1247 "
             "WHERE {} AND typtype = 'd' AND {} ORDER BY t.oid",
             kIsUsersSchema, is_not_of_extension("t")))) {
      const std::string domain =
          fmt::format("DOMAIN {}.{}", quote_identifier(row[0]), quote_identifier(row[1]));
      const std::string heading = row[2] + row[4] + (row[3] == "t" ? " NOT NULL" : "");
      add({row[0], row[1]}, fmt::format("CREATE {} AS {}", domain, heading), heading);
      for (const Row& check : checks[row[6]]) {
        definitions_.after_views.push_back(
            {fmt::format("ALTER {} ADD CONSTRAINT {} {}", domain, quote_identifier(check[1]),
                         printed(check[2], row[1])),
             {{row[0]}}});
      }
      if (!row[5].empty()) {
        definitions_.after_views.push_back({comment_on(domain, row[5]), {{row[0]}}});
      }
    }
  }

  void read_extensions() {
    const char* usual_comment =
        server_of(connection_) == Server::kBaton
            ? "''"
            : "(SELECT comment FROM pg_catalog.pg_available_extensions WHERE name = extname)";
    for (const Row& row : connection_.query(
             fmt::format("SELECT nspname, extname, nullif(pg_catalog.obj_description(e.oid, "
                         "'pg_extension'), {}) "
                         "FROM pg_catalog.pg_extension e JOIN pg_catalog.pg_namespace n ON n.oid = "
                         "extnamespace ORDER BY e.oid",
                         usual_comment))) {
      if (is_carried_extension(row[1])) {
        add({row[0]},
            fmt::format("CREATE EXTENSION IF NOT EXISTS {} SCHEMA {}", quote_identifier(row[1]),
                        quote_identifier(row[0])),
            "");
        if (!row[2].empty()) {
          definitions_.after_views.push_back(
              {comment_on("EXTENSION " + quote_identifier(row[1]), row[2]), {{row[0]}}});
        }
      }
    }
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
      add({row[0], row[1]}, fmt::format("CREATE {} AS ({})", type, row[2]), row[2]);
      if (!row[3].empty()) {
        definitions_.after_views.push_back({comment_on(type, row[3]), {{row[0]}}});
      }
    }
  }

  void read_functions() {
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, proname, CASE WHEN prokind <> 'a' THEN pg_get_functiondef(p.oid) "
             "ELSE "
             "(SELECT format('CREATE OR REPLACE AGGREGATE %I.%I(%s) (SFUNC = %s, STYPE = %s%s%s)', "
             "nspname, proname, pg_get_function_arguments(p.oid), aggtransfn, "
             "format_type(aggtranstype, -1), "
             "', FINALFUNC = ' || nullif(aggfinalfn::text, '-'), ', INITCOND = ' || "
             "quote_literal(agginitval)) "
             "FROM pg_aggregate WHERE aggfnoid = p.oid) END, "
             "pg_catalog.pg_get_function_arguments(p.oid), "
             "pg_catalog.pg_get_function_result(p.oid), "
             "pg_catalog.pg_get_function_identity_arguments(p.oid), d.description, prokind "
             "FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace "
             "LEFT JOIN pg_catalog.pg_description d ON d.objoid = p.oid AND d.classoid = 1255 "
             "WHERE {} AND {} AND {} ORDER BY pronargdefaults > 0, p.oid",
             kIsUsersSchema, kCarriedRoutine, is_not_of_extension("p")))) {
      // A restore must not replace one that the target has.
      constexpr std::string_view kReplacing = "CREATE OR REPLACE";
      add({row[0], row[1]}, "CREATE" + printed(row[2], row[1]).substr(kReplacing.size()),
          row[7] == "a" ? row[2] : row[3] + " " + row[4], Kind::kRoutine);
      if (!row[6].empty()) {
        const std::string routine = fmt::format("ROUTINE {}.{}({})", quote_identifier(row[0]),
                                                quote_identifier(row[1]), row[5]);
        definitions_.after_views.push_back({comment_on(routine, row[6]), {{row[0]}}});
      }
    }
  }

  Connection& connection_;
  Definitions& definitions_;
  std::vector<Definition> found_;
  std::multimap<Name, std::size_t> by_name_;
  std::set<Name> late_;  // What does not exist until the tables do.
};

}  // namespace

std::string is_not_of_extension(std::string_view alias) {
  return fmt::format(
      "{}.oid NOT IN (SELECT objid FROM pg_catalog.pg_depend WHERE classid IN (1247, 1255) AND "
      "deptype = 'e')",
      alias);
}

bool is_carried_extension(std::string_view name) {
  return std::ranges::count(catalog::known_extensions(), name, &catalog::KnownExtension::name) != 0;
}

void read_routines(Connection& connection, Definitions& definitions) {
  RoutineReader(connection, definitions).read();
}

void read_triggers(Connection& connection, Schema& schema) {
  const std::map<std::string, std::string> switches{
      {"D", "DISABLE"}, {"A", "ENABLE ALWAYS"}, {"R", "ENABLE REPLICA"}};
  for (const Row& row : connection.query(
           "SELECT nspname, evtname, evtenabled, format('ON %I%s EXECUTE FUNCTION %s', evtevent, "
           "(SELECT ' WHEN TAG IN (' || string_agg(quote_literal(tag), ', ') || ')' FROM "
           "unnest(evttags) tag), evtfoid::regprocedure) "
           "FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid JOIN pg_namespace n ON n.oid = "
           "pronamespace ORDER BY evtname")) {
    const std::string trigger = "EVENT TRIGGER " + quote_identifier(row[1]);
    schema.definitions.after_views.push_back(
        {fmt::format("CREATE {} {}", trigger, row[3]), {{row[0]}}});
    if (switches.contains(row[2])) {
      schema.definitions.after_views.push_back(
          {fmt::format("ALTER {} {}", trigger, switches.at(row[2])), {{row[0]}}});
    }
  }
  // A partition gets its parent's again, if that is dumped.
  for (const Row& row : connection.query(
           "SELECT tgrelid, tgname, pg_catalog.pg_get_triggerdef(t.oid), tgenabled, "
           "d.description, (SELECT tgrelid FROM pg_catalog.pg_trigger WHERE oid = t.tgparentid) "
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
    if (!schema.owners.contains(row[5])) {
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
