#include "sql/session/access/row_security.h"

#include "catalog/postponed.h"

namespace baton::sql {
namespace {

// The running plan's role, or the owner of the view that it reads through.
const catalog::Authority& reader_through(Environment& env, catalog::Oid view) {
  return env.identity.reader_through(view, env.statement_catalog(), env.frame().reader);
}

// A dump turns the setting off, and must not quietly lack rows.
bool is_free_of_policies(const Environment& env, const catalog::Table& table,
                         const catalog::Authority& reader) {
  const bool is_bound = reader.is_bound_by_policies(table);
  if (is_bound && env.settings.current()->find("row_security") == "off") {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "query would be affected by row-level security policy for table \"{}\"",
                   table.name);
  }
  return !is_bound;
}

const catalog::Table& secured_table(const types::Call& call, catalog::Oid oid) {
  const catalog::Table* table = env_of(call).statement_catalog().find_table(oid);
  return table != nullptr ? *table
                          : throw SqlError(sqlstate::kUndefinedTable,
                                           "relation with OID {} does not exist", oid);
}

}  // namespace

bool applies_to(const catalog::Policy& policy, const catalog::Authority& reader) {
  return std::ranges::any_of(policy.roles, [&](catalog::Oid each) {
    return each == catalog::kNoOid || reader.has_privileges_of(each);
  });
}

void require_policy_routines(const Identity& identity, std::span<const bound::PolicyCalls> policies,
                             const catalog::Catalog& bound_in, const catalog::Authority& role) {
  for (const bound::PolicyCalls& calls : policies) {
    const catalog::Authority& reader =
        identity.reader_through(calls.through_view, bound_in, role.role().oid);
    const auto has_one = [&](bool permissive, bool only_decisive) {
      return std::ranges::any_of(calls.tests, [&](const bound::PolicyCalls::Test& test) {
        return test.policy->permissive == permissive && (test.is_decisive || !only_decisive) &&
               applies_to(*test.policy, reader);
      });
    };
    const bool refuses_all = !has_one(true, false) || has_one(false, true);
    if (refuses_all || !reader.is_bound_by_policies(*calls.table)) {
      continue;
    }
    const bool permits_all = has_one(true, true);
    for (const bound::PolicyCalls::Test& test : calls.tests) {
      if (!(permits_all && test.policy->permissive) && applies_to(*test.policy, reader)) {
        for (const catalog::Routine* routine : test.routines) {
          identity.require(*routine, bound_in, role);
        }
        require_policy_routines(identity, test.policies, bound_in, role);
      }
    }
  }
}

std::vector<bool> policy_allowances(const Identity& identity, const plan::Plan& plan,
                                    const catalog::Authority& role) {
  std::vector<bool> allowances;
  for (const catalog::Need& need : plan.statement.needs) {
    if (need.table->row_security.enabled) [[unlikely]] {
      const catalog::Authority& reader =
          identity.reader_through(need.through_view, *plan.catalog, role.role().oid);
      const bool is_free = !reader.is_bound_by_policies(*need.table);
      allowances.push_back(is_free);
      for (const catalog::Policy& policy : need.table->row_security.policies) {
        allowances.push_back(is_free || applies_to(policy, reader) == policy.permissive);
      }
    }
  }
  return allowances;
}

void require_no_fewer_allowances(const std::vector<bool>& before, const std::vector<bool>& now) {
  if (!std::ranges::equal(before, now, std::less_equal<bool>())) {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "permission denied for rows that row-level security let the cursor read");
  }
}

void require_no_policies(const Environment& env, const catalog::Table& table) {
  if (!is_free_of_policies(env, table, env.authority())) {
    throw unsupported("this statement under row-level security");
  }
}

void add_row_security_functions(types::Registry& registry) {
  using enum types::TypeId;
  using catalog::Oid;
  using Call = const types::Call&;
  registry
      .function("row_security_active", {kRegClass}, kBool,
                [](Call call, Oid table) {
                  return env_of(call).authority().is_bound_by_policies(secured_table(call, table));
                })
      .stable();
  registry
      .function("baton_is_free_of_policies", {kOid, kOid}, kBool,
                [](Call call, Oid table, Oid view) {
                  return is_free_of_policies(env_of(call), secured_table(call, table),
                                             reader_through(env_of(call), view));
                })
      .stable();
  registry
      .function("baton_acts_with_role", {kOid, kOid}, kBool,
                [](Call call, Oid role, Oid view) {
                  return reader_through(env_of(call), view).has_privileges_of(role);
                })
      .stable();
  registry
      .function(
          "baton_ends_policies", {kOid, kOid}, kBool,
          [](Call call, Oid oid, Oid view) {
            const catalog::Table& table = secured_table(call, oid);
            if (!is_free_of_policies(env_of(call), table, reader_through(env_of(call), view))) {
              throw SqlError(sqlstate::kInvalidObjectDefinition,
                             "infinite recursion detected in policy for relation \"{}\"",
                             table.name);
            }
            return true;
          })
      .stable();
  registry
      .function("baton_refuse_unpopulated", {kText}, kBool,
                [](std::string_view view) -> bool { throw catalog::not_populated(view); })
      .varying();
  registry
      .function("baton_require_policies", {kBool, kText}, kBool,
                [](types::Row row) {
                  return row[0].is_true()
                             ? true
                             : throw SqlError(
                                   sqlstate::kInsufficientPrivilege,
                                   "new row violates row-level security policy for table \"{}\"",
                                   row[1].as_bytes());
                })
      .varying();
}

}  // namespace baton::sql
