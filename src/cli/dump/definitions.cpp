#include "cli/dump/definitions.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <stdexcept>

#include "cli/dump/index_order.h"
#include "cli/dump/policies.h"
#include "cli/dump/privileges.h"
#include "cli/dump/routines.h"
#include "cli/dump/sequence_state.h"
#include "cli/dump/session.h"
#include "cli/dump/step_names.h"
#include "cli/old_releases/waiting_values.h"

namespace baton::cli {
namespace {

using Oid = std::uint64_t;

Oid to_oid(const std::string& text) { return std::stoull(text); }

// What depends on a column. 1259 is pg_class.
constexpr const char* kColumnDependents =
    "SELECT objid, refobjid, refobjsubid, deptype FROM pg_catalog.pg_depend "
    "WHERE classid = 1259 AND refobjsubid > 0";

struct Column {
  std::string name;
  std::string type;
  bool not_null = false;
  std::string identity;  // pg_attribute.attidentity: "a", "d" or empty.
  bool generated = false;
  std::string expression;         // Its default, or what generates it.
  std::string identity_sequence;  // The options of its identity.
  std::string storage;            // The word after SET STORAGE, unless it has its type's.
};

struct Table {
  std::string name;
  Object object;
  std::map<int, Column> columns;         // By attribute number.
  std::vector<std::string> constraints;  // Those that go inside CREATE TABLE.
  std::multimap<IndexOrder::Rank, Step> indexes;
  std::string options;
  bool is_partitioned = false;
};

// A key's options go before its timing.
std::string with_options(std::string clause, const std::string& options) {
  for (const std::string_view timing : {" DEFERRABLE", " DEFERRABLE INITIALLY DEFERRED"}) {
    if (clause.ends_with(timing)) {
      return clause.insert(clause.size() - timing.size(), options);
    }
  }
  return clause + options;
}

std::string column_definition(const Column& column) {
  std::string text = column.name + " " + column.type;
  // From PostgreSQL 17 on, a partition shows its table's identity, which has the sequence.
  if (!column.identity_sequence.empty()) {
    text += fmt::format(" GENERATED {} AS IDENTITY ({})",
                        column.identity == "a" ? "ALWAYS" : "BY DEFAULT", column.identity_sequence);
  } else if (column.generated) {
    text += fmt::format(" GENERATED ALWAYS AS ({}) STORED", column.expression);
  } else if (!column.expression.empty()) {
    text += fmt::format(" DEFAULT ({})", column.expression);
  }
  return column.not_null ? text + " NOT NULL" : text;
}

std::string create_table(const Table& table) {
  std::vector<std::string> elements;
  elements.reserve(table.columns.size() + table.constraints.size());
  for (const auto& [number, column] : table.columns) {
    elements.push_back(column_definition(column));
  }
  elements.insert(elements.end(), table.constraints.begin(), table.constraints.end());
  return fmt::format("CREATE TABLE {} ({}){}", table.name, fmt::join(elements, ", "),
                     table.options);
}

// A restore computes the generated values that are left out.
TableToDump describe_rows(Oid oid, const Table& table, bool with_generated) {
  std::vector<std::string> plain;
  std::vector<std::string> generated;
  std::map<std::string, std::string> types;
  for (const auto& [number, column] : table.columns) {
    types[column.name] = column.type;
    if (with_generated || !column.generated) {
      (column.generated ? generated : plain).push_back(column.name);
    }
  }
  return {table.name,
          fmt::to_string(fmt::join(plain, ", ")),
          fmt::to_string(fmt::join(generated, ", ")),
          table.object,
          std::to_string(oid),
          std::move(types)};
}

// Each query reads one catalog relation, and the joins are made here.
class SchemaReader {
 public:
  SchemaReader(Connection& connection, const Selection& selection,
               const std::set<std::string>& skipped, bool rows_may_be_old)
      : connection_(connection),
        selection_(selection),
        skipped_(skipped),
        rows_may_be_old_(rows_may_be_old) {}

  Schema read() && {
    const std::map<Oid, std::string> namespaces = read_namespaces();
    read_enums(namespaces);
    read_options();
    read_upgrade_states();
    read_view_columns();
    read_relations(namespaces);
    read_columns();
    read_sequences();
    read_routines(connection_, definitions());
    const IndexOrder order(connection_, left_by_upgrade_);
    read_indexes(read_constraints(order), order);
    read_partitions();
    for (const auto& [oid, table] : tables_) {
      definitions().before_rows.push_back({create_table(table), {table.object}});
      add_row_order(definitions().before_rows, oid, table.name, table.object);
      for (const Column& column : std::views::values(table.columns)) {
        if (!column.storage.empty()) {
          definitions().before_rows.push_back(
              {fmt::format("ALTER TABLE ONLY {} ALTER {} SET STORAGE {}", table.name, column.name,
                           column.storage),
               {table.object}});
        }
      }
      if (!table.indexes.empty()) {
        const auto steps = std::views::values(table.indexes);
        definitions().indexes.emplace_back(steps.begin(), steps.end());
      }
      if (!table.is_partitioned) {
        schema_.tables.push_back(describe_rows(oid, table, keeps_generated(oid, table)));
      }
    }
    definitions().before_rows.insert(definitions().before_rows.end(), ownerships_.begin(),
                                     ownerships_.end());
    read_triggers(connection_, schema_);
    read_policies(connection_, schema_);
    read_privileges(connection_, schema_);
    return std::move(schema_);
  }

 private:
  Definitions& definitions() { return schema_.definitions; }

  // The user's table whose OID is in `text`, or null.
  Table* find_table(const std::string& text) {
    const auto found = tables_.find(to_oid(text));
    return found == tables_.end() ? nullptr : &found->second;
  }

  std::map<Oid, std::string> read_namespaces() {
    std::map<Oid, std::string> namespaces;
    for (const Row& row : connection_.query("SELECT oid, nspname FROM pg_catalog.pg_namespace")) {
      const std::string& name = row[1];
      if (name.starts_with("pg_") || name == "information_schema") {
        continue;
      }
      namespaces[to_oid(row[0])] = name;
      if (name != "public") {
        definitions().before_rows.push_back({"CREATE SCHEMA " + quote_identifier(name), {{name}}});
      }
    }
    if (std::ranges::none_of(namespaces,
                             [](const auto& each) { return each.second == "public"; })) {
      definitions().after_views.emplace_back(
          "DO $$ BEGIN DROP SCHEMA IF EXISTS public; "
          "EXCEPTION WHEN dependent_objects_still_exist OR insufficient_privilege THEN "
          "RAISE WARNING 'schema public stays, though the dump has none'; END $$");
    }
    return namespaces;
  }

  // The tables that own sequences.
  std::map<std::string, std::string> read_sequence_tables() {
    std::map<std::string, std::string> tables;
    for (const Row& row : connection_.query(fmt::format(
             "{} AND objid IN (SELECT seqrelid FROM pg_catalog.pg_sequence)", kColumnDependents))) {
      tables[row[0]] = row[1];
    }
    return tables;
  }

  // The selection takes them out again, unless it keeps such a domain.
  std::set<Object> read_sequences_of_domains() {
    std::set<Object> named;
    for (const Row& row : connection_.query("SELECT pg_catalog.pg_get_expr(typdefaultbin, 0) FROM "
                                            "pg_catalog.pg_type WHERE typtype = 'd'")) {
      named.merge(objects_in_literals(row[0]));
    }
    std::erase_if(named, [&](const Object& each) { return selection_.excludes(each); });
    return named;
  }

  bool may_read(const std::string& oid) {
    return connection_.query_row(
               fmt::format("SELECT pg_catalog.has_table_privilege(oid, 'SELECT') AND "
                           "pg_catalog.has_schema_privilege(relnamespace, 'USAGE') FROM "
                           "pg_catalog.pg_class WHERE oid = {}",
                           oid))[0] == "t";
  }

  void read_enums(const std::map<Oid, std::string>& namespaces) {
    std::map<Oid, std::vector<std::string>> labels;
    for (const Row& row : connection_.query(
             "SELECT enumtypid, enumlabel FROM pg_catalog.pg_enum ORDER BY enumsortorder")) {
      labels[to_oid(row[0])].push_back(quote_literal(row[1]));
    }
    for (const Row& row : connection_.query(
             "SELECT oid, typnamespace, typname FROM pg_catalog.pg_type WHERE typtype = 'e'")) {
      if (const auto space = namespaces.find(to_oid(row[1])); space != namespaces.end()) {
        definitions().before_rows.push_back(
            {fmt::format("CREATE TYPE {}.{} AS ENUM ({})", quote_identifier(space->second),
                         quote_identifier(row[2]), fmt::join(labels[to_oid(row[0])], ", ")),
             {{space->second}}});
      }
    }
  }

  // user_catalog_table is for PostgreSQL's output plugins.
  void read_options() {
    for (const Row& row :
         connection_.query("SELECT oid, pg_catalog.unnest(reloptions) FROM pg_catalog.pg_class")) {
      if (row[1].starts_with(
              "row_order=")) {  // It gets a step of its own, which PostgreSQL is spared.
        row_orders_[to_oid(row[0])] = quote_literal(row[1].substr(row[1].find('=') + 1));
      } else if (const std::size_t equals = row[1].find('=');
                 !row[1].starts_with("user_catalog_table=")) {
        options_[to_oid(row[0])].push_back(quote_identifier(row[1].substr(0, equals)) + " = " +
                                           quote_literal(row[1].substr(equals + 1)));
      }
    }
    // A table may have that order with no option. Its key then has a tree of its own. So has one of
    // log positions that an upgrade has put in another order, but that may hold the rows again.
    if (server_of(connection_) == Server::kBaton) {
      for (const Row& row : connection_.query(R"(
          SELECT indrelid FROM pg_catalog.pg_index
          JOIN pg_catalog.pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
          JOIN pg_catalog.pg_class i ON i.oid = indexrelid
          JOIN pg_catalog.pg_class t ON t.oid = indrelid
          WHERE indisprimary AND indimmediate AND indisvalid AND indnkeyatts = 1
            AND atttypid <> 'pg_catalog.pg_lsn'::pg_catalog.regtype
            AND i.relfilenode NOT IN (0, t.relfilenode))")) {
        row_orders_.try_emplace(to_oid(row[0]), quote_literal("insertion"));
      }
    }
  }

  void add_row_order(Steps& steps, Oid relation, const std::string& name, const Object& object) {
    if (const auto order = row_orders_.find(relation); order != row_orders_.end()) {
      steps.push_back(
          {fmt::format("ALTER TABLE ONLY {} SET (row_order = {})", name, order->second), {object}});
    }
  }

  void read_upgrade_states() {
    if (server_of(connection_) == Server::kBaton) {
      for (const Row& row :
           connection_.query("SELECT oid FROM pg_catalog.pg_class "
                             "WHERE pg_catalog.baton_upgrade_state(oid::regclass) IS NOT NULL")) {
        left_by_upgrade_.insert(to_oid(row[0]));
      }
    }
  }

  bool keeps_generated(Oid oid, const Table& table) {
    return !left_by_upgrade_.contains(oid) ||
           carry_generated_values(connection_, std::to_string(oid), table.name, table.object,
                                  definitions());
  }

  void read_view_columns() {
    for (const Row& row : connection_.query(
             "SELECT attrelid, pg_catalog.format_type(atttypid, atttypmod), attname FROM "
             "pg_catalog.pg_attribute WHERE attrelid >= 16384 AND attnum > 0 AND attrelid IN "
             "(SELECT oid FROM pg_catalog.pg_class WHERE relkind = 'v') ORDER BY attnum")) {
      view_columns_[to_oid(row[0])].push_back(
          fmt::format("NULL::{} AS {}", row[1], quote_identifier(row[2])));
    }
  }

  std::string options_of(Oid relation) {
    const std::vector<std::string>& options = options_[relation];
    return options.empty() ? "" : fmt::format(" WITH ({})", fmt::join(options, ", "));
  }

  void read_relations(const std::map<Oid, std::string>& namespaces) {
    std::vector<Row> relations = connection_.query(
        "SELECT oid, relnamespace, relname, relkind FROM pg_catalog.pg_class "
        "WHERE relkind NOT IN ('i', 'I', 'c')");
    std::erase_if(relations, [&](const Row& row) { return !namespaces.contains(to_oid(row[1])); });
    std::vector<Object> known;
    known.reserve(namespaces.size() + relations.size());
    for (const auto& [oid, name] : namespaces) {
      known.push_back({name});
    }
    for (const Row& row : relations) {
      known.push_back(objects_[row[0]] = {namespaces.at(to_oid(row[1])), row[2]});
    }
    selection_.require_matches(known);
    const std::map<std::string, std::string> sequence_tables = read_sequence_tables();
    const std::set<Object> of_domains = read_sequences_of_domains();
    for (const Row& row : relations) {
      const auto table = sequence_tables.find(row[0]);
      const bool has_table = table != sequence_tables.end() && !skipped_.contains(table->second);
      const Object& owner = objects_.at(has_table ? table->second : row[0]);
      if (!skipped_.contains(row[0]) &&
          (selection_.has(owner) ||
           (row[3] == "S" && of_domains.contains(objects_.at(row[0])) && may_read(row[0])))) {
        schema_.owners[row[0]] = owner;
        add_relation(to_oid(row[0]), objects_.at(row[0]), row[3]);
      }
      if (!skipped_.contains(row[0]) && !selection_.has(owner)) {
        schema_.unchosen.insert(objects_.at(row[0]));
      }
    }
  }

  void add_relation(Oid oid, const Object& object, const std::string& kind) {
    const std::string name = quote_identifier(object.schema) + "." + quote_identifier(object.name);
    if (kind == "r") {
      tables_[oid] = {.name = name, .object = object, .options = options_of(oid)};
    } else if (kind == "p") {
      const Row key =
          connection_.query_row(fmt::format("SELECT pg_catalog.pg_get_partkeydef({})", oid));
      tables_[oid] = {.name = name,
                      .object = object,
                      .options = " PARTITION BY " + printed(key[0], name) + options_of(oid),
                      .is_partitioned = true};
    } else if (kind == "S") {
      sequences_[oid] = name;
    } else if (kind == "v" || kind == "m") {
      const Row body =
          connection_.query_row(fmt::format("SELECT pg_catalog.pg_get_viewdef(oid), relispopulated "
                                            "FROM pg_catalog.pg_class WHERE oid = {}",
                                            oid));
      const std::string query = printed(body[0], name);
      if (kind == "v") {
        definitions().views.push_back({fmt::format("CREATE VIEW {} AS {}", name, query), {object}});
        definitions().views.back().columns = fmt::to_string(fmt::join(view_columns_[oid], ", "));
        return;
      }
      materialized_[std::to_string(oid)] = object;
      definitions().views.push_back(
          {fmt::format("CREATE MATERIALIZED VIEW {}{} AS {} WITH NO DATA", name, options_of(oid),
                       query.substr(0, query.rfind(';'))),
           {object}});
      add_row_order(definitions().after_views, oid, name, object);
      if (body[1] == "t") {
        definitions().after_views.push_back({kRefresh + name, {object}});
      }
    } else {
      throw std::runtime_error(
          fmt::format("cannot dump {}: relations of kind '{}' are not supported", name, kind));
    }
  }

  void read_columns() {
    for (const Row& row : connection_.query(
             "SELECT attrelid, attnum, attname, pg_catalog.format_type(atttypid, atttypmod), "
             "attnotnull, attidentity, attgenerated FROM pg_catalog.pg_attribute "
             "WHERE attnum > 0 AND NOT attisdropped")) {
      if (Table* table = find_table(row[0])) {
        table->columns[std::stoi(row[1])] = {.name = quote_identifier(row[2]),
                                             .type = row[3],
                                             .not_null = row[4] == "t",
                                             .identity = row[5],
                                             .generated = !row[6].empty()};
      }
    }
    for (const Row& row : connection_.query(
             "SELECT attrelid, attnum, CASE attstorage WHEN 'p' THEN 'PLAIN' WHEN 'm' THEN 'MAIN' "
             "WHEN 'e' THEN 'EXTERNAL' ELSE 'EXTENDED' END FROM pg_catalog.pg_attribute "
             "JOIN pg_catalog.pg_type t ON t.oid = atttypid "
             "WHERE attnum > 0 AND NOT attisdropped AND attstorage <> typstorage")) {
      if (Table* table = find_table(row[0])) {
        table->columns.at(std::stoi(row[1])).storage = row[2];
      }
    }
    for (const Row& row :
         connection_.query("SELECT adrelid, adnum, pg_catalog.pg_get_expr(adbin, adrelid) "
                           "FROM pg_catalog.pg_attrdef")) {
      if (Table* table = find_table(row[0])) {
        table->columns.at(std::stoi(row[1])).expression = printed(row[2], table->name);
      }
    }
  }

  // Notes which columns own sequences, and returns the identity columns by their sequence.
  std::map<Oid, Column*> read_sequence_owners() {
    std::map<Oid, Column*> identities;
    for (const Row& row : connection_.query(kColumnDependents)) {
      const auto sequence = sequences_.find(to_oid(row[0]));
      Table* table = find_table(row[1]);
      if (sequence == sequences_.end() || table == nullptr) {
        continue;
      }
      Column& column = table->columns.at(std::stoi(row[2]));
      if (row[3] == "i") {
        identities[sequence->first] = &column;
      } else {
        ownerships_.push_back({fmt::format("ALTER SEQUENCE {} OWNED BY {}.{}", sequence->second,
                                           table->name, column.name),
                               {table->object}});
      }
    }
    return identities;
  }

  void read_sequences() {
    const std::map<Oid, Column*> identities = read_sequence_owners();
    for (const Row& row : connection_.query(
             "SELECT seqrelid, pg_catalog.format_type(seqtypid, -1), seqstart, seqincrement, "
             "seqmin, seqmax, seqcache, seqcycle FROM pg_catalog.pg_sequence")) {
      const auto sequence = sequences_.find(to_oid(row[0]));
      if (sequence == sequences_.end()) {
        continue;
      }
      const std::string& name = sequence->second;
      const Object& owner = schema_.owners.at(row[0]);
      const std::string options =
          fmt::format("START WITH {} INCREMENT BY {} MINVALUE {} MAXVALUE {} CACHE {} {}", row[2],
                      row[3], row[4], row[5], row[6], row[7] == "t" ? "CYCLE" : "NO CYCLE");
      if (const auto identity = identities.find(sequence->first); identity == identities.end()) {
        definitions().before_rows.push_back(
            {fmt::format("CREATE SEQUENCE {} AS {} {}", name, row[1], options), {owner}});
      } else if (identity->second->type == row[1]) {
        identity->second->identity_sequence = fmt::format("SEQUENCE NAME {} {}", name, options);
      } else {  // An identity's sequence starts with its column's type.
        identity->second->identity_sequence = "SEQUENCE NAME " + name;
        definitions().sequence_states.push_back(
            {fmt::format("ALTER SEQUENCE {} AS {} {} RESTART", name, row[1], options), {owner}});
      }
      definitions().sequence_states.push_back(
          {setval_statement(connection_, row[0], name, rows_may_be_old_), {owner}});
    }
  }

  std::map<std::string, std::string> read_dumped_parents() {
    std::map<std::string, std::string> parents;
    for (const Row& row :
         connection_.query("SELECT inhrelid, inhparent FROM pg_catalog.pg_inherits")) {
      if (find_table(row[1]) != nullptr) {
        parents[row[0]] = row[1];
      }
    }
    return parents;
  }

  // Returns the indexes that the constraints create by themselves.
  std::set<Oid> read_constraints(const IndexOrder& order) {
    std::set<Oid> implied_indexes;
    std::map<std::string, Row> by_oid;
    std::vector<std::string> inherited;
    const std::map<std::string, std::string> parents = read_dumped_parents();
    const std::vector<Row> rows = connection_.query(
        "SELECT conrelid, conname, contype, condeferrable, conindid, "
        "pg_catalog.pg_get_constraintdef(oid), oid, confrelid, conparentid, conislocal, "
        "conkey[1], conindid IN (SELECT indexrelid FROM pg_catalog.pg_index "
        "JOIN pg_catalog.pg_class c ON c.oid = indrelid WHERE relkind = 'p' AND NOT indisvalid) "
        "FROM pg_catalog.pg_constraint");
    std::map<std::string, std::string> table_of;
    for (const Row& row : rows) {
      table_of[row[6]] = row[0];
    }
    for (const Row& row : rows) {
      Table* table = find_table(row[0]);
      const std::string& kind = row[2];
      const bool has_parent = parents.contains(row[0]);
      if (table != nullptr && kind == "n" && row[5].ends_with(" NOT VALID")) {
        Column& column = table->columns.at(std::stoi(row[10]));
        column.not_null = false;
        definitions().after_indexes.push_back(
            {fmt::format("ALTER TABLE {} ADD CONSTRAINT {} CHECK ({} IS NOT NULL) NOT VALID",
                         table->name, quote_identifier(row[1]), column.name),
             {table->object}});
      }
      // NOT NULL is written with its column, and a constraint trigger is a trigger.
      if (table == nullptr || kind == "n" || kind == "t" ||
          skipped_.contains("constraint " + row[6])) {
        continue;
      }
      by_oid[row[6]] = {row[0], row[1]};
      if ((kind == "f" && row[8] != "0" && (has_parent || table_of[row[8]] == row[0])) ||
          (kind == "c" && has_parent && row[9] == "f" && row[5].ends_with(" NOT VALID"))) {
        inherited.push_back(row[6]);
        continue;  // It comes with its parent's, once the partition is attached.
      }
      schema_.constraints.insert(row[6]);
      const std::string clause = with_options(
          fmt::format("CONSTRAINT {} {}", quote_identifier(row[1]), printed(row[5], table->name)),
          kind == "p" || kind == "u" ? options_of(to_oid(row[4])) : "");
      Step alter(fmt::format("ALTER TABLE {} ADD {}", table->name, clause), {table->object});
      if (kind == "f") {
        alter.needs.push_back(objects_.at(row[7]));
      }
      if (kind == "f" || clause.ends_with(" NOT VALID")) {
        definitions().after_indexes.push_back(alter);
        continue;
      }
      implied_indexes.insert(to_oid(row[4]));
      // It is still being added one partition at a time, so it must follow their attachments.
      if (row[11] == "t") {
        alter.sql = fmt::format("ALTER TABLE ONLY {} ADD {}", table->name, clause);
        definitions().after_indexes.push_back(alter);
        continue;
      }
      // A table is clustered by its primary key, so adding that after the rows would copy them.
      if ((kind == "p" && row[3] == "f" && !order.follows_a_twin(to_oid(row[4]))) || kind == "c") {
        table->constraints.push_back(clause);
      } else {
        table->indexes.emplace(order.rank_of(to_oid(row[4])), alter);
      }
    }
    keep_comments_of(inherited, by_oid, parents);
    return implied_indexes;
  }

  // Those come back that a dumped ancestor hands down by the same name. A Row is a table and a
  // name.
  void keep_comments_of(const std::vector<std::string>& inherited,
                        const std::map<std::string, Row>& by_oid,
                        const std::map<std::string, std::string>& parents) {
    std::set<Row> dumped;
    for (const auto& [oid, constraint] : by_oid) {
      if (schema_.constraints.contains(oid)) {
        dumped.insert(constraint);
      }
    }
    for (const std::string& oid : inherited) {
      for (Row above = by_oid.at(oid); parents.contains(above[0]);) {
        above[0] = parents.at(above[0]);
        if (dumped.contains(above)) {
          schema_.constraints.insert(oid);
        }
      }
    }
  }

  void read_indexes(const std::set<Oid>& implied_indexes, const IndexOrder& order) {
    for (const Row& row :
         connection_.query("SELECT indrelid, indexrelid, pg_catalog.pg_get_indexdef(indexrelid), "
                           "indisvalid FROM pg_catalog.pg_index")) {
      Table* table = find_table(row[0]);
      if (const auto view = materialized_.find(row[0]);
          view != materialized_.end() && row[3] == "t" && !skipped_.contains(row[1])) {
        schema_.owners[row[1]] = view->second;
        definitions().views.push_back({printed(row[2], view->second.text()), {view->second}});
      }
      if (table == nullptr || skipped_.contains(row[1])) {
        continue;
      }
      if (row[3] == "f" && !left_by_upgrade_.contains(to_oid(row[1]))) {
        fmt::print(stderr, "{}: {}\n",
                   implied_indexes.contains(to_oid(row[1]))
                       ? "an unfinished key comes back with no partition's index attached"
                       : "left out an index whose concurrent build has not finished",
                   row[2]);
        continue;
      }
      schema_.owners[row[1]] = table->object;
      if (!implied_indexes.contains(to_oid(row[1]))) {
        table->indexes.emplace(order.rank_of(to_oid(row[1])),
                               Step(printed(row[2], table->name), {table->object}));
      }
    }
  }

  // A partition is loaded and indexed as a table of its own, so that none waits for another.
  void read_partitions() {
    for (const Row& row :
         connection_.query("SELECT inhrelid, inhparent, pg_catalog.pg_get_expr(relpartbound, oid) "
                           "FROM pg_catalog.pg_inherits JOIN pg_catalog.pg_class ON oid = inhrelid "
                           "WHERE relispartition AND relkind IN ('r', 'p')")) {
      const Table* partition = find_table(row[0]);
      if (const Table* parent = find_table(row[1]); partition != nullptr && parent != nullptr) {
        definitions().views.push_back(
            {fmt::format("ALTER TABLE {} ATTACH PARTITION {} {}", parent->name, partition->name,
                         printed(row[2], partition->name)),
             {partition->object, parent->object}});
      } else if (parent != nullptr) {
        fmt::print(stderr, "left out a partition of {}, with its rows: {}\n", parent->name,
                   objects_.at(row[0]).text());
      }
    }
  }

  Connection& connection_;
  const Selection& selection_;
  const std::set<std::string>& skipped_;
  const bool rows_may_be_old_;
  Schema schema_;
  std::map<std::string, Object> objects_;  // Chosen or not, by OID.
  std::map<Oid, Table> tables_;
  std::map<std::string, Object> materialized_;
  std::map<Oid, std::string> sequences_;
  std::map<Oid, std::vector<std::string>> options_;  // Of tables and indexes.
  std::map<Oid, std::string> row_orders_;
  std::map<Oid, std::vector<std::string>> view_columns_;
  Steps ownerships_;
  std::set<Oid> left_by_upgrade_;  // Tables with outdated values, and indexes that are not valid.
};

}  // namespace

std::string printed(const std::string& definition, std::string_view name) {
  if (definition.empty()) {
    throw std::runtime_error(
        fmt::format("{} was changed after the snapshot was taken; start again", name));
  }
  return definition;
}

Schema read_schema(Connection& connection, const Selection& selection,
                   const std::set<std::string>& skipped, bool rows_may_be_old) {
  return SchemaReader(connection, selection, skipped, rows_may_be_old).read();
}

}  // namespace baton::cli
