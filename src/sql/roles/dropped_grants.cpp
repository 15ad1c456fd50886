// The grants of a dropped object outlive it, for the snapshots that still see it. No statement can
// name it, so those that take a role's rights wholesale reach it here.
#include <limits>

#include "sql/roles/role_rows.h"
#include "txn/store.h"

namespace baton::sql::roles {
namespace {

// Returns whether that changed anything.
bool take_from_dropped(catalog::Access& access, Oid role, catalog::Privileges privileges) {
  const catalog::Access before = access;
  if (!access.acl && access.owner == role) {
    // Its kind is not known any more. All that others have at first is a routine's EXECUTE.
    access.acl = {{catalog::kPublicRole, role, catalog::kExecute},
                  {role, role, std::numeric_limits<catalog::Privileges>::max()}};
  }
  const auto take = [&](catalog::Acl& acl) {
    for (const catalog::Grant& grant : catalog::Acl(acl)) {
      if (grant.grantee == role) {
        remove_grant(acl, {role, grant.grantor, privileges, privileges});
      }
    }
  };
  if (access.acl) {
    take(*access.acl);
    catalog::remove_unfounded(*access.acl, access.owner);
  }
  for (catalog::Acl& column : access.columns) {
    take(column);
    catalog::remove_unfounded(column, access.owner, access.acl.value_or(catalog::Acl()));
  }
  return access.acl != before.acl || access.columns != before.columns;
}

}  // namespace

void revoke_from_dropped(Edit& edit, Oid role, catalog::Privileges privileges) {
  const CatalogPtr newest = edit.catalog();
  const catalog::Authority& revoker = edit.authority(*newest);
  for (catalog::Access found : newest->rights().accesses()) {
    if (found.dropped_by < edit.transaction().store().floor() || found.dropped_by == TxnId{} ||
        !revoker.owns(found.object) || !take_from_dropped(found, role, privileges)) {
      continue;
    }
    if (catalog::Access access = ddl::lock_access(edit, found.object);
        access.dropped_by != TxnId{} && take_from_dropped(access, role, privileges)) {
      ddl::save_access(edit, access);
    }
  }
}

}  // namespace baton::sql::roles
