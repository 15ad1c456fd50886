// The functions that tell of transactions by their IDs, under their names with xid8 and the older
// ones with bigint. And messages from a transaction to change streams.
#include <array>

#include "runtime/task.h"
#include "sql/session/environment.h"
#include "sql/session/functions/functions.h"
#include "stream/logical_message.h"
#include "txn/commit_order.h"
#include "txn/id_jumps.h"
#include "txn/outcomes.h"
#include "txn/store.h"
#include "types/id_snapshot.h"

namespace baton::sql {
namespace {

using types::Call;
using enum types::TypeId;

std::uint64_t current_id(const Call& call) {
  Environment& env = env_of(call);
  if (!env.engine.store.is_primary()) {
    throw SqlError(sqlstate::kReadOnlySqlTransaction,
                   "cannot execute pg_current_xact_id() during recovery");
  }
  return raw(env.transaction.show_id());
}

std::optional<std::uint64_t> id_if_assigned(const Call& call) {
  return env_of(call).transaction.id() == TxnId{} ? std::nullopt : std::optional(current_id(call));
}

std::string current_snapshot(const Call& call) {
  Environment& env = env_of(call);
  if (env.running_view() == nullptr) {
    throw unsupported("pg_current_snapshot() outside a query");
  }
  const txn::Snapshot& snapshot = env.transaction.show_snapshot(*env.running_view());
  types::IdSnapshot shown{static_cast<std::int64_t>(raw(snapshot.horizon())),
                          static_cast<std::int64_t>(raw(snapshot.xmax))};
  for (const TxnId id : snapshot.unfinished.list()) {
    if (id != env.transaction.id() && !snapshot.is_stranded(id)) {
      shown.in_progress.push_back(static_cast<std::int64_t>(raw(id)));
    }
  }
  return shown.text();
}

std::optional<std::string_view> status(const Call& call, std::int64_t id) {
  constexpr std::array<std::optional<std::string_view>, 4> kNames{"in progress", "committed",
                                                                  "aborted", std::nullopt};
  return kNames.at(raw(env_of(call).transaction.fate_of(static_cast<TxnId>(id))));
}

types::Value skip_ids(const Call& call, TxnId last) {
  Environment& env = env_of(call);
  env.require_superuser("skip transaction IDs");
  env.require_writable("baton_skip_transaction_ids()");
  if (const TxnId highest = txn::highest_skip(std::chrono::system_clock::now()); last > highest) {
    throw SqlError(sqlstate::kInvalidParameterValue, "transaction IDs can skip to {} at most",
                   raw(highest))
        .with_detail("The limit goes by this machine's clock.");
  }
  txn::CommitOrder& order = env.engine.store.order();
  if (order.published()->xmax <= last) {
    env.transaction.depend_on(order.skip_ids_through(last));
  }
  return types::Value::of_bytes("");
}

std::uint64_t emit_message(const Call& call, bool transactional, std::string_view prefix,
                           std::string_view content) {
  Environment& env = env_of(call);
  txn::Store& store = env.engine.store;
  const log::Numbering& numbering = store.log().numbering();
  const Lsn end = store.log().appended();
  const stream::LogicalMessage message{transactional, numbering.number_of(end), prefix, content};
  if (transactional) {
    env.transaction.log_message(message.encode());
    env.transaction.depend_on(end);
    return raw(message.position);
  }
  runtime::Task::current().check_interrupt();  // A batch of commits can take seconds.
  txn::Transaction own(store, holder_name(env.activity.report().pid));
  own.log_message(message.encode());
  const Lsn position = own.commit();
  env.replies.note_irreversible();
  return raw(numbering.number_of(position));
}

struct Names {
  std::string current;
  std::string_view snapshot;
  std::string_view status;
};

void add(types::Registry& registry, const Names& names, types::TypeId id, types::TypeId snapshot) {
  registry.function(names.current, {}, id, [](const Call& call) { return current_id(call); })
      .stable();
  registry
      .function(names.current + "_if_assigned", {}, id,
                [](const Call& call) { return id_if_assigned(call); })
      .varying();
  registry
      .function(names.snapshot, {}, snapshot,
                [](const Call& call) { return current_snapshot(call); })
      .stable();
  registry
      .function(names.status, {id}, kText,
                [](const Call& call, std::int64_t asked) { return status(call, asked); })
      .varying();
}

}  // namespace

void add_transaction_functions(types::Registry& registry) {
  add(registry, {"pg_current_xact_id", "pg_current_snapshot", "pg_xact_status"}, kXid8, kSnapshot);
  add(registry, {"txid_current", "txid_current_snapshot", "txid_status"}, kInt8, kTxidSnapshot);
  registry
      .function("baton_skip_transaction_ids", {kXid8}, kVoid,
                [](const Call& call, std::int64_t last) {
                  return skip_ids(call, static_cast<TxnId>(last));
                })
      .varying();
  for (const types::TypeId content : {kText, kBytea}) {
    registry
        .function(
            "pg_logical_emit_message", {kBool, kText, content}, kLsn,
            [](const Call& call, bool transactional, std::string_view prefix,
               std::string_view bytes) { return emit_message(call, transactional, prefix, bytes); })
        .varying();
  }
}

}  // namespace baton::sql
