#include "cli/dump/postgres_guard.h"

#include <fmt/format.h>

#include <map>
#include <ranges>
#include <stdexcept>

#include "cli/dump/session.h"

namespace baton::cli {
namespace {

// Each gives a key, a name for people, and what must stay the same. A row's version shows a rename
// that was undone, unless the last column gives another reason for a new version.
constexpr std::string_view kShapes = R"(
    SELECT c.oid::text, format('%I.%I', nspname, relname),
      ROW(relnamespace, relname, CASE relkind WHEN 'r' THEN relfilenode END), '', ''
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY ({0})
    UNION ALL SELECT attrelid || '.' || attnum, format('column %I of %I', attname, relname),
      ROW(attname, atttypid), '', ''
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE attrelid = ANY ({0}) AND relkind IN ('r', 'v') AND attnum > 0 AND NOT attisdropped)";
constexpr std::string_view kPrintedTexts = R"(
    SELECT 'f' || oid, format('function %I', proname),
      ROW(proname, prosrc, prosecdef, provolatile, proisstrict, proconfig, proargdefaults)::text, '', ''
    FROM pg_proc WHERE pronamespace IN (SELECT relnamespace FROM pg_class WHERE oid = ANY ({0}))
    UNION ALL SELECT 't' || oid, format('trigger %I', tgname), t::text, '', ''
    FROM pg_trigger t WHERE tgrelid = ANY ({0}) AND NOT tgisinternal)";
constexpr std::string_view kUnlockedNames = R"(
    WITH RECURSIVE held (type) AS (
      SELECT atttypid FROM pg_attribute WHERE attrelid = ANY ({0})
      UNION SELECT part FROM held JOIN pg_type t ON t.oid = type
        LEFT JOIN pg_attribute ON attrelid = typrelid,
        unnest(ARRAY[typbasetype, typelem, atttypid]) part)
    SELECT 'n' || oid, format('schema %I', nspname), nspname::text, xmin,
      ROW(nspowner, nspacl)::text
    FROM pg_namespace WHERE oid IN (SELECT relnamespace FROM pg_class WHERE oid = ANY ({0}))
    UNION ALL SELECT 'e' || e.oid, format('label %L of %I', enumlabel, typname), enumlabel::text,
      e.xmin, enumsortorder::text
    FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid WHERE t.oid IN (TABLE held)
    UNION ALL SELECT 'c' || oid, format('type %I', typname),
      ARRAY(SELECT ROW(attname, atttypid) FROM pg_attribute WHERE attrelid = typrelid
        ORDER BY attnum)::text, NULL, ''
    FROM pg_type WHERE typtype = 'c' AND oid IN (TABLE held))";

}  // namespace

PostgresGuard::PostgresGuard(Connection& postgres, const DumpOptions& options, const Schema& schema)
    : postgres_(postgres), options_(options) {
  for (const auto& [oid, owner] : schema.owners) {
    relations_ += (relations_.empty() ? "" : ",") + oid;
  }
  relations_ = fmt::format("'{{{}}}'::oid[]", relations_);
  for (const TableToDump& table : schema.tables) {
    postgres.query(fmt::format("LOCK TABLE ONLY {} IN ACCESS SHARE MODE", table.name));
  }
  require_unchanged(fmt::format(kShapes, relations_));
  require_unchanged(fmt::format(kPrintedTexts, relations_));
  require_unchanged(fmt::format(kUnlockedNames, relations_));
}

void PostgresGuard::finish() {
  require_unchanged(fmt::format(kUnlockedNames, relations_));
  postgres_.query("COMMIT");
}

// Only another session sees the newest catalog.
void PostgresGuard::require_unchanged(const std::string& query) {
  Connection other(options_.conninfo, postgres_.address(),
                   std::chrono::seconds(options_.patience_seconds));
  use_dump_settings(other);
  std::map<std::string, Row> newest;
  for (const Row& row : other.query(query)) {
    newest[row[0]] = row;
  }
  for (const Row& then : postgres_.query(query)) {
    const auto now = newest.find(then[0]);
    if (now == newest.end() || now->second[2] != then[2] ||
        (now->second[3] != then[3] && now->second[4] == then[4])) {
      throw std::runtime_error(fmt::format(
          "{} was truncated, rewritten, renamed or replaced after the snapshot was taken; start "
          "again",
          then[1]));
    }
  }
}

}  // namespace baton::cli
