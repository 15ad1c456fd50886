#include "stream/witness.h"

#include "log/frame.h"
#include "types/io.h"

namespace baton::stream {
namespace {

constexpr std::string_view kWitnessPrefix = "baton_first_copy";

bool is_publishers_refusal(const SqlError& error) {
  return error.state == sqlstate::kUndefinedObject ||
         error.state == sqlstate::kInsufficientPrivilege ||
         error.state == sqlstate::kObjectNotInPrerequisiteState;
}

}  // namespace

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

bool find_witness(Publisher& publisher, const catalog::Subscription& subscription, Lsn copied,
                  Lsn witness) {
  if (is_in_recovery(publisher) && current_position(publisher) < witness) {
    throw replica_is_behind();
  }
  try {
    if (!publisher
             .query(fmt::format(
                 R"(SELECT FROM pg_logical_slot_peek_binary_changes({0}, '{1}', NULL, 'proto_version', '1',
                 'publication_names', {2}, 'messages', 'true')
               WHERE lsn = '{1}' AND position('{3}'::bytea IN data) > 0)",
                 types::quote_literal(subscription.slot), log::format_position(witness),
                 publication_names(subscription), kWitnessPrefix))
             .empty()) {
      return true;
    }
  } catch (const SqlError& error) {
    if (!is_publishers_refusal(error)) {
      throw;
    }
    return false;
  }
  // The last connection's confirmation may have arrived only after the slot was looked at.
  if (confirmed_position(publisher, subscription.slot) >= copied) {
    return true;
  }
  throw LostCommits(fmt::format("the publisher has lost the log up to {}, where tables were copied",
                                log::format_position(copied)));
}

}  // namespace baton::stream
