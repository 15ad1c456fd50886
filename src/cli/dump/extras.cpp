#include "cli/dump/extras.h"

#include <fmt/format.h>

namespace baton::cli {
namespace {

constexpr const char* kUserSchemas = "n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'";
constexpr const char* kRelations =
    "pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace";
constexpr const char* kRelationName =
    "pg_catalog.quote_ident(n.nspname) || '.' || pg_catalog.quote_ident(c.relname)";
constexpr const char* kRelationKind =
    "CASE c.relkind WHEN 'v' THEN 'VIEW' WHEN 'S' THEN 'SEQUENCE' WHEN 'i' THEN 'INDEX' "
    "WHEN 'I' THEN 'INDEX' WHEN 'm' THEN 'MATERIALIZED VIEW' ELSE 'TABLE' END";

class ExtrasReader {
 public:
  ExtrasReader(Connection& connection, Schema& schema) : connection_(connection), schema_(schema) {}

  void read(Server server) {
    read_comments();
    if (server == Server::kBaton) {
      read_publications();
    }
    read_replica_identities();
  }

 private:
  // The query may use {schemas}, {relations}, {name} and {kind}.
  std::vector<Row> query(std::string_view sql) {
    return connection_.query(fmt::format(
        fmt::runtime(sql), fmt::arg("schemas", kUserSchemas), fmt::arg("relations", kRelations),
        fmt::arg("name", kRelationName), fmt::arg("kind", kRelationKind)));
  }

  void add(const std::string& relation, std::string sql) {
    if (const auto owner = schema_.owners.find(relation); owner != schema_.owners.end()) {
      schema_.definitions.after_views.push_back({std::move(sql), {owner->second}});
    }
  }

  void read_comments() {
    for (const Row& row :
         query("SELECT n.nspname, d.description, 'SCHEMA ' || pg_catalog.quote_ident(n.nspname) "
               "FROM pg_catalog.pg_namespace n JOIN pg_catalog.pg_description d "
               "ON d.objoid = n.oid AND d.classoid = 2615 WHERE {schemas} "
               "UNION ALL SELECT n.nspname, d.description, "
               "'TYPE ' || pg_catalog.format_type(t.oid, -1) FROM pg_catalog.pg_type t "
               "JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace "
               "JOIN pg_catalog.pg_description d ON d.objoid = t.oid AND d.classoid = 1247 "
               "WHERE {schemas} AND t.typtype = 'e'")) {
      // The target has that one already, and only the schema's owner could set it.
      if (row[2] != "SCHEMA public" || row[1] != "standard public schema") {
        schema_.definitions.after_views.push_back(
            {fmt::format("COMMENT ON {} IS {}", row[2], quote_literal(row[1])), {{row[0]}}});
      }
    }
    for (const Row& row : query(
             "SELECT CASE WHEN d.objsubid = 0 THEN {kind} || ' ' || {name} "
             "ELSE 'COLUMN ' || {name} || '.' || pg_catalog.quote_ident(a.attname) END, "
             "d.description, c.oid, NULL::oid FROM {relations} JOIN pg_catalog.pg_description d "
             "ON d.objoid = c.oid AND d.classoid = 1259 LEFT JOIN pg_catalog.pg_attribute a "
             "ON a.attrelid = c.oid AND a.attnum = d.objsubid WHERE {schemas} "
             "UNION ALL SELECT 'CONSTRAINT ' || pg_catalog.quote_ident(k.conname) || ' ON ' || "
             "{name}, d.description, c.oid, k.oid FROM {relations} JOIN pg_catalog.pg_constraint k "
             "ON k.conrelid = c.oid JOIN pg_catalog.pg_description d "
             "ON d.objoid = k.oid AND d.classoid = 2606 WHERE {schemas}")) {
      if (row[3].empty() || schema_.constraints.contains(row[3])) {
        add(row[2], fmt::format("COMMENT ON {} IS {}", row[0], quote_literal(row[1])));
      }
    }
  }

  void read_publications() {
    for (const Row& row :
         query("SELECT pubname, puballtables, pg_catalog.concat_ws(', ', "
               "CASE WHEN pubinsert THEN 'insert' END, CASE WHEN pubupdate THEN 'update' END, "
               "CASE WHEN pubdelete THEN 'delete' END, CASE WHEN pubtruncate THEN 'truncate' END), "
               "pubviaroot "
               "FROM pg_catalog.pg_publication")) {
      schema_.definitions.after_views.emplace_back(
          fmt::format("CREATE PUBLICATION {}{} WITH (publish = '{}'{})", quote_identifier(row[0]),
                      row[1] == "t" ? " FOR ALL TABLES" : "", row[2],
                      row[3] == "t" ? ", publish_via_partition_root" : ""));
    }
    for (const Row& row :
         query("SELECT p.pubname, {name}, c.oid FROM {relations} JOIN "
               "pg_catalog.pg_publication_rel r "
               "ON r.prrelid = c.oid JOIN pg_catalog.pg_publication p ON p.oid = r.prpubid")) {
      // One table that is restored alone finds no publication, so this belongs to the database.
      if (schema_.owners.contains(row[2])) {
        schema_.definitions.after_views.push_back(
            {fmt::format("ALTER PUBLICATION {} ADD TABLE {}", quote_identifier(row[0]), row[1]),
             {schema_.owners.at(row[2]), kWholeDatabase}});
      }
    }
  }

  // A table whose identity's index is gone has none.
  void read_replica_identities() {
    for (const Row& row :
         query("SELECT {name}, c.oid, c.relreplident, x.oid, x.relname FROM {relations} "
               "LEFT JOIN pg_catalog.pg_index i ON i.indrelid = c.oid AND i.indisreplident "
               "LEFT JOIN pg_catalog.pg_class x ON x.oid = i.indexrelid "
               "WHERE {schemas} AND c.relkind IN ('r', 'p') AND c.relreplident <> 'd'")) {
      std::string identity = row[2] == "f" ? "FULL" : "NOTHING";
      if (row[2] == "i" && schema_.owners.contains(row[3])) {
        identity = "USING INDEX " + quote_identifier(row[4]);
      }
      add(row[1], fmt::format("ALTER TABLE {} REPLICA IDENTITY {}", row[0], identity));
    }
  }

  Connection& connection_;
  Schema& schema_;
};

}  // namespace

void read_extras(Connection& connection, Server server, Schema& schema) {
  ExtrasReader(connection, schema).read(server);
}

}  // namespace baton::cli
