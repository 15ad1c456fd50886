// pg_advisory_lock and its kin.
#include "sql/session/environment.h"
#include "sql/session/functions/functions.h"

namespace baton::sql {
namespace {

using txn::AdvisoryLock;
using txn::AdvisoryScope;
using txn::WaitPolicy;
using types::Call;
using types::Value;
using enum types::TypeId;

bool take(Environment& env, const AdvisoryLock& lock, AdvisoryScope scope, WaitPolicy policy) {
  const bool is_taken = env.transaction.lock_advisory(lock, scope, policy);
  env.forget_freshness();
  if (is_taken && scope == AdvisoryScope::kSession) {
    env.replies.note_lock(lock);
  }
  return is_taken;
}

template <AdvisoryScope kScope>
Value lock(const Call& call, const AdvisoryLock& lock) {
  take(env_of(call), lock, kScope, WaitPolicy::kWait);
  return Value::of_bytes("");
}

template <AdvisoryScope kScope>
bool try_lock(const Call& call, const AdvisoryLock& lock) {
  return take(env_of(call), lock, kScope, WaitPolicy::kNoWait);
}

bool unlock(const Call& call, const AdvisoryLock& lock) {
  Environment& env = env_of(call);
  const bool was_held = env.transaction.advisory_locks().unlock(lock);
  if (was_held) {
    env.replies.note_irreversible();
  } else {
    env.warn(SqlError(sqlstate::kWarning, "you don't own a lock of type {}",
                      lock.shared ? "ShareLock" : "ExclusiveLock"));
  }
  return was_held;
}

template <auto kAct, bool kShared>
void add_both_keys(types::Registry& registry, std::string_view name, types::TypeId result) {
  const auto by_number = [](const Call& call, std::int64_t number) {
    return kAct(call, {static_cast<std::uint64_t>(number), false, kShared});
  };
  const auto by_pair = [](const Call& call, std::int32_t high, std::int32_t low) {
    return kAct(call, {static_cast<std::uint64_t>(high) << 32 | static_cast<std::uint32_t>(low),
                       true, kShared});
  };
  registry.function(name, {kInt8}, result, by_number).varying();
  registry.function(name, {kInt4, kInt4}, result, by_pair).varying();
}

template <auto kAct>
void add(types::Registry& registry, const std::string& name, types::TypeId result) {
  add_both_keys<kAct, false>(registry, name, result);
  add_both_keys<kAct, true>(registry, name + "_shared", result);
}

}  // namespace

void add_advisory_functions(types::Registry& registry) {
  add<lock<AdvisoryScope::kSession>>(registry, "pg_advisory_lock", kVoid);
  add<lock<AdvisoryScope::kTransaction>>(registry, "pg_advisory_xact_lock", kVoid);
  add<try_lock<AdvisoryScope::kSession>>(registry, "pg_try_advisory_lock", kBool);
  add<try_lock<AdvisoryScope::kTransaction>>(registry, "pg_try_advisory_xact_lock", kBool);
  add<unlock>(registry, "pg_advisory_unlock", kBool);
  const auto unlock_all = [](const Call& call) {
    env_of(call).transaction.advisory_locks().unlock_all();
    env_of(call).replies.note_irreversible();
    return Value::of_bytes("");
  };
  registry.function("pg_advisory_unlock_all", {}, kVoid, unlock_all).varying();
}

}  // namespace baton::sql
