#include "stream/remote_slot.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <sstream>

#include "base/crypto.h"
#include "log/frame.h"
#include "runtime/task.h"

namespace baton::stream {
namespace {

using log::format_position;

constexpr std::uint64_t kHalfARecoverysJump = std::uint64_t{1} << 39;

struct RemoteSystem {
  std::string id;
  std::uint64_t timeline;
  Lsn position;
};

RemoteSystem identify_system(Publisher& publisher) {
  const Publisher::Row row = publisher.query_row("IDENTIFY_SYSTEM", 3);
  return {row[0], parse_count(row[1]), parse_position(row[2])};
}

// How much of that timeline the publisher has. Each line of a history is an earlier timeline, where
// it was left, and why.
Lsn end_of_timeline(Publisher& publisher, const RemoteSystem& system, std::uint64_t timeline) {
  if (system.timeline <= timeline) {
    return system.timeline == timeline ? system.position : Lsn{};
  }
  std::istringstream history(
      publisher.query_row(fmt::format("TIMELINE_HISTORY {}", system.timeline), 2)[1]);
  for (std::string left, position, reason; std::getline(history >> left >> position, reason);) {
    if (left == std::to_string(timeline)) {
      return parse_position(position);
    }
  }
  return {};
}

SqlError discontinuity(const std::string& message) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState, "{}", message)
      .with_hint(
          "Drop the subscription, empty its tables and subscribe again. To go on regardless, name "
          "the slot anew with ALTER SUBSCRIPTION ... SET (slot_name = ...).");
}

// Release 0.4.0 calls itself version 15.
bool is_old_baton(const Publisher& publisher) {
  return publisher.is_baton() && publisher.major_version() == 15;
}

void require_position(Publisher& baton, Lsn position) {
  baton.query(fmt::format("SELECT baton_require_position('{}')", format_position(position)));
}

// How much of the log up to `end` a Baton cluster's recoveries have left. Zero if that is less than
// all, and of no concern to a slot at `confirmed`.
Lsn end_of_kept_log(Publisher& baton, Lsn confirmed, Lsn end) {
  const auto is_kept = [&](Lsn position) {
    try {
      require_position(baton, position);
      return true;
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kObjectNotInPrerequisiteState) {
        throw;
      }
      return false;
    }
  };
  require_position(baton, confirmed);  // A stranded node refuses every position.
  if (is_kept(end)) {
    return end;
  }
  if (confirmed > end) {
    return {};
  }
  Lsn kept = confirmed;
  for (Lsn lost = end; lost - kept > 1;) {
    const Lsn middle = kept + (lost - kept) / 2;
    (is_kept(middle) ? kept : lost) = middle;
  }
  return kept;
}

// PostgreSQL's stream does not say what lies beneath every domain, so their bytes cannot be read.
// Those of information_schema are always there, and count once a user's column has one.
bool may_send_domains(Publisher& publisher) {
  constexpr const char* kDomainsInUse = R"(
      SELECT FROM pg_type WHERE typtype = 'd' AND (oid >= 16384 OR EXISTS (
        SELECT FROM pg_attribute WHERE attrelid >= 16384 AND atttypid IN (pg_type.oid, typarray)))
      LIMIT 1)";
  return !publisher.is_baton() && !publisher.query(kDomainsInUse).empty();
}

std::string options_for_baton(const Progress& progress) {
  return fmt::format(", baton_rewrites 'true', baton_passed '{}'",
                     format_position(progress.passed));
}

}  // namespace

Lsn confirmed_position(Publisher& publisher, const std::string& slot) {
  const std::vector<Publisher::Row> rows = publisher.query(
      "SELECT confirmed_flush_lsn FROM pg_replication_slots "
      "WHERE confirmed_flush_lsn IS NOT NULL AND slot_name = " +
          in_quotes(slot, "'"),
      1);
  if (rows.empty()) {
    throw SqlError(sqlstate::kUndefinedObject,
                   "replication slot \"{}\" does not exist on the publisher", slot);
  }
  return parse_position(rows[0][0]);
}

bool is_in_recovery(Publisher& publisher) {
  return publisher.query_row("SELECT pg_is_in_recovery()", 1)[0] == "t";
}

std::string in_quotes(const std::string& text, const std::string& quote) {
  return quote + absl::StrReplaceAll(text, {{quote, quote + quote}}) + quote;
}

SqlError replica_is_behind() {
  return {sqlstate::kCannotConnectNow,
          "the publisher is a replica, and has not yet caught up with the subscriber"};
}

std::string publication_names(const catalog::Subscription& subscription) {
  const auto quote = [](std::string* out, const std::string& name) { *out += in_quotes(name); };
  return in_quotes(absl::StrJoin(subscription.publications, ",", quote), "'");
}

bool is_lagging_replica(Publisher& publisher, const Progress& progress, Lsn newest) {
  if (progress.has_parted() || !is_in_recovery(publisher)) {
    return false;
  }
  const RemoteSystem system = identify_system(publisher);
  return system.id == progress.system &&
         std::pair(system.timeline, visible_position(publisher)) <
             std::pair(progress.timeline, std::max(newest, progress.passed));
}

Progress create_remote_slot(Publisher& publisher, const catalog::Subscription& subscription) {
  const RemoteSystem system = identify_system(publisher);
  const Publisher::Row slot = publisher.query_row(
      fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput (SNAPSHOT 'nothing'{})",
                  in_quotes(subscription.slot), subscription.failover ? ", FAILOVER" : ""),
      2);
  return {.passed = parse_position(slot[1]), .system = system.id, .timeline = system.timeline};
}

bool drop_remote_slot(Publisher& publisher, const std::string& slot) {
  for (const Deadline end = after(std::chrono::seconds(15));;) {
    try {
      publisher.query("DROP_REPLICATION_SLOT " + in_quotes(slot));
      return true;
    } catch (const SqlError& error) {
      if (error.state == sqlstate::kUndefinedObject) {
        return false;
      }
      if (error.state != sqlstate::kObjectInUse || Clock::now() > end) {
        throw;
      }
    }
    runtime::sleep_for(std::chrono::milliseconds(50), runtime::Interruptible::kYes);
  }
}

Lsn current_position(Publisher& publisher) { return identify_system(publisher).position; }

Lsn visible_position(Publisher& publisher) {
  const Lsn end = current_position(publisher);
  return !publisher.is_baton() && is_in_recovery(publisher)
             ? parse_position(publisher.query_row("SELECT pg_last_wal_replay_lsn()", 1)[0])
             : end;
}

Lsn position_of_held_slot(const Publisher& streaming, const std::string& slot) {
  Publisher second(streaming.route_for_copies());
  return confirmed_position(second, slot);
}

void require_no_gap(const std::string& slot, Lsn confirmed, Lsn passed) {
  if (confirmed > passed) {
    throw discontinuity(fmt::format(
        "replication slot \"{}\" is at {}, and the subscriber lacks the changes since {}", slot,
        format_position(confirmed), format_position(passed)));
  }
}

void require_fresh_naming(const Progress& progress, const TableStarts& starts, Lsn last_loss) {
  const bool copies_all = !starts.empty() && std::ranges::all_of(starts, [](const auto& each) {
    return each.second == kAwaitsCopy;
  });
  if (progress.passed == Lsn{} && progress.slot_named_at != Lsn{} &&
      progress.slot_named_at <= last_loss && !copies_all) {
    throw discontinuity(
        "the slot was named before this cluster was restored or recovered, and may have given "
        "changes since");
  }
}

LostCommits::LostCommits(const std::string& message) : SqlError(discontinuity(message)) {}

StreamFrom require_continuity(Publisher& publisher, const catalog::Subscription& subscription,
                              Progress& progress, TableStarts& starts) {
  if (progress.has_parted() && progress.passed != Lsn{}) {
    throw discontinuity("the publisher has lost changes that the subscriber has");
  }
  Lsn newest = progress.applied;
  for (const auto& [table, start] : starts) {
    newest = std::max(newest, start);
  }
  if (is_lagging_replica(publisher, progress, newest)) {
    throw replica_is_behind();
  }
  const Lsn confirmed = confirmed_position(publisher, subscription.slot);
  const RemoteSystem system = identify_system(publisher);
  const Lsn shared = system.id != progress.system ? Lsn{}
                     : progress.has_parted()
                         ? confirmed
                         : end_of_timeline(publisher, system, progress.timeline);
  if (progress.passed == Lsn{}) {
    const Lsn kept = publisher.is_baton()
                         ? end_of_kept_log(publisher, confirmed, std::min(newest, shared))
                         : shared;
    for (auto& [table, start] : starts) {
      start = std::min(start, std::max(kept, kWithoutCopy));
    }
    progress.applied = std::min(progress.applied, kept);
    progress.passed = confirmed;
    progress.passed_in_lost_log = {};
    progress.forget_how_to_resend();
  } else if (system.id != progress.system) {
    throw discontinuity("the publisher is not the system that this subscription has followed");
  } else if (newest > shared) {
    const std::string message =
        fmt::format("the subscriber has changes up to {}, and the publisher only up to {}",
                    format_position(newest), format_position(shared));
    if (system.timeline == progress.timeline) {
      throw LostCommits(message);
    }
    throw discontinuity(message);
  } else if (publisher.is_baton() && shared - newest > kHalfARecoverysJump) {
    // Starting the stream would show only that the last transaction was kept, and not a copy's.
    require_position(publisher, newest);
    if (progress.applied <= confirmed && confirmed <= progress.passed_in_lost_log) {
      throw LostCommits("the publisher may have been recovered to a history that it had lost");
    }
  } else if (system.timeline != progress.timeline) {
    progress.passed = std::min(progress.passed, shared);
  }
  require_no_gap(subscription.slot, confirmed, progress.passed);
  if (!progress.system.empty() &&
      (system.id != progress.system || system.timeline != progress.timeline)) {
    progress.listed = std::min(progress.listed, shared);
  }
  progress.system = system.id;
  progress.timeline = system.timeline;
  // After a recovery, release 0.4.0 gives nothing but from the end of the last transaction.
  const bool needs_end = is_old_baton(publisher) && shared - progress.applied > kHalfARecoverysJump;
  // Without its position, the last transaction is reached from the slot's.
  const bool can_resend = progress.resend_from != Lsn{} || progress.listed <= confirmed;
  return can_resend && confirmed < progress.applied && !needs_end ? StreamFrom::kBeforeLastApplied
                                                                  : StreamFrom::kAfterLastApplied;
}

TimelineWatch::TimelineWatch(Publisher& publisher) {
  if (!publisher.is_baton() && is_in_recovery(publisher)) {
    standby_.emplace(publisher.route_to_same_server());
  }
}

void TimelineWatch::update(Progress& progress) {
  if (standby_) {
    progress.timeline = identify_system(*standby_).timeline;
  }
}

void start_stream(Publisher& publisher, const catalog::Subscription& subscription,
                  const Progress& progress, StreamFrom from) {
  const Lsn resend_from =
      publisher.is_baton() ? Lsn{raw(progress.applied) - 1} : progress.resend_from;
  const Lsn applied = from == StreamFrom::kBeforeLastApplied ? resend_from : progress.applied;
  const bool knows_subscribers = publisher.is_baton() && !is_old_baton(publisher);
  const bool is_old_replica = is_old_baton(publisher) && is_in_recovery(publisher);
  const bool is_binary = subscription.binary && !may_send_domains(publisher);
  publisher.query(fmt::format(
      "START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names {}{}{}{})",
      in_quotes(subscription.slot), format_position(applied), publication_names(subscription),
      is_binary ? ", binary 'true'" : "", subscription.any_origin ? "" : ", origin 'none'",
      knows_subscribers ? options_for_baton(progress) : ""));
  // Until a stream has claimed the slot from the primary, a replica knows it only as it has
  // replayed it. A newer one has compared it with `baton_passed`.
  if (is_old_replica) {
    require_no_gap(subscription.slot, position_of_held_slot(publisher, subscription.slot),
                   progress.passed);
  }
}

SnapshotSlot create_snapshot_slot(Publisher& publisher) {
  const std::string name = "baton_copy_" + random_hex(8);
  const Publisher::Row slot = publisher.query_row(
      fmt::format("CREATE_REPLICATION_SLOT {} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')",
                  name),
      3);
  return {name, parse_position(slot[1]), slot[2]};
}

}  // namespace baton::stream
