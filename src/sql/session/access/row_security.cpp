#include "sql/session/access/row_security.h"

namespace baton::sql {
namespace {

const catalog::Authority& reader_through(const Environment& env, catalog::Oid view) {
  const catalog::Rights& rights = env.identity.rights();
  return view == catalog::kNoOid ? env.authority() : rights.acting(rights.access(view).owner);
}

// A dump turns the setting off, and must not quietly lack rows.
bool is_free_of_policies(const Environment& env, const catalog::Table& table, catalog::Oid view) {
  const bool is_bound = is_bound_by_policies(env, table, view);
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

bool is_bound_by_policies(const Environment& env, const catalog::Table& table, catalog::Oid view) {
  return table.row_security.enabled && reader_through(env, view).is_bound_by_policies(table);
}

void require_no_policies(const Environment& env, const catalog::Table& table) {
  if (!is_free_of_policies(env, table, catalog::kNoOid)) {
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
                  return is_bound_by_policies(env_of(call), secured_table(call, table));
                })
      .stable();
  registry
      .function("baton_is_free_of_policies", {kOid, kOid}, kBool,
                [](Call call, Oid table, Oid view) {
                  return is_free_of_policies(env_of(call), secured_table(call, table), view);
                })
      .stable();
  registry
      .function("baton_acts_with_role", {kOid, kOid}, kBool,
                [](Call call, Oid role, Oid view) {
                  return reader_through(env_of(call), view).has_privileges_of(role);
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
