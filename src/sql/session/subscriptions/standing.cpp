#include "sql/session/subscriptions/standing.h"

#include "sql/session/subscriptions/column_sources.h"
#include "sql/session/subscriptions/proof.h"

namespace baton::sql::subscriptions {
namespace {

stream::Standing standing_now(SubscriberSession& session) {
  stream::Standing standing;
  session.update_status([&](const Status& status) {
    standing = {status.error || status.was_stopped.value_or(false), status.failed_commit,
                status.is_checking};
  });
  return standing;
}

}  // namespace

void resume_standing(SubscriberSession& session) {
  const stream::Standing stored =
      stream::read_standing(session.env().transaction.newest_view(), session.subscription())
          .value_or(stream::Standing());
  session.update_status([&](Status& status) {
    if (!status.was_stopped) {
      status.was_stopped = stored.is_stopped;
      status.failed_commit = stored.failed_commit;
      status.is_checking = stored.is_checking;
    }
  });
}

void keep_standing(SubscriberSession& session) {
  txn::Transaction& transaction = session.env().transaction;
  if (const stream::Standing now = standing_now(session);
      stream::can_store_standing(transaction) &&
      stream::read_standing(transaction.newest_view(), session.subscription()) != now) {
    stream::write_standing(transaction, session.subscription(), now);
  }
}

// Where no standing is stored, a replica cannot tell that it is following.
std::string_view state_without_error(Engine& engine, const txn::View& view,
                                     const catalog::Catalog& catalog,
                                     const catalog::Subscription& subscription, bool is_copying) {
  const bool is_primary = engine.store.is_primary();
  const Status status = engine.subscribers->status_of(subscription.oid);
  const std::optional<stream::Standing> stored = stream::read_standing(view, subscription);
  const stream::Standing standing =
      stored.value_or(stream::Standing{.is_checking = !is_primary || status.is_checking});
  if (!is_primary && standing.is_stopped) {
    return "stopped";
  }
  if (is_copying) {
    return "copying";
  }
  const Fingerprints fingerprints = find_fingerprints(engine, view, subscription);
  stream::TableSources sources = stream::read_sources(view, subscription);
  const auto is_open = [&](const auto& each) {
    const catalog::Table* table = catalog.find_table(each.first);
    const auto found = fingerprints.find(each.first);
    return table != nullptr && found != fingerprints.end() &&
           (found->second.is_pending() || !reason_to_prove(found->second, catalog).empty() ||
            (stored && !std::ranges::includes(found->second.usurpers,
                                              find_usurpers(*table, sources[each.first]))));
  };
  const bool tries_again =
      is_primary && (status.error || status.was_stopped.value_or(standing.is_stopped));
  return standing.is_checking || tries_again ||
                 std::ranges::any_of(stream::read_table_starts(view, subscription), is_open)
             ? "checking"
             : "following";
}

}  // namespace baton::sql::subscriptions
