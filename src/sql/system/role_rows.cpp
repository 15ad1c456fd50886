// The system tables about roles and their privileges.
#include "sql/system/acl_text.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "sql/system/well_known.h"

namespace baton::sql::system {
namespace {

using catalog::Authority;
using catalog::Role;
using catalog::RowSink;
using catalog::VirtualContext;
using types::Value;

constexpr std::string_view kHiddenPassword = "********";

Value expiry_of(const Role& role) {
  return role.valid_until ? Value::of_int(*role.valid_until) : Value::null();
}

RowBuilder& start_role(RowBuilder& rows, const Role& role) {
  return rows.start({{"oid", role.oid},
                     {"rolname", role.name},
                     {"rolsuper", role.superuser},
                     {"rolinherit", role.inherit},
                     {"rolcreaterole", role.create_role},
                     {"rolcreatedb", role.create_database},
                     {"rolcanlogin", role.login},
                     {"rolreplication", role.replication},
                     {"rolbypassrls", role.bypass_row_security},
                     {"rolconnlimit", role.connection_limit},
                     {"rolvaliduntil", expiry_of(role)}});
}

void user_rows(const VirtualContext& context, RowSink& sink, bool shows_verifiers) {
  RowBuilder rows(context, sink);
  for (const Authority& each : context.catalog.rights().roles()) {
    if (const Role& role = each.role(); role.login) {
      rows.add(
          {{"usename", role.name},
           {"usesysid", role.oid},
           {"usecreatedb", role.create_database},
           {"usesuper", role.superuser},
           {"userepl", role.replication},
           {"usebypassrls", role.bypass_row_security},
           {"passwd", RowBuilder::text_or_null(shows_verifiers ? role.verifier : kHiddenPassword)},
           {"valuntil", expiry_of(role)},
           {"useconfig", rows.texts(role.settings.anywhere)}});
    }
  }
}

void add_table_grant(RowBuilder& rows, const VirtualContext& context, const catalog::Table& table,
                     const catalog::Grant& grant) {
  const catalog::Rights& rights = context.catalog.rights();
  const Authority* grantee = rights.find(grant.grantee);
  const bool is_owner = grantee != nullptr && grantee->owns(table.oid);
  for (unsigned left = grant.privileges; left != 0; left &= left - 1) {
    const catalog::Privileges privilege = left & -left;
    rows.add({{"grantor", rights.name_of(grant.grantor)},
              {"grantee", grantee != nullptr ? grantee->role().name : "PUBLIC"},
              {"table_catalog", context.facts.database_name()},
              {"table_schema", context.catalog.schema_name(table.schema)},
              {"table_name", table.name},
              {"privilege_type", catalog::privilege_name(privilege)},
              {"is_grantable", is_owner || (grant.grantable & privilege) != 0 ? "YES" : "NO"},
              {"with_hierarchy", privilege == catalog::kSelect ? "YES" : "NO"}});
  }
}

void table_grant_rows(const VirtualContext& context, RowSink& sink, bool with_public) {
  RowBuilder rows(context, sink);
  const Authority& viewer = context.facts.authority();
  for (const catalog::TablePtr& table : context.catalog.tables()) {
    if (table->kind != catalog::TableKind::kTable && table->kind != catalog::TableKind::kView) {
      continue;
    }
    const catalog::Access& access = context.catalog.rights().access(table->oid);
    for (const catalog::Grant& grant : access.acl_or_initial(catalog::Securable::kTable)) {
      if (viewer.has_privileges_of(grant.grantor) || viewer.has_privileges_of(grant.grantee) ||
          (with_public && grant.grantee == catalog::kPublicRole)) {
        add_table_grant(rows, context, *table, grant);
      }
    }
  }
}

}  // namespace

void pg_authid_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Authority& each : context.catalog.rights().roles()) {
    start_role(rows, each.role())
        .set({{"rolpassword", RowBuilder::text_or_null(each.role().verifier)}})
        .finish();
  }
}

void pg_roles_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Authority& each : context.catalog.rights().roles()) {
    start_role(rows, each.role())
        .set({{"rolpassword", kHiddenPassword},
              {"rolconfig", rows.texts(each.role().settings.anywhere)}})
        .finish();
  }
}

void pg_user_rows(const VirtualContext& context, RowSink& sink) { user_rows(context, sink, false); }

void pg_shadow_rows(const VirtualContext& context, RowSink& sink) {
  user_rows(context, sink, true);
}

// A policy or a view may ask it who its reader is. So an old snapshot lacks those of the reader's
// own memberships that have been revoked since.
void pg_auth_members_rows(const VirtualContext& context, RowSink& sink) {
  const catalog::Rights& then = context.catalog.rights();
  const catalog::Rights& newest = context.facts.authority().rights();
  const auto is_revoked = [&](catalog::Oid member, catalog::Oid role) {
    const auto reaches_member = [&](catalog::Oid reader) {
      const Authority* was = then.find(reader);
      return was != nullptr && !was->is_superuser() && was->is_member_of(member);
    };
    const Authority* now = newest.find(member);
    return (now == nullptr ||
            std::ranges::count(now->role().member_of, role, &catalog::Membership::role) == 0) &&
           (reaches_member(context.facts.current_role()) ||
            reaches_member(context.facts.session_role()));
  };
  RowBuilder rows(context, sink);
  for (const Authority& member : then.roles()) {
    for (const catalog::Membership& membership : member.role().member_of) {
      if (is_revoked(member.role().oid, membership.role)) {
        continue;
      }
      rows.add({{"roleid", membership.role},
                {"member", member.role().oid},
                {"grantor", membership.grantor},
                {"admin_option", membership.admin}});
    }
  }
}

void pg_db_role_setting_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  const auto add = [&](catalog::Oid role, const catalog::LoginSettings& settings) {
    for (const auto& [database, list] : {std::pair{catalog::kNoOid, &settings.anywhere},
                                         {catalog::kDatabase, &settings.in_database}}) {
      if (!list->empty()) {
        rows.add({{"setdatabase", database}, {"setrole", role}, {"setconfig", rows.texts(*list)}});
      }
    }
  };
  for (const Authority& each : context.catalog.rights().roles()) {
    add(catalog::kNoOid, each.role().settings_of_all);
    add(each.role().oid, each.role().settings);
  }
}

void pg_default_acl_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  const catalog::Rights& rights = context.catalog.rights();
  for (const Authority& creator : rights.roles()) {
    for (const catalog::DefaultGrants& each : creator.role().default_grants) {
      if (each.schema == catalog::kNoOid || context.catalog.find_schema(each.schema) != nullptr) {
        rows.add({{"oid", each.oid},
                  {"defaclrole", creator.role().oid},
                  {"defaclnamespace", each.schema},
                  {"defaclobjtype", "rSn f"[raw(each.kind)]},
                  {"defaclacl", acl_value(each.acl, rights, context.arena)}});
      }
    }
  }
}

// Without this row pg_dump would write statements to set up pg_catalog's privileges.
void pg_init_privs_rows(const VirtualContext& context, RowSink& sink) {
  const catalog::Rights& rights = context.catalog.rights();
  RowBuilder(context, sink)
      .add({{"objoid", catalog::kSystemSchema},
            {"classoid", kNamespaceTable},
            {"privtype", 'i'},
            {"initprivs",
             acl_value(rights.access(catalog::kSystemSchema).acl, rights, context.arena)}});
}

void table_privileges_rows(const VirtualContext& context, RowSink& sink) {
  table_grant_rows(context, sink, true);
}

void role_table_grants_rows(const VirtualContext& context, RowSink& sink) {
  table_grant_rows(context, sink, false);
}

}  // namespace baton::sql::system
