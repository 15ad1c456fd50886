#include "sql/session/subscriptions/table_history.h"

#include "sql/session/subscriptions/subscribers.h"

namespace baton::sql::subscriptions {

stream::TableHistory find_history(Environment& env, const catalog::Subscription& subscription) {
  const Status status = env.engine.subscribers->status_of(subscription.oid);
  return status.history ? *status.history
                        : stream::read_history(env.transaction.newest_view(), subscription);
}

void keep_history(Environment& env, const catalog::Subscription& subscription,
                  const stream::TableHistory& history) {
  const bool is_stored = stream::can_store_history(env.transaction);
  if (is_stored) {
    stream::write_history(env.transaction, subscription, history);
  }
  env.engine.subscribers->update(subscription.oid, [&](Status& status) {
    status.history = is_stored ? std::nullopt : std::optional(history);
  });
}

}  // namespace baton::sql::subscriptions
