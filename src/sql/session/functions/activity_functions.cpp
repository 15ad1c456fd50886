// The functions that look at other sessions, and interrupt them.
#include <algorithm>

#include "sql/session/environment.h"
#include "sql/session/views/activity_tables.h"
#include "sql/session/views/usage_tables.h"
#include "types/array.h"

namespace baton::sql {
namespace {

using types::Call;
using types::Value;
using enum types::TypeId;

void require_may_signal(const catalog::Authority& actor, catalog::Oid role) {
  const catalog::Authority* target = actor.rights().find(role);
  if (target != nullptr && target->is_superuser()) {
    actor.require_superuser("signal a superuser's session");
  }
  if (!actor.has_privileges_of(role) && !actor.has_privileges_of(catalog::kSignalBackendRole)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to signal the session")
        .with_detail("That takes the privileges of its role, or of pg_signal_backend.");
  }
}

bool interrupt_session(const Call& call, std::int32_t target, SqlError error) {
  Environment& env = env_of(call);
  const std::optional<catalog::Oid> role = env.engine.activities.role_of(target);
  if (role) {
    require_may_signal(env.authority(), *role);
  }
  if (!role || !env.engine.activities.interrupt(target, std::move(error))) {
    env.warn(SqlError(sqlstate::kWarning, "PID {} is not a PostgreSQL backend process", target));
    return false;
  }
  if (target == env.activity.report().pid) {
    runtime::Task::current().resume_interrupts();
    runtime::Task::current().check_interrupt();
  }
  env.replies.note_irreversible();
  return true;
}

bool terminate_and_wait(const Call& call, std::int32_t pid, std::int64_t milliseconds) {
  constexpr Duration kBetweenLooks = std::chrono::milliseconds(5);
  if (milliseconds < 0) {
    throw SqlError(sqlstate::kNumericValueOutOfRange, "\"timeout\" must not be negative");
  }
  const bool found = interrupt_session(call, pid, terminated_by_administrator());
  const Deadline deadline =
      after(std::chrono::milliseconds(std::min<std::int64_t>(milliseconds, INT32_MAX)));
  Environment& env = env_of(call);
  while (found && milliseconds != 0 && env.engine.activities.role_of(pid)) {
    if (Clock::now() >= deadline) {
      env.warn(SqlError(sqlstate::kWarning,
                        "backend with PID {} did not terminate within {} milliseconds", pid,
                        milliseconds));
      return false;
    }
    runtime::sleep_for(kBetweenLooks, runtime::Interruptible::kYes);
  }
  return found;
}

Value blocking_pids(const Call& call, std::int32_t pid) {
  Environment& env = env_of(call);
  runtime::yield_point();  // Each call passes every lock.
  std::vector<Value> pids;
  std::ranges::transform(env.engine.activities.list_blockers(pid), std::back_inserter(pids),
                         Value::of_int);
  return types::make_array(kInt4, pids, call.arena());
}

}  // namespace

void add_activity_functions(types::Registry& registry) {
  add_usage_functions(registry);
  registry
      .function("pg_cancel_backend", {kInt4}, kBool,
                [](const Call& call, std::int32_t pid) {
                  return interrupt_session(call, pid, cancelled_by_user());
                })
      .varying();
  registry
      .function("pg_terminate_backend", {kInt4}, kBool,
                [](const Call& call, std::int32_t pid) { return terminate_and_wait(call, pid, 0); })
      .varying();
  registry
      .function("pg_terminate_backend", {kInt4, kInt8}, kBool,
                [](const Call& call, std::int32_t pid, std::int64_t milliseconds) {
                  return terminate_and_wait(call, pid, milliseconds);
                })
      .varying();
  registry
      .function("pg_blocking_pids", {kInt4}, types::array_of(kInt4),
                [](const Call& call, std::int32_t pid) { return blocking_pids(call, pid); })
      .varying();
}

}  // namespace baton::sql
