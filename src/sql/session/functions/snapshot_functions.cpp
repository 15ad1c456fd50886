#include "sql/session/functions/snapshot_functions.h"

#include <algorithm>
#include <array>

#include "sql/session/environment.h"
#include "sql/system/row_builder.h"
#include "txn/kept_snapshots.h"
#include "txn/store.h"
#include "types/datetime/interval.h"

namespace baton::sql {
namespace {

using types::Call;
using types::Value;
using enum types::TypeId;

constexpr std::int64_t kUnixMicrosAtEpoch = types::kUnixSecondsAtEpoch * types::kMicrosPerSecond;

Value time_or_null(std::int64_t since_1970) {
  return since_1970 == 0 ? Value::null() : Value::of_int(since_1970 - kUnixMicrosAtEpoch);
}

void require_role(const Environment& env, catalog::Oid role, std::string_view action) {
  if (!env.authority().has_privileges_of(role)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to {}", action)
        .with_detail(fmt::format("Only roles with the privileges of {} may do this.",
                                 env.identity.rights().name_of(role)));
  }
}

// So that baton_snapshots shows the change on a replica too, unless that lags.
void note_snapshot_changed(Environment& env, Lsn position) {
  env.replies.note_irreversible();
  env.engine.store.wait_published(position, after(std::chrono::milliseconds(500)));
}

// A job that passes a null by mistake must not go on as if its snapshot were kept.
std::string keep_snapshot(types::Row row) {
  if (row[0].is_null() || row[1].is_null()) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "a kept snapshot needs a name and a lifetime");
  }
  const std::string_view name = row[0].as_bytes();
  const auto lifetime = types::Repr<types::Interval>::from(row[1]);
  Environment& env = env_of(row.call);
  require_role(env, catalog::kKeepSnapshotsRole, "keep a snapshot");
  if (env.running_view() == nullptr) {
    throw unsupported("baton_keep_snapshot() outside a query");
  }
  std::string token = as_lasting(env.engine.store, env.block.export_snapshot(*env.running_view()),
                                 env.identity.current_role());
  const std::chrono::microseconds micros(
      static_cast<std::int64_t>(std::clamp<__int128_t>(lifetime.span(), 0, INT64_MAX)));
  note_snapshot_changed(
      env, env.engine.store.kept().keep(name, token, env.identity.current_role(), micros));
  return token;
}

Value drop_snapshot(const Call& call, std::string_view name) {
  Environment& env = env_of(call);
  note_snapshot_changed(env, env.engine.store.kept().drop(name, [&](catalog::Oid owner) {
    if (!env.authority().has_privileges_of(owner)) {
      throw SqlError(sqlstate::kInsufficientPrivilege, "must be owner of snapshot {}", name);
    }
  }));
  return Value::of_bytes("");
}

std::string snapshot_at(const Call& call, std::int64_t time) {
  Environment& env = env_of(call);
  require_role(env, catalog::kReadHistoryRole, "read the history");
  constexpr std::int64_t kFarOff = INT64_MAX / 4;  // Infinite times must not overflow.
  txn::Store& store = env.engine.store;
  return as_lasting(
      store, store.kept().token_at(std::clamp(time, -kFarOff, kFarOff) + kUnixMicrosAtEpoch));
}

}  // namespace

void add_snapshot_functions(types::Registry& registry) {
  registry
      .function("baton_snapshot_at", {kTimestampTz}, kText,
                [](const Call& call, std::int64_t time) { return snapshot_at(call, time); })
      .varying();
  registry
      .function("baton_keep_snapshot", {kText, kInterval}, kText,
                [](types::Row row) { return keep_snapshot(row); })
      .varying();
  registry
      .function("baton_drop_snapshot", {kText}, kVoid,
                [](const Call& call, std::string_view name) { return drop_snapshot(call, name); })
      .varying();
}

void kept_snapshot_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  using State = txn::KeptSnapshots::State;
  constexpr std::array<std::string_view, 3> kStates{"kept", "in doubt", "lost"};
  system::RowBuilder rows(context, sink);
  const auto& env = dynamic_cast<const Environment&>(context.facts);
  txn::Transaction& transaction = context.session.transaction();
  txn::Store& store = transaction.store();
  const std::vector<txn::KeptStatus> listed = txn::list_kept(store, txn::Store::Count::kFromPages);
  if (store.is_primary()) {
    transaction.depend_on(store.log().appended());
  }
  for (const auto& [kept, state, bytes] : listed) {
    const txn::Snapshot& snapshot = kept.snapshot;
    const std::string token =
        state == State::kLost ? "" : as_lasting(store, store.kept().token_of(kept), kept.owner);
    const std::string owner = env.identity.rights().name_of(kept.owner);
    rows.add({{"name", kept.name},
              {"owner", owner},
              {"state", kStates.at(raw(state))},
              {"position", store.log().numbering().number_of(snapshot.position)},
              {"last_commit", time_or_null(snapshot.commit_time)},
              {"kept_at", time_or_null(kept.kept_at)},
              {"expires_at", time_or_null(kept.expires_at)},
              {"retained_bytes", bytes},
              {"token", system::RowBuilder::text_or_null(token)}});
  }
}

}  // namespace baton::sql
