#include "sql/session/queries/lent_work.h"

#include <algorithm>
#include <ranges>

#include "runtime/heap.h"
#include "runtime/idle_workers.h"
#include "sql/exec/shares.h"
#include "sql/session/environment.h"
#include "sql/session/no_client.h"

namespace baton::sql {
namespace {

// Shares cost more in all than the whole query, so they are only for cores that have no other work.
bool has_time_to_spare() {
  constexpr Duration kLook = std::chrono::microseconds(400);
  const auto has_idle_worker = [] {
    return std::ranges::any_of(std::views::iota(0U, runtime::worker_count()), runtime::is_idle);
  };
  if (has_idle_worker()) {
    return true;
  }
  const Duration before = runtime::time_given_to_others();
  runtime::sleep_for(kLook);
  return runtime::time_given_to_others() - before < kLook / 2;
}

}  // namespace

std::string run_share(Engine& engine, std::int32_t pid, std::string_view request) {
  constexpr Duration kLongestLag = std::chrono::milliseconds(100);
  const auto wanted = exec::ShareRequest::decode(request);
  if (runtime::heap::is_tight() || !(wanted.is_forced() || has_time_to_spare()) ||
      !engine.store.wait_published(wanted.position, after(kLongestLag))) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "this node lags, is busy or is short of memory");
  }
  runtime::begin_short_work();
  NoClient client;
  Environment env(engine, client, {.pid = pid, .settings = wanted.settings});
  env.activity.update([](ActivityReport& report) {
    static const auto text = std::make_shared<const std::string>("a share of another node's query");
    report.state = "active";
    report.query = text;
    report.query_start = report.state_change = types::current_timestamp();
  });
  env.functions.transaction_start = wanted.transaction_start;
  env.functions.statement_start = wanted.statement_start;
  env.transaction.begin(txn::Isolation::kRepeatableRead);
  env.transaction.import_snapshot(wanted.snapshot);
  const txn::View view = env.transaction.begin_statement(txn::Transaction::Intent::kRead);
  return wanted.answer(env.execution_context(view, {}));
}

}  // namespace baton::sql
