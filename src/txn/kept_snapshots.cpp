#include "txn/kept_snapshots.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>

#include "base/forms.h"
#include "txn/commit_time.h"
#include "txn/core.h"
#include "txn/forwarded.h"
#include "txn/snapshot_costs.h"
#include "txn/token.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;
using runtime::Interruptible;

constexpr std::size_t kLongestSnapshotName = 63;
constexpr std::size_t kLongestKeptToken = log::kMaxPayloadBytes / 4;
constexpr std::chrono::days kLongestLifetime{366};

constexpr Duration kWaitForPrimary = 10s;  // Long enough for a failover.
constexpr Duration kPauseForPrimary = 50ms;
// How long the primary keeps a replica's request waiting, and one that was cancelled.
constexpr Duration kBriefWait = 1s;

bool is_snapshot_name(std::string_view text) {
  const auto is_allowed = [](char each) {
    return absl::ascii_isalnum(each) || std::string_view("_-.:").find(each) != std::string::npos;
  };
  return !text.empty() && text.size() <= kLongestSnapshotName && !looks_like_token(text) &&
         std::ranges::all_of(text, is_allowed);
}

SqlError no_keeper() {
  return {sqlstate::kConnectionFailure, "the primary, which keeps the snapshots, is not available"};
}

SqlError keeping_unknown() {
  return SqlError(sqlstate::kTransactionResolutionUnknown,
                  "the outcome of a change to a kept snapshot is unknown")
      .fatal();
}

SqlError no_such_snapshot(const KeptSnapshot& kept) {
  SqlError error(sqlstate::kUndefinedObject, "snapshot \"{}\" does not exist", kept.name);
  if (kept.end == KeptSnapshot::End::kDropped) {
    error.detail = "It was dropped.";
  } else if (kept.end == KeptSnapshot::End::kExpired) {
    error.detail = absl::FormatTime("It expired at %Y-%m-%d %H:%M:%S UTC.",
                                    absl::FromUnixMicros(kept.expires_at), absl::UTCTimeZone());
  }
  return error;
}

bool is_live(const KeptSnapshot& kept) {
  return kept.id != Lsn{} && kept.end == KeptSnapshot::End::kNone;
}

}  // namespace

struct KeptSnapshots::Request {
  enum class Kind : std::uint8_t { kFind, kKeep, kDrop, kAt };

  bool has_effect() const { return kind == Kind::kKeep || kind == Kind::kDrop; }

  Kind kind;
  KeptSnapshot kept;
  std::int64_t micros = 0;  // The lifetime, or the time that is asked for.
};

struct KeptSnapshots::Reply {
  KeptSnapshot kept;  // With no ID if the name is unknown.
  State state = State::kKept;
  Lsn changed_at{};
};

KeptSnapshots::KeptSnapshots(Core& core, std::string_view encoded)
    : core_(core), table_(core.log, core.pins, encoded) {}

Lsn KeptSnapshots::keep(std::string_view name, std::string_view token, std::uint32_t owner,
                        std::chrono::microseconds lifetime) {
  if (!admits(core_.log.version(), NewForm::kKeptSnapshots)) {
    throw unsupported("keeping a snapshot before cluster version 6");
  }
  if (!is_snapshot_name(name)) {
    throw SqlError(sqlstate::kInvalidName, "invalid name for a snapshot")
        .with_detail(fmt::format("A name has 1 to {} letters, digits and \"_-.:\", and does not "
                                 "start as a token does.",
                                 kLongestSnapshotName));
  }
  if (lifetime <= 0us || lifetime > kLongestLifetime) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "a snapshot must be kept for more than no time, and for {} days at most",
                   kLongestLifetime.count());
  }
  if (token.size() > kLongestKeptToken) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "too many transactions were open in the snapshot to keep it");
  }
  const KeptSnapshot kept{.name = std::string(name), .owner = owner, .token = std::string(token)};
  return perform({Request::Kind::kKeep, kept, lifetime.count()}).changed_at;
}

Lsn KeptSnapshots::drop(std::string_view name,
                        const std::function<void(std::uint32_t)>& require_right) {
  const KeptSnapshot asked{.name = std::string(name)};
  while (true) {
    const KeptSnapshot kept = perform({Request::Kind::kFind, asked}).kept;
    if (!is_live(kept)) {
      throw no_such_snapshot(kept);
    }
    require_right(kept.owner);
    try {
      return perform({Request::Kind::kDrop, {.name = kept.name, .id = kept.id}}).changed_at;
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kUndefinedObject) {  // Otherwise it has changed meanwhile.
        throw;
      }
    }
  }
}

KeptSnapshot KeptSnapshots::named(std::string_view name) {
  const auto [kept, state, changed_at] =
      perform({Request::Kind::kFind, {.name = std::string(name)}});
  if (kept.id == Lsn{}) {
    throw invalid_token(
        "It is not a whole value returned by pg_export_snapshot(), nor a kept snapshot's name.");
  }
  if (!is_live(kept)) {
    throw no_such_snapshot(kept);
  }
  if (state == State::kLost) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "snapshot \"{}\" was ended by the retention limit", name)
        .with_detail("The old row versions that it kept reached the retention limit.")
        .with_hint("Drop it. Keep snapshots for less time, or raise the limit.");
  }
  if (state == State::kInDoubt) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "the name of snapshot \"{}\" is in doubt", name)
        .with_detail(
            "The cluster has been restored or recovered since, and the commits that were given up "
            "may have given the name to another snapshot.")
        .with_hint(
            "If baton_snapshots shows the one that you want, import its token. Keeping that under "
            "the same name lifts the doubt.");
  }
  return kept;
}

bool KeptSnapshots::may_preserve(std::string_view token) {
  const TxnId horizon = snapshot_of(core_.forest, token).horizon();
  return core_.options.history != Duration::zero() ||
         std::ranges::any_of(table_.list(), [&](const KeptSnapshot& kept) {
           return kept.snapshot.horizon() <= horizon && state_of(kept) != State::kLost;
         });
}

std::shared_ptr<const void> KeptSnapshots::note_exporter(const std::string& token) {
  std::unique_lock lock(exports_lock_);
  const auto entry = exported_.insert(token);
  lock.unlock();
  return {&*entry, [this, entry](const void* /*token*/) {
            const std::scoped_lock again(exports_lock_);
            exported_.erase(entry);
          }};
}

bool KeptSnapshots::has_exporter(const std::string& token) {
  const std::scoped_lock lock(exports_lock_);
  return exported_.contains(token);
}

std::string KeptSnapshots::token_at(std::int64_t time) {
  if (!admits(core_.log.version(), NewForm::kKeptSnapshots)) {
    throw unsupported("reading the past before cluster version 6");
  }
  return perform({.kind = Request::Kind::kAt, .micros = time}).kept.token;
}

KeptSnapshots::State KeptSnapshots::state_of(const KeptSnapshot& kept) const {
  if (kept.snapshot.horizon() < core_.pins.floor()) {
    return State::kLost;
  }
  return kept.id <= core_.log.numbering().last_loss() ? State::kInDoubt : State::kKept;
}

std::string KeptSnapshots::token_of(const KeptSnapshot& kept) const {
  return is_own_token(core_.forest, kept.token) ? kept.token
                                                : make_token(core_.forest, kept.snapshot);
}

void KeptSnapshots::expire() { table_.expire(wall_micros()); }

KeptSnapshots::Reply KeptSnapshots::perform(const Request& request) {
  if (request.kind == Request::Kind::kFind &&
      (!admits(core_.log.version(), NewForm::kKeptSnapshots) ||
       !is_snapshot_name(request.kept.name))) {
    return {request.kept};
  }
  for (const Deadline deadline = after(kWaitForPrimary);;) {
    if (core_.order.leading()) {
      return serve(request, kNever);
    }
    try {
      return forward(request);
    } catch (const SqlError& error) {
      const bool is_unknown = error.state == sqlstate::kTransactionResolutionUnknown;
      if (is_unknown && request.has_effect()) {
        throw keeping_unknown();
      }
      if (!is_unknown && error.state != sqlstate::kConnectionFailure) {
        throw;
      }
      if (Clock::now() > deadline) {
        throw no_keeper().with_detail(error.detail);
      }
    }
    runtime::sleep_for(kPauseForPrimary, Interruptible::kYes);
  }
}

KeptSnapshots::Reply KeptSnapshots::forward(const Request& request) {
  std::unique_lock lock(mutex_);
  const Forwarder forwarder = forwarder_;
  lock.unlock();
  std::string bytes;
  ByteWriter out(bytes);
  request.kept.encode(out.varint(request.kind));
  out.varint(request.micros);
  const auto put = [&] { return forwarder ? forwarder(bytes) : ""; };
  bytes = request.kind == Request::Kind::kFind ? lookups_.ask(bytes, put) : put();
  ByteReader in = read_forwarded(bytes, no_keeper());
  return {KeptSnapshot::decode(in), in.varint<State>(), in.varint<Lsn>()};
}

std::string KeptSnapshots::answer(std::string_view request) {
  const Deadline deadline = after(kBriefWait);
  return answer_forwarded(core_, deadline, [&](ByteWriter& out) {
    ByteReader in(request);
    const Request decoded{in.varint<Request::Kind>(), KeptSnapshot::decode(in),
                          in.varint<std::int64_t>()};
    if (!admits(core_.log.version(), NewForm::kKeptSnapshots)) {
      throw no_keeper();
    }
    const Reply reply = serve(decoded, deadline);
    reply.kept.encode(out);
    out.varint(reply.state).varint(reply.changed_at);
  });
}

KeptSnapshots::Reply KeptSnapshots::serve(const Request& request, Deadline deadline) {
  const auto require_certainty = [&](bool has_logged) {
    if (!await_certainty(has_logged, deadline, Interruptible::kYes)) {
      throw no_keeper();
    }
  };
  Reply reply;
  try {
    reply = decide(request, deadline);
  } catch (const SqlError& error) {
    if (!error.is_cancel() && !error.ends_session) {
      require_certainty(false);  // A refusal shows the table as it is now.
    }
    throw;
  }
  try {
    require_certainty(request.has_effect());
  } catch (const SqlError&) {
    if (!request.has_effect()) {
      throw;
    }
    if (!await_certainty(true, std::min(deadline, after(kBriefWait)), Interruptible::kNo)) {
      throw keeping_unknown();
    }
  }
  return reply;
}

// A record that is saved shows by itself that no other primary had taken over when it was written.
bool KeptSnapshots::await_certainty(bool has_logged, Deadline deadline,
                                    Interruptible interruptible) {
  const ReadLease::Round round = core_.read_lease.next_round();
  if (!has_logged) {
    core_.read_lease.ask_for(round);
  }
  return core_.log.wait_saved(core_.log.appended(), deadline, interruptible) &&
         (has_logged || core_.read_lease.await_confirmation(round, deadline));
}

KeptSnapshots::Reply KeptSnapshots::decide(const Request& request, Deadline deadline) {
  if (request.kind == Request::Kind::kAt) {
    const std::optional<Snapshot> then = core_.past->snapshot_at(request.micros, deadline);
    return then ? Reply{{.token = make_token(core_.forest, *then)}} : throw no_keeper();
  }
  expire();
  const KeptSnapshot& asked = request.kept;
  if (request.kind == Request::Kind::kFind) {
    Reply reply{table_.find(asked.name).value_or(asked)};
    if (is_live(reply.kept)) {
      reply.state = state_of(reply.kept);
      reply.kept.token = reply.state == State::kKept ? token_of(reply.kept) : "";
    }
    return reply;
  }
  // Only commits tell the time. A restore to an earlier one stops before this, and so the change.
  core_.order.append_commit(core_.order.assign_id());
  if (request.kind == Request::Kind::kKeep) {
    decide_to_keep(asked, request.micros, deadline);
  } else if (!table_.drop(asked.name, asked.id)) {
    throw no_such_snapshot(asked);
  }
  return {.changed_at = table_.changed_at()};
}

// The token shows that the snapshot is of this log, whatever the asker's own has become.
void KeptSnapshots::decide_to_keep(KeptSnapshot kept, std::int64_t lifetime, Deadline deadline) {
  kept.snapshot = read_token(core_.forest, kept.token, deadline);
  kept.kept_at = wall_micros();
  kept.expires_at = kept.kept_at + lifetime;
  switch (table_.keep(kept)) {
    case KeptTable::Outcome::kKept:
      return arrange_versions_for(kept.snapshot);
    case KeptTable::Outcome::kNameTaken:
      throw SqlError(sqlstate::kDuplicateObject, "snapshot \"{}\" already exists", kept.name);
    case KeptTable::Outcome::kTooMany:
      throw SqlError(sqlstate::kConfigurationLimitExceeded, "cannot keep more than {} snapshots",
                     kMaxKeptSnapshots);
    case KeptTable::Outcome::kBelowFloor:
      throw SqlError(sqlstate::kSerializationFailure, "snapshot too old")
          .with_detail("Cleanup on the primary has passed it.")
          .with_hint("Retry the transaction.");
  }
}

// The oldest snapshot has its bases already, and they also serve one that is not much younger.
void KeptSnapshots::arrange_versions_for(const Snapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  const TxnId served = std::max(arranged_for_, core_.pins.floor());
  if (raw(snapshot.horizon()) > raw(served) + core_.options.old_snapshot_transactions) {
    arranged_for_ = snapshot.horizon();
    core_.forest.versions.start_generation();
  }
}

void KeptSnapshots::take_over(const Snapshot& newest) {
  table_.pin_all(proven_time(newest, core_.log.version()));
  for (const KeptSnapshot& kept : table_.list()) {
    arrange_versions_for(kept.snapshot);
  }
}

void KeptSnapshots::set_forwarder(Forwarder forwarder) {
  const std::scoped_lock lock(mutex_);
  forwarder_ = std::move(forwarder);
}

std::vector<KeptStatus> list_kept(Store& store, Store::Count count) {
  std::vector<KeptStatus> listed;
  const SnapshotCosts costs(store, count);
  for (KeptSnapshot& kept : store.kept().table().list()) {
    const KeptSnapshots::State state = store.kept().state_of(kept);
    const std::uint64_t bytes =
        state == KeptSnapshots::State::kLost ? 0 : costs.of(kept.snapshot.horizon()).bytes;
    listed.push_back({std::move(kept), state, bytes});
  }
  return listed;
}

}  // namespace baton::txn
