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
    "ELSE 'TABLE' END";

class ExtrasReader {
 public:
  ExtrasReader(Connection& connection, Definitions& definitions)
      : connection_(connection), definitions_(definitions) {}

  void read() {
    read_comments();
    read_publications();
  }

 private:
  // The query may use {schemas}, {relations}, {name} and {kind}.
  std::vector<Row> query(std::string_view sql) {
    return connection_.query(fmt::format(
        fmt::runtime(sql), fmt::arg("schemas", kUserSchemas), fmt::arg("relations", kRelations),
        fmt::arg("name", kRelationName), fmt::arg("kind", kRelationKind)));
  }

  void read_comments() {
    for (const Row& row :
         query("SELECT 'SCHEMA ' || pg_catalog.quote_ident(n.nspname), d.description "
               "FROM pg_catalog.pg_namespace n JOIN pg_catalog.pg_description d "
               "ON d.objoid = n.oid AND d.classoid = 2615 WHERE {schemas} "
               "UNION ALL SELECT CASE WHEN d.objsubid = 0 THEN {kind} || ' ' || {name} "
               "ELSE 'COLUMN ' || {name} || '.' || pg_catalog.quote_ident(a.attname) END, "
               "d.description FROM {relations} JOIN pg_catalog.pg_description d "
               "ON d.objoid = c.oid AND d.classoid = 1259 LEFT JOIN pg_catalog.pg_attribute a "
               "ON a.attrelid = c.oid AND a.attnum = d.objsubid WHERE {schemas} "
               "UNION ALL SELECT 'CONSTRAINT ' || pg_catalog.quote_ident(k.conname) || ' ON ' || "
               "{name}, d.description FROM {relations} JOIN pg_catalog.pg_constraint k "
               "ON k.conrelid = c.oid JOIN pg_catalog.pg_description d "
               "ON d.objoid = k.oid AND d.classoid = 2606 WHERE {schemas}")) {
      definitions_.after_views.push_back(
          fmt::format("COMMENT ON {} IS {}", row[0], quote_literal(row[1])));
    }
  }

  void read_publications() {
    for (const Row& row :
         query("SELECT pubname, puballtables, pg_catalog.concat_ws(', ', "
               "CASE WHEN pubinsert THEN 'insert' END, CASE WHEN pubupdate THEN 'update' END, "
               "CASE WHEN pubdelete THEN 'delete' END, CASE WHEN pubtruncate THEN 'truncate' END) "
               "FROM pg_catalog.pg_publication")) {
      definitions_.after_views.push_back(
          fmt::format("CREATE PUBLICATION {}{} WITH (publish = '{}')", quote_identifier(row[0]),
                      row[1] == "t" ? " FOR ALL TABLES" : "", row[2]));
    }
    for (const Row& row :
         query("SELECT p.pubname, {name} FROM {relations} JOIN pg_catalog.pg_publication_rel r "
               "ON r.prrelid = c.oid JOIN pg_catalog.pg_publication p ON p.oid = r.prpubid")) {
      definitions_.after_views.push_back(
          fmt::format("ALTER PUBLICATION {} ADD TABLE {}", quote_identifier(row[0]), row[1]));
    }
    for (const Row& row :
         query("SELECT {name}, CASE c.relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' "
               "ELSE 'USING INDEX ' || (SELECT pg_catalog.quote_ident(x.relname) "
               "FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class x ON x.oid = i.indexrelid "
               "WHERE i.indrelid = c.oid AND i.indisreplident) END FROM {relations} "
               "WHERE {schemas} AND c.relkind = 'r' AND c.relreplident <> 'd'")) {
      definitions_.after_views.push_back(
          fmt::format("ALTER TABLE {} REPLICA IDENTITY {}", row[0], row[1]));
    }
  }

  Connection& connection_;
  Definitions& definitions_;
};

}  // namespace

void read_extras(Connection& connection, Definitions& definitions) {
  ExtrasReader(connection, definitions).read();
}

}  // namespace baton::cli
