#include "cli/dump/long_rows.h"

#include <fmt/format.h>

#include <map>
#include <mutex>

#include "cli/client/parallel.h"

namespace baton::cli {
namespace {

// For each table, expressions that grow with its keys and its rows, and the least values that
// matter. An index's own expressions are not run, since they may call any user's function. In a
// row, a value that is not short takes only a reference.
constexpr const char* kMeasures = R"(
    WITH sized AS (
      SELECT attrelid, attnum, attlen < 0 AND NOT (atttypid IN (1042, 1043, 1700) AND
          (atttypmod BETWEEN 0 AND 260 OR atttypid = 1700 AND atttypmod >= 0)) AS is_long,
        format(CASE WHEN atttypid IN (17, 25, 1042, 1043) THEN 'coalesce(octet_length(%I), 0)'
          ELSE 'octet_length(concat(%I))' END, attname) AS size
      FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped),
    used AS (
      SELECT indexrelid, indrelid, unnest(indkey::int2[]) AS attnum FROM pg_index
      UNION SELECT indexrelid, indrelid, refobjsubid FROM pg_index JOIN pg_depend
        ON classid = 1259 AND objid = indexrelid AND refclassid = 1259 AND refobjid = indrelid),
    measures (relation, measure, least) AS (
      SELECT indrelid, string_agg(size, ' + '), 500
      FROM used u JOIN sized s ON attrelid = indrelid AND s.attnum = u.attnum
        JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = i.relam AND amname = 'btree'
      GROUP BY indexrelid, indrelid HAVING bool_or(is_long) OR count(*) > 2
      UNION SELECT attrelid, string_agg(format('least(%s, 12)', size), ' + '), 0
      FROM sized GROUP BY attrelid HAVING count(*) > 400)
    SELECT nspname, relname, measure, least FROM measures
      JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace)";

struct Search {
  const Part* part = nullptr;
  const Row* measure = nullptr;  // As kMeasures gives it.
};

struct Longest {
  const Part* part = nullptr;
  std::int64_t size = -1;
  std::string text;
};

// It is at most one line of COPY text, which starts with the size.
std::string longest_row(Connection& session, const Search& search) try {
  const Part& part = *search.part;
  std::string line;
  session.copy_out(
      fmt::format(
          "LOCK TABLE ONLY {0} IN ACCESS SHARE MODE NOWAIT; COPY (SELECT {1}, {2} FROM ONLY "
          "{0} WHERE {3} AND {1} > {4} ORDER BY 1 DESC LIMIT 1) TO STDOUT",
          part.table, (*search.measure)[2], part.all_columns(),
          part.range.empty() ? "true" : part.range, (*search.measure)[3]),
      [&](std::string_view row) { line += row; });
  return line;
} catch (const ClientError& error) {
  if (error.sqlstate == "55P03") {
    throw gives_way(*search.part);
  }
  throw;
}

}  // namespace

std::vector<LongRow> find_long_rows(Connection& postgres, const DumpOptions& options,
                                    const Reading& reading, const std::vector<Part>& parts) {
  std::multimap<Object, Row> measures;
  for (const Row& row : postgres.query(kMeasures)) {
    measures.emplace(Object{row[0], row[1]}, row);
  }
  std::vector<Search> searches;
  for (const Part& part : parts) {
    for (auto [each, end] = measures.equal_range(part.object);
         each != end && !part.all_columns().empty(); ++each) {
      searches.push_back({&part, &each->second});
    }
  }
  if (searches.empty()) {
    return {};
  }
  Progress progress("looking for long keys and rows", searches.size(), Progress::Unit::kSteps);
  std::vector<std::optional<Connection>> sessions(options.jobs);
  std::mutex mutex;
  std::map<const Row*, Longest> longest;
  run_tasks(options.jobs, searches.size(), [&](std::size_t worker, std::size_t number) {
    std::optional<Connection>& session = sessions[worker];
    if (!session) {  // A search sends nothing until it ends.
      session.emplace(options.conninfo, reading.exporter,
                      std::chrono::seconds(options.patience_seconds));
      session->set_patience(options.planning_patience());
      use_dump_settings(*session);
      session->begin_in_snapshot(reading.snapshot);
    }
    const Search& search = searches[number];
    if (const std::string line = longest_row(*session, search); !line.empty()) {
      const std::scoped_lock lock(mutex);
      if (Longest& best = longest[search.measure]; std::stoll(line) > best.size) {
        best = {search.part, std::stoll(line), line.substr(line.find('\t') + 1)};
      }
    }
    progress.finish_part();
  });
  std::vector<LongRow> found;
  found.reserve(longest.size());
  for (auto& [measure, best] : longest) {
    found.push_back({*best.part, std::move(best.text)});
  }
  return found;
}

}  // namespace baton::cli
