#include "sql/session/subscriptions/leaf_fetch.h"

#include <spdlog/spdlog.h>

#include "runtime/idle_workers.h"
#include "sql/session/monitoring/activity.h"

namespace baton::sql::subscriptions {
namespace {

// The view keeps the trees from being freed.
void fetch_unless_outdated(txn::Store& store, const ForeseenKeys& foreseen) try {
  runtime::begin_short_work();
  txn::Transaction transaction(store);
  if (const txn::View view = transaction.newest_view();
      view.schema_version() == foreseen.schema_version) {
    store.fetch_leaves(foreseen.keys);
  }
} catch (const std::exception& error) {
  spdlog::debug("leaves were not fetched ahead: {}", error.what());
}

}  // namespace

LeafFetch::LeafFetch(txn::Store& store, ForeseenKeys foreseen, unsigned turn) {
  const unsigned others = std::max(runtime::worker_count() - 1, 1U);
  task_ =
      runtime::spawn_on((runtime::worker_number() + 1 + turn % others) % runtime::worker_count(),
                        [&store, foreseen = std::move(foreseen), ended = ended_] {
                          fetch_unless_outdated(store, foreseen);
                          ended->advance(1);
                        });
}

LeafFetch::~LeafFetch() {
  if (ended_->value() == 0) {
    task_->interrupt(terminated_by_administrator());
    ended_->wait(1, kNever, runtime::Interruptible::kNo);
  }
}

}  // namespace baton::sql::subscriptions
