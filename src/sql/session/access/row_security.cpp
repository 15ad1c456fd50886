#include "sql/session/access/row_security.h"

namespace baton::sql {
namespace {

// The running plan's role, or the owner of the view that it reads through.
const catalog::Authority& reader_through(Environment& env, catalog::Oid view) {
  return env.identity.rights().acting(view == catalog::kNoOid
                                          ? env.frame().reader
                                          : env.identity.owner_of(view, env.statement_catalog()));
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

std::vector<bool> policy_allowances(const Identity& identity, const plan::Plan& plan,
                                    const catalog::Authority& role) {
  std::vector<bool> allowances;
  for (const catalog::Need& need : plan.statement.needs) {
    if (!need.table->row_security.enabled) [[likely]] {
      continue;
    }
    const catalog::Authority& reader =
        need.through_view == catalog::kNoOid
            ? role
            : identity.rights().acting(identity.owner_of(need.through_view, *plan.catalog));
    const bool is_free = !reader.is_bound_by_policies(*need.table);
    allowances.push_back(is_free);
    for (const catalog::Policy& policy : need.table->row_security.policies) {
      const bool applies = std::ranges::any_of(policy.roles, [&](catalog::Oid each) {
        return each == catalog::kNoOid || reader.has_privileges_of(each);
      });
      allowances.push_back(is_free || applies == policy.permissive);
    }
  }
  return allowances;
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
