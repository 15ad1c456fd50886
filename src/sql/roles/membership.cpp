// GRANT and REVOKE of one role to another. A membership is stored with the member.
#include <algorithm>

#include "sql/roles/role_rows.h"

namespace baton::sql::roles {
namespace {

using catalog::Membership;

void require_admin(const Edit& edit, Oid role) {
  const CatalogPtr newest = edit.catalog();
  const catalog::Authority& actor = edit.authority(*newest);
  const Role& group = newest->rights().acting(role).role();
  if (group.superuser && !actor.is_superuser()) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "must be superuser to alter superusers");
  }
  if (!actor.is_admin_of(role)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "must have admin option on role \"{}\"",
                   group.name);
  }
}

// One transaction adds members at a time, or two could each close half of a loop.
void lock_memberships(Edit& edit) { edit.lock_name(catalog::kAuthIdTable, ""); }

void add_member(Edit& edit, Role member, const Membership& membership) {
  const CatalogPtr newest = edit.catalog();
  const catalog::Authority& group = newest->rights().acting(membership.role);
  if (std::ranges::count(group.memberships(), member.oid) != 0) {
    throw SqlError(sqlstate::kInvalidGrantOperation, R"(role "{}" is a member of role "{}")",
                   group.role().name, member.name);
  }
  const auto found = std::ranges::find(member.member_of, membership.role, &Membership::role);
  if (found == member.member_of.end()) {
    member.member_of.push_back(membership);
  } else if (membership.admin && !found->admin) {
    *found = membership;
  } else {
    edit.notice(R"(role "{}" is already a member of role "{}")", member.name, group.role().name);
    return;
  }
  save_role(edit, member);
}

}  // namespace

void add_members(Edit& edit, Oid role, const ast::RoleSpecs& members, bool admin, Oid grantor) {
  for (const ast::RoleSpec& member : members) {
    require_admin(edit, role);
    if (role == catalog::kDatabaseOwnerRole) {
      throw SqlError(sqlstate::kInvalidGrantOperation,
                     "role \"pg_database_owner\" cannot have explicit members");
    }
    lock_memberships(edit);
    ddl::rely_on_role(edit, role);
    add_member(edit, lock_role(edit, ddl::find_role(edit, member)), {role, grantor, admin});
  }
}

void remove_members(Edit& edit, Oid role, const ast::RoleSpecs& members, bool only_admin) {
  require_admin(edit, role);
  for (const ast::RoleSpec& spec : members) {
    Role member = lock_role(edit, ddl::find_role(edit, spec));
    const auto found = std::ranges::find(member.member_of, role, &Membership::role);
    if (found == member.member_of.end()) {
      edit.context().warning(SqlError(sqlstate::kWarning,
                                      R"(role "{}" is not a member of role "{}")", member.name,
                                      edit.catalog()->rights().name_of(role)));
      continue;
    }
    if (only_admin) {
      found->admin = false;
    } else {
      member.member_of.erase(found);
    }
    save_role(edit, member);
  }
}

void run(Edit& edit, const ast::GrantRole& statement) {
  const Oid actor = edit.context().facts.current_role();
  const Oid grantor = statement.grantor ? ddl::find_role(edit, *statement.grantor) : actor;
  if (grantor != actor && !edit.authority(*edit.catalog()).is_superuser()) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "must be superuser to set grantor");
  }
  for (const std::string& name : statement.roles) {
    const Oid role = ddl::find_role(edit, {.name = name});
    if (statement.revoke) {
      remove_members(edit, role, statement.members, statement.admin_option);
    } else {
      add_members(edit, role, statement.members, statement.admin_option, grantor);
    }
  }
}

}  // namespace baton::sql::roles
