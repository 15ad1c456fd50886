#include "stream/lookout.h"

#include <absl/strings/str_join.h>

#include "base/error.h"
#include "runtime/task.h"
#include "stream/remote_slot.h"
#include "stream/remote_tables.h"
#include "types/io.h"

namespace baton::stream {
namespace {

using namespace std::chrono_literals;

constexpr const char* kBeginLook = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
constexpr Duration kLongestRest = 1s;
constexpr Duration kPauseBetweenIdleLooks = 2s;
constexpr Duration kPauseBetweenQuestions = 10ms;

// Any change to a catalog row gives it another writer, or changes the count.
std::string digest_of(std::string_view rows) {
  return fmt::format("(SELECT count(*) || ' ' || sum(xmin::text::int8) FROM {})", rows);
}

}  // namespace

SourceLook look_in_snapshot(Publisher& publisher, std::span<const std::string> publications,
                            const std::set<catalog::Oid>& tables, const std::string& snapshot,
                            Lsn position) {
  const bool is_marked = marks_sources(publisher);
  publisher.query(
      fmt::format("{}; SET TRANSACTION SNAPSHOT {}", kBeginLook, types::quote_literal(snapshot)));
  SourceLook look = read_look(publisher, publications, tables);
  publisher.query("COMMIT");
  look.is_marked = is_marked;
  look.position = position;
  return look;
}

// PostgreSQL counts replication connections apart from its clients', and has few of them.
Publisher& Lookout::connection() {
  if (is_streaming_ && !second_) {
    try {
      second_.emplace(first_.route_for_copies());
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kConnectionFailure) {
        throw;
      }
      second_.emplace(first_.route_to_same_server());
    }
  }
  return second_ ? *second_ : first_;
}

std::string Lookout::filter_of(catalog::Oid table) {
  const std::vector<RemoteTable> tables = list_remote_tables(connection(), publications_);
  const auto found = std::ranges::find(tables, table, &RemoteTable::oid);
  return found != tables.end() ? found->filter : "";
}

Lsn Lookout::position_now(std::string_view of_primary) {
  return parse_position(connection().query_row(
      fmt::format("SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() "
                  "ELSE pg_current_wal_{}_lsn() END",
                  of_primary),
      1)[0]);
}

std::optional<SourceLook> Lookout::look(Lsn position) {
  if (Clock::now() < rested_at_) {
    runtime::sleep_for(rested_at_ - Clock::now(), runtime::Interruptible::kYes);
  }
  Publisher& publisher = connection();
  if (!is_marked_) {
    is_marked_ = marks_sources(publisher);
  }
  Lsn covered = position_now();
  // A replica may send log that it has yet to replay.
  for (; covered < position && is_in_recovery(publisher); covered = position_now()) {
    runtime::sleep_for(kPauseBetweenQuestions, runtime::Interruptible::kYes);
  }
  const Deadline began = Clock::now();
  std::optional<SourceLook> found;
  if (publisher.is_baton() || has_changed()) {
    publisher.query(kBeginLook);
    found = read_look(publisher, publications_, tables_);
    publisher.query("COMMIT");
    relations_ = found->relations;
  }
  const Duration took = Clock::now() - began;
  rested_at_ = after(std::min<Duration>(4 * took, kLongestRest));
  due_at_ = rested_at_ + (is_marked_ ? 50 * took : Duration()) + kPauseBetweenIdleLooks;
  covered_ = std::max(covered, position);
  if (found) {
    found->is_marked = is_marked_;
    found->position = covered_;
  }
  return found;
}

bool Lookout::has_changed() {
  Publisher::Row row = connection().query_row(
      fmt::format(
          "SELECT {}, {}, {}, {}, {}, {}, {}, {}, {}, pg_current_snapshot()",
          digest_of("pg_class WHERE oid >= 16384 AND relpersistence <> 't'"),
          digest_of(fmt::format("pg_attribute WHERE attnum > 0 AND attrelid = ANY ('{{{}}}')",
                                absl::StrJoin(relations_.empty() ? tables_ : relations_, ","))),
          digest_of("pg_proc WHERE oid >= 16384"), digest_of("pg_namespace"),
          digest_of("pg_inherits"), digest_of("pg_enum"), digest_of("pg_publication"),
          digest_of("pg_publication_rel"), digest_of("pg_publication_namespace")),
      10);
  sight_ = Sight::parse(row.back());
  row.pop_back();
  return std::exchange(digest_, row) != row;
}

// Under synchronous_commit = off, a commit is seen before it is flushed, which by default takes up
// to 600 ms. Other records may stay unflushed for long, and no stream would get to their end.
Lsn Lookout::end_of_visible_commits() {
  const Lsn inserted = position_now("insert");
  Lsn flushed = position_now();
  for (const Deadline end = after(700ms); flushed < inserted && Clock::now() < end;
       flushed = position_now()) {
    runtime::sleep_for(kPauseBetweenQuestions, runtime::Interruptible::kYes);
  }
  return std::min(inserted, flushed);
}

bool Lookout::has_seen(Xid transaction) const {
  return first_.is_baton() || sight_.has(transaction);
}

}  // namespace baton::stream
