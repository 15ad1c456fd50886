#include "stream/witness.h"

#include <xxhash.h>

#include "log/frame.h"
#include "runtime/task.h"
#include "stream/resent.h"
#include "types/io.h"

namespace baton::stream {
namespace {

constexpr std::string_view kWitnessPrefix = "baton_first_copy";

bool is_publishers_refusal(const SqlError& error) {
  return error.state == sqlstate::kUndefinedObject ||
         error.state == sqlstate::kInsufficientPrivilege ||
         error.state == sqlstate::kObjectNotInPrerequisiteState;
}

// A stream that starts at the copy sends none of the backlog before it.
bool streams_witness(Publisher reader, const catalog::Subscription& subscription, Lsn copied,
                     Lsn witness) {
  reader.query(fmt::format(
      "START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names {}, messages "
      "'true')",
      in_quotes(subscription.slot), log::format_position(copied), publication_names(subscription)));
  for (UnconfirmedFrames frames(reader);;) {
    if (const input::Frame frame = frames.next(); frame.sent_through >= witness) {
      return frame.sent_through == witness && frame.message.starts_with('M') &&
             frame.message.find(kWitnessPrefix) != std::string_view::npos;
    }
  }
}

void await_free_slot(Publisher& publisher, const std::string& slot) {
  const std::string query =
      "SELECT FROM pg_replication_slots WHERE active AND slot_name = " + types::quote_literal(slot);
  for (const Deadline end = after(std::chrono::seconds(5));
       Clock::now() < end && !publisher.query(query).empty();) {
    runtime::sleep_for(std::chrono::milliseconds(10), runtime::Interruptible::kYes);
  }
}

// As a standby would get it. It stays within one of PostgreSQL's files, which a slot that is before
// `end` keeps.
std::string last_bytes_of_log(Publisher& reader, Lsn end) {
  constexpr std::uint64_t kSmallestFileBytes = 1 << 20;
  const Lsn from{(raw(end) - 1) / kSmallestFileBytes * kSmallestFileBytes};
  reader.query("START_REPLICATION PHYSICAL " + log::format_position(from));
  std::string bytes;
  for (UnconfirmedFrames frames(reader); bytes.size() < end - from;) {
    bytes += frames.next().message;
  }
  bytes.resize(end - from);
  return bytes;
}

}  // namespace

std::string start_time_of(Publisher& publisher) {
  return publisher.query_row("SELECT pg_postmaster_start_time()", 1)[0];
}

Lsn leave_witness(Publisher& publisher, const catalog::Subscription& subscription) try {
  if (is_in_recovery(publisher)) {
    return {};
  }
  const std::string emit = fmt::format("SELECT pg_logical_emit_message(false, '{}', {}::text)",
                                       kWitnessPrefix, types::quote_literal(subscription.slot));
  // PostgreSQL saves it only with a commit, which must not wait for this very subscriber.
  return parse_position(publisher.query_row(
      publisher.is_baton() ? emit
                           : "SET synchronous_commit = local; " + emit + ", pg_current_xact_id()",
      1)[0]);
} catch (const SqlError& error) {
  if (!is_publishers_refusal(error) && error.state != sqlstate::kInsufficientResources) {
    throw;
  }
  return {};
}

std::uint64_t fingerprint_of_log(const Publisher& publisher, Lsn end) try {
  Publisher::Route route = publisher.route_to_same_server();
  route.emplace_back("replication", "database");
  Publisher reader(std::move(route));
  const std::string bytes =
      reader.is_baton()
          ? reader.query_row(
                fmt::format("SELECT baton_history_at('{}')", log::format_position(end)), 1)[0]
          : last_bytes_of_log(reader, end);
  return XXH3_64bits(bytes.data(), bytes.size()) | 1U;
} catch (const SqlError& error) {
  // A hosted PostgreSQL may refuse in words of its own.
  if (const std::string_view code = error.state.code;
      error.ends_session || code.starts_with("08") || code.starts_with("53") ||
      code.starts_with("57")) {
    throw;
  }
  return 0;
}

std::uint64_t fingerprint_of_start(const std::string& start_time) {
  return XXH3_64bits(start_time.data(), start_time.size()) << 2U | 2U;
}

Witness find_witness(Publisher& publisher, const catalog::Subscription& subscription, Lsn copied,
                     const TableHistory& history) {
  const Lsn witness = history.witness;
  const bool is_within_log = current_position(publisher) >= witness;
  if (!is_within_log && is_in_recovery(publisher)) {
    throw replica_is_behind();
  }
  try {
    if (is_within_log && history.fingerprint != 0) {
      const bool is_of_log = history.fingerprint % 2 == 1;
      const std::uint64_t found = is_of_log ? fingerprint_of_log(publisher, witness)
                                            : fingerprint_of_start(start_time_of(publisher));
      if (found == history.fingerprint) {
        return Witness::kFound;
      }
      if (found == 0 || !is_of_log) {
        return Witness::kUnknown;
      }
    } else if (is_within_log && streams_witness(Publisher(publisher.route_to_same_server()),
                                                subscription, copied, witness)) {
      await_free_slot(publisher, subscription.slot);
      return Witness::kFound;
    }
  } catch (const SqlError& error) {
    if (!is_publishers_refusal(error)) {
      throw;
    }
    return Witness::kOutOfReach;
  }
  // The last connection's confirmation may have arrived only after the slot was looked at.
  if (confirmed_position(publisher, subscription.slot) >= copied) {
    return Witness::kFound;
  }
  throw LostCommits(fmt::format("the publisher has lost the log up to {}, where tables were copied",
                                log::format_position(copied)));
}

}  // namespace baton::stream
