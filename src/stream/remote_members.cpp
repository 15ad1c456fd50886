#include "stream/remote_members.h"

#include <absl/strings/str_join.h>

#include "types/io.h"

namespace baton::stream {
namespace {

// SQL that says whether something is older than the slot `s`.
struct AgeTests {
  const char* publication;  // Of `p`.
  // The place in `p` of the table `c`, whose schema is `n`. A partition that is there only through
  // a parent may have been attached at any time.
  const char* membership;
};

constexpr AgeTests kAgeInBaton{
    "baton_publication_is_older(p.pubname, s.slot_name)",
    "EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = c.oid)"};
// Every snapshot that the slot will decode with sees a row that is older than its catalog_xmin.
constexpr AgeTests kAgeInPostgresql{"age(p.xmin) > age(s.catalog_xmin)", R"(
    EXISTS (SELECT FROM pg_publication_rel r WHERE prpubid = p.oid AND prrelid = c.oid
              AND age(r.xmin) > age(catalog_xmin))
    OR EXISTS (SELECT FROM pg_publication_namespace r WHERE pnpubid = p.oid AND pnnspid = n.oid
                 AND least(age(r.xmin), age(c.xmin)) > age(catalog_xmin)))"};

// Releases before 0.6.0 do not.
bool tells_ages(Publisher& baton) try {
  baton.query("SELECT baton_publication_is_older(NULL, NULL)");
  return true;
} catch (const SqlError& error) {
  if (error.state != sqlstate::kObjectNotInPrerequisiteState) {
    throw;
  }
  return false;
}

}  // namespace

// Newer publications add nothing to an older one that sends all of a table.
std::set<std::uint64_t> tables_older_than_slot(Publisher& publisher,
                                               const catalog::Subscription& subscription) {
  std::set<std::uint64_t> tables;
  if (publisher.is_baton() && !tells_ages(publisher)) {
    return tables;
  }
  const auto quote = [](std::string* out, const auto& name) { *out += types::quote_literal(name); };
  const AgeTests& is_older = publisher.is_baton() ? kAgeInBaton : kAgeInPostgresql;
  for (const Publisher::Row& row : publisher.query(
           fmt::format(
               R"(WITH named AS MATERIALIZED (
                    SELECT p.*, s.catalog_xmin, {} AS is_old
                    FROM pg_publication p, pg_replication_slots s
                    WHERE s.slot_name = {} AND p.pubname IN ({})),
                  members AS (
                    SELECT c.oid, (is_old AND (puballtables OR {})) IS TRUE AS is_older,
                      rowfilter IS NULL AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
                        AS sends_all
                    FROM named p JOIN pg_publication_tables t ON t.pubname = p.pubname
                      JOIN pg_namespace n ON n.nspname = t.schemaname
                      JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename)
                  SELECT oid FROM members GROUP BY oid
                  HAVING bool_and(is_older) OR bool_or(is_older AND sends_all))",
               is_older.publication, types::quote_literal(subscription.slot),
               absl::StrJoin(subscription.publications, ", ", quote), is_older.membership),
           1)) {
    tables.insert(parse_count(row[0]));
  }
  return tables;
}

// Baton's ALTER PUBLICATION has waited for them itself.
Lsn position_after_earlier_writers(Publisher& publisher) {
  if (publisher.is_baton()) {
    return current_position(publisher);
  }
  const SnapshotSlot slot = create_snapshot_slot(publisher);
  drop_remote_slot(publisher, slot.name);
  return slot.position;
}

}  // namespace baton::stream
