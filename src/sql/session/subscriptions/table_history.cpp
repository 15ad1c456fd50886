#include "sql/session/subscriptions/table_history.h"

namespace baton::sql::subscriptions {

stream::TableHistory find_history(Environment& env, const catalog::Subscription& subscription) {
  return stream::read_history(env.transaction.newest_view(), subscription);
}

void keep_history(Environment& env, const catalog::Subscription& subscription,
                  const stream::TableHistory& history) {
  stream::write_history(env.transaction, subscription, history);
}

}  // namespace baton::sql::subscriptions
