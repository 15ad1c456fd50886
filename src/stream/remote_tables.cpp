#include "stream/remote_tables.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/error.h"
#include "types/io.h"

namespace baton::stream {
namespace {

constexpr std::uint64_t kBytesInARange = 8 << 20;
constexpr std::uint64_t kRowsInARange = 50'000;
constexpr std::uint64_t kMostRanges = 4096;

// A newer publisher may have keywords that we do not know.
std::string delimited(const std::string& name) {
  const std::string quoted = types::quote_identifier(name);
  return quoted == name ? '"' + name + '"' : quoted;
}

std::string listed_as(std::span<const std::string> items, auto quote) {
  return absl::StrJoin(items, ", ",
                       [&](std::string* out, const std::string& item) { *out += quote(item); });
}

std::string begin_in(const std::string& snapshot) {
  return "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT " +
         types::quote_literal(snapshot);
}

// With one entry for each publication of a table. PostgreSQL 15 also lists a partition whose
// changes it sends as its parent's, and generated columns, which only version 18 can send.
std::vector<RemoteTable> list_memberships(Publisher& publisher, const std::string& publications,
                                          bool knows_partitions) {
  std::vector<RemoteTable> found;
  std::string publication;
  for (Publisher::Row& row : publisher.query(
           fmt::format(
               R"(WITH listed AS (
                    SELECT c.oid, c.relkind, t.* FROM pg_publication_tables t
                      JOIN pg_namespace n ON n.nspname = t.schemaname
                      JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename
                    WHERE pubname IN ({}))
                  SELECT l.oid, schemaname, tablename, relkind, rowfilter, pubname, attname,
                    attnum
                  FROM listed l LEFT JOIN pg_attribute
                    ON attrelid = l.oid AND attname = ANY (attnames) AND (attgenerated = '' OR {})
                  {} ORDER BY l.oid, pubname, attnum)",
               publications, publisher.major_version() >= 18,
               !knows_partitions ? ""
                                 : "WHERE NOT EXISTS (SELECT FROM pg_partition_ancestors(l.oid) "
                                   "a WHERE a.relid <> l.oid AND a.relid IN (SELECT oid FROM "
                                   "listed WHERE relkind = 'p'))"),
           8)) {
    const std::uint64_t oid = parse_count(row[0]);
    if (std::exchange(publication, row[5]) != row[5] || found.empty() || found.back().oid != oid) {
      found.push_back({oid, row[1], row[2], row[3] == "p", {}, row[4]});
    }
    if (!row[6].empty()) {
      if (!publisher.is_baton()) {
        found.back().numbers.emplace(row[6], parse_count(row[7]));
      }
      found.back().columns.push_back(std::move(row[6]));
    }
  }
  return found;
}

bool needs_query_in_baton(const RemoteTable& table) {
  return table.is_partitioned || table.has_unpublished_columns;
}

std::vector<std::string> bounds_in_baton(Publisher& publisher, const RemoteTable& table) {
  std::vector<std::string> bounds;
  for (const Publisher::Row& row : publisher.query(
           fmt::format(
               "SELECT encode(b, 'hex') FROM unnest(baton_split({}::regclass, {}, {})) AS b",
               table.oid, kRowsInARange, kMostRanges),
           1)) {
    bounds.push_back(types::quote_literal(row[0]));
  }
  return bounds;
}

std::vector<std::string> bounds_in_postgresql(Publisher& publisher, const RemoteTable& table) {
  const Publisher::Row size = publisher.query_row(
      fmt::format("SELECT coalesce(sum(pg_relation_size(oid)), 0), "
                  "coalesce(max(pg_relation_size(oid)), 0) / current_setting('block_size')::int "
                  "FROM (SELECT {0}::oid UNION SELECT relid FROM pg_partition_tree({0})) family",
                  table.oid),
      2);
  const std::uint64_t blocks = parse_count(size[1]);
  const std::uint64_t ranges =
      std::min({parse_count(size[0]) / kBytesInARange, kMostRanges, blocks});
  std::vector<std::string> bounds;
  for (std::uint64_t i = 1; i < ranges; ++i) {
    bounds.push_back(fmt::format("'({},0)'", blocks * i / ranges));
  }
  return bounds;
}

}  // namespace

TableSource RemoteTable::as_source_of(const catalog::Table& table, Lsn since,
                                      TableSource::Basis basis) const {
  TableSource source{static_cast<catalog::Oid>(oid), since, basis};
  for (const std::string& column : columns) {
    source.feed(table, column);
    if (numbers.contains(column)) {
      source.identify(table, column, numbers.at(column));
    }
  }
  return source;
}

std::vector<RemoteTable> list_remote_tables(Publisher& publisher,
                                            std::span<const std::string> publications) {
  const std::vector<Publisher::Row> known = publisher.query("SELECT pubname FROM pg_publication");
  for (const std::string& name : publications) {
    if (std::ranges::count(known, Publisher::Row{name}) == 0) {
      throw SqlError(sqlstate::kUndefinedObject,
                     "publication \"{}\" does not exist on the publisher", name);
    }
  }
  std::vector<RemoteTable> tables;
  const std::string names = listed_as(publications, types::quote_literal);
  // Releases before 0.4.0 cannot be asked about partitions.
  std::vector<RemoteTable> memberships = list_memberships(publisher, names, !publisher.is_baton());
  if (publisher.is_baton() && std::ranges::any_of(memberships, &RemoteTable::is_partitioned)) {
    memberships = list_memberships(publisher, names, true);
  }
  for (RemoteTable& each : memberships) {
    if (tables.empty() || tables.back().oid != each.oid) {
      tables.push_back(std::move(each));
    } else if (tables.back().columns != each.columns) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "cannot use different column lists for table \"{}.{}\" in different "
                     "publications",
                     each.schema, each.name);
    } else {
      std::string& filter = tables.back().filter;
      filter = filter.empty() || each.filter.empty()
                   ? ""
                   : fmt::format("({}) OR ({})", filter, each.filter);
    }
  }
  return tables;
}

std::vector<types::Type> complete_columns(Publisher& publisher, RemoteTable& table,
                                          absl::FunctionRef<bool(const std::string&)> wanted) {
  std::vector<types::Type> types(table.columns.size());
  for (const Publisher::Row& row : publisher.query(
           fmt::format(
               R"(SELECT attname, CASE typbasetype WHEN 0 THEN atttypid ELSE typbasetype END,
                            attgenerated <> '' AND has_column_privilege(attrelid, attnum, 'SELECT'),
                            greatest(atttypmod, typtypmod, -1) + 1
                          FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
                          WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped)",
               table.oid),
           4)) {
    const types::Type type(static_cast<types::TypeId>(parse_count(row[1])),
                           static_cast<std::int32_t>(parse_count(row[3])) - 1);
    if (const auto known = std::ranges::find(table.columns, row[0]); known != table.columns.end()) {
      types[known - table.columns.begin()] = type;
    } else if (row[2] == "t" && wanted(row[0])) {
      table.columns.push_back(row[0]);
      table.has_unpublished_columns = true;
      types.push_back(type);
    }
  }
  return types;
}

std::vector<catalog::FunctionText> read_functions(Publisher& publisher) {
  std::vector<catalog::FunctionText> functions;
  for (const Publisher::Row& row : publisher.query(
           R"(SELECT proname, pg_get_function_arguments(oid), pg_get_function_result(oid),
                     concat(prosrc, pg_get_function_sqlbody(oid)), proisstrict,
                     array_to_string(proconfig, ' ')
              FROM pg_proc WHERE oid >= 16384 AND prokind = 'f' AND oid NOT IN (
                SELECT objid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND deptype = 'e'))",
           6)) {
    functions.push_back({row[0], row[1], row[2], row[3], row[4] == "t", row[5]});
  }
  return functions;
}

// Baton's pg_attribute shows a generated key to a subscriber as a plain column.
Formulas read_formulas(Publisher& publisher, std::span<const std::string> tables) {
  Formulas formulas;
  if (tables.empty()) {
    return formulas;
  }
  for (const Publisher::Row& row : publisher.query(
           fmt::format(R"(SELECT table_schema, table_name, column_name, generation_expression
                          FROM information_schema.columns
                          WHERE is_generated = 'ALWAYS' AND table_name IN ({}))",
                       listed_as(tables, types::quote_literal)),
           4)) {
    formulas[{row[0], row[1], row[2]}] = row[3];
  }
  if (!formulas.empty()) {
    const std::vector<catalog::FunctionText> functions = read_functions(publisher);
    for (auto& [column, sql] : formulas) {
      sql = catalog::with_digest_of_calls(std::move(sql), functions);
    }
  }
  return formulas;
}

std::string take_over_snapshot(Publisher& publisher, const std::string& snapshot) {
  return publisher.query_row(begin_in(snapshot) + "; SELECT pg_export_snapshot()", 1)[0];
}

std::vector<std::string> cut_into_ranges(Publisher& publisher, const RemoteTable& table,
                                         const std::string& snapshot) {
  const bool is_baton = publisher.is_baton();
  if (is_baton && needs_query_in_baton(table)) {
    return {""};
  }
  publisher.query(begin_in(snapshot));
  const std::vector<std::string> bounds =
      (is_baton ? bounds_in_baton : bounds_in_postgresql)(publisher, table);
  publisher.query("COMMIT");
  std::vector<std::string> ranges(1);
  for (const std::string& bound : bounds) {
    ranges.back() += (is_baton ? ", KEY_BELOW " : " AND ctid < ") + bound;
    ranges.push_back((is_baton ? ", KEY_FROM " : " AND ctid >= ") + bound);
  }
  return ranges;
}

TableRewritten::TableRewritten(const RemoteTable& table)
    : SqlError(sqlstate::kSerializationFailure,
               "table {}.{} was rewritten on the publisher while it was being copied",
               delimited(table.schema), delimited(table.name)) {}

void start_reading(Publisher& publisher, const RemoteTable& table, const std::string& snapshot,
                   const std::string& range) {
  const std::string name = delimited(table.schema) + "." + delimited(table.name);
  const std::string columns = listed_as(table.columns, delimited);
  const std::string is_another =
      fmt::format("to_regclass({}) IS DISTINCT FROM {}", types::quote_literal(name), table.oid);
  const auto require_none = [&](const std::string& signs_of_change) {
    if (!publisher.query(begin_in(snapshot) + "; " + signs_of_change).empty()) {
      publisher.query("COMMIT");
      throw TableRewritten(table);
    }
  };
  if (publisher.is_baton()) {
    require_none("SELECT WHERE " + is_another);
    publisher.query(needs_query_in_baton(table)
                        ? fmt::format("COPY (SELECT {} FROM {}) TO STDOUT", columns, name)
                        : fmt::format("COPY {} {} TO STDOUT (SPLIT_ROWS{})", name,
                                      columns.empty() ? "" : "(" + columns + ")", range));
    return;
  }
  const std::string rows =
      fmt::format("SELECT {} FROM {}{}", columns, table.is_partitioned ? "" : "ONLY ", name);
  // The first query takes the lock, with no more rights than the copy needs.
  require_none(fmt::format(
      "{0} LIMIT 0; SELECT FROM pg_class WHERE oid IN (SELECT {1}::oid UNION SELECT relid FROM "
      "pg_partition_tree({1})) AND (pg_relation_filenode(oid) <> relfilenode OR {2})",
      rows, table.oid, is_another));
  publisher.query(fmt::format("COPY ({} WHERE ({}){}) TO STDOUT", rows,
                              table.filter.empty() ? "true" : table.filter, range));
}

}  // namespace baton::stream
