#include "sql/session/queries/lent_work.h"

#include "runtime/heap.h"
#include "sql/exec/shares.h"
#include "sql/session/environment.h"
#include "sql/session/no_client.h"

namespace baton::sql {

std::string run_share(Engine& engine, std::int32_t pid, std::string_view request) {
  constexpr Duration kLongestLag = std::chrono::milliseconds(100);
  const auto wanted = exec::ShareRequest::decode(request);
  if (runtime::heap::is_tight() ||
      !engine.store.wait_published(wanted.position, after(kLongestLag))) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "this node lags or is short of memory");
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
