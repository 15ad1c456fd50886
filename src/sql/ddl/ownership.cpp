#include "sql/ddl/ownership.h"

#include <algorithm>

#include "base/forms.h"
#include "catalog/shape_rows.h"
#include "sql/ddl/sequences.h"
#include "txn/store.h"

namespace baton::sql::ddl {
namespace {

using catalog::Access;
using catalog::Acl;
using catalog::Securable;

// Nothing if that is the initial list.
std::optional<Acl> default_acl(const catalog::Role& creator, Securable kind, Oid schema) {
  const Acl initial = catalog::initial_acl(kind, creator.oid);
  Acl acl = initial;
  Acl added;
  for (const catalog::DefaultGrants& defaults : creator.default_grants) {
    if (defaults.kind == kind && defaults.schema == catalog::kNoOid) {
      acl = defaults.acl;
    } else if (defaults.kind == kind && defaults.schema == schema) {
      added = defaults.acl;
    }
  }
  for (const catalog::Grant& grant : added) {
    add_grant(acl, grant);
  }
  std::ranges::sort(acl, {}, &catalog::Grant::grantee);
  return acl == initial ? std::nullopt : std::optional(acl);
}

void create_access(Edit& edit, Oid object, Securable kind, Oid schema, Oid owner) {
  rely_on_role(edit, owner);
  Access access{object, owner};
  if (!edit.context().is_of_restore) {  // A dump has each object's own grants.
    access.acl = default_acl(edit.catalog()->rights().acting(owner).role(), kind, schema);
  }
  for (const catalog::Grant& grant : access.acl.value_or(Acl())) {
    rely_on_role(edit, grant.grantee);
  }
  if (owner != catalog::kBootstrapRole || access.acl) {
    save_access(edit, access);
  }
}

// No snapshot on any node sees an object that was dropped below the floor.
void erase_unreachable_accesses(Edit& edit) {
  const CatalogPtr newest = edit.catalog();
  const TxnId floor = edit.transaction().store().floor();
  for (const Oid object : newest->rights().dropped_before(floor)) {
    if (edit.transaction().lock_table(catalog::access_key(object), txn::TableLock::kExclusive,
                                      txn::WaitPolicy::kNoWait)) {
      catalog::erase_access(edit.context().session, object);
    }
  }
}

void require_may_give(const Edit& edit, Oid schema, Oid owner) {
  const CatalogPtr newest = edit.catalog();
  if (!edit.authority(*newest).is_superuser()) {
    require_membership(edit, owner);
    newest->rights().acting(owner).require(*newest->find_schema(schema), catalog::kCreate);
  }
}

void hand_over(Edit& edit, Oid object, Oid owner) {
  Access access = lock_access(edit, object);
  if (access.acl) {
    catalog::replace_role(*access.acl, access.owner, owner);
  }
  for (Acl& column : access.columns) {
    catalog::replace_role(column, access.owner, owner);
  }
  access.owner = rely_on_role(edit, owner);
  save_access(edit, access);
}

}  // namespace

Oid find_role(const Edit& edit, const ast::RoleSpec& role) {
  switch (role.kind) {
    case ast::RoleSpec::Kind::kCurrent:
      return edit.context().facts.current_role();
    case ast::RoleSpec::Kind::kSession:
      return edit.context().facts.session_role();
    default:
      return edit.catalog()->rights().get(role.name).role().oid;
  }
}

Oid rely_on_role(Edit& edit, Oid role) {
  if ((role == catalog::kKeepSnapshotsRole || role == catalog::kReadHistoryRole) &&
      !admits(edit.transaction().store().log().version(), NewForm::kSnapshotRoles)) {
    throw unsupported(
        fmt::format("role {} before cluster version 6", edit.catalog()->rights().name_of(role)));
  }
  if (role >= catalog::kFirstUserOid) {
    edit.hold(role);
    if (edit.catalog()->rights().find(role) == nullptr) {
      throw SqlError(sqlstate::kUndefinedObject, "role {} was concurrently dropped", role);
    }
  }
  return role;
}

void require_membership(const Edit& edit, Oid role) {
  const CatalogPtr newest = edit.catalog();
  if (!edit.authority(*newest).is_member_of(role)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "must be member of role \"{}\"",
                   newest->rights().name_of(role));
  }
}

void require_create_on_database(const Edit& edit) {
  const CatalogPtr newest = edit.catalog();
  if (!(edit.authority(*newest).held(catalog::kDatabase, Securable::kDatabase) &
        catalog::kCreate)) {
    throw catalog::permission_denied("database", edit.context().facts.database_name());
  }
}

Access lock_access(Edit& edit, Oid object) {
  if (!catalog::is_temporary(object)) {
    edit.transaction().lock_table(catalog::access_key(object), txn::TableLock::kExclusive);
  }
  Access access = edit.catalog()->rights().access(object);
  access.object = object;
  return access;
}

void save_access(Edit& edit, const Access& access) {
  catalog::write_access(edit.context().session, access);
}

void create_access(Edit& edit, const Table& table) {
  const CatalogPtr newest = edit.catalog();
  const Oid parent = table.sequence.owner_table;
  create_access(edit, table.oid, catalog::securable_of(table), table.schema,
                newest->find_table(parent) != nullptr ? newest->rights().access(parent).owner
                                                      : edit.context().facts.current_role());
}

void create_access(Edit& edit, const catalog::Schema& schema, Oid owner) {
  create_access(edit, schema.oid, Securable::kSchema, catalog::kNoOid, owner);
}

// Anyone may use a type, so it has an owner and no privileges.
void create_access(Edit& edit, const types::EnumType& type) {
  if (const Oid owner = edit.context().facts.current_role(); owner != catalog::kBootstrapRole) {
    hand_over(edit, type.oid, owner);
  }
}

void create_access(Edit& edit, const catalog::Routine& routine) {
  create_access(edit, routine.oid, Securable::kRoutine, routine.schema,
                edit.context().facts.current_role());
}

void retire_access(Edit& edit, Oid object, const catalog::Catalog& before) {
  if (catalog::is_temporary(object)) {
    return catalog::erase_access(edit.context().session, object);
  }
  Access access = lock_access(edit, object);
  if (const Table* table = before.find_table(object); table && table->row_security.enabled) {
    // Snapshots from before its policies must stay shut out.
    access.last_row_security = table->row_security;
  }
  if (access.owner != catalog::kBootstrapRole || access.acl || !access.columns.empty() ||
      access.last_row_security) {
    access.dropped_by = edit.transaction().id();
    save_access(edit, access);
  } else {
    catalog::erase_access(edit.context().session, object);
  }
  erase_unreachable_accesses(edit);
}

void change_owner(Edit& edit, const Table& table, Oid owner) {
  const CatalogPtr newest = edit.catalog();
  if (newest->rights().access(table.oid).owner == owner) {
    return;
  }
  if (const Table* parent = newest->find_table(table.sequence.owner_table)) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot change owner of sequence \"{}\"",
                   table.name)
        .with_detail(
            fmt::format(R"(Sequence "{}" is linked to table "{}".)", table.name, parent->name));
  }
  require_may_give(edit, table.schema, owner);
  hand_over(edit, table.oid, owner);
  for (const Oid sequence : lock_owned_sequences(edit, table.oid)) {
    hand_over(edit, sequence, owner);
  }
}

void change_owner(Edit& edit, const types::EnumType& type, Oid owner) {
  if (edit.catalog()->rights().access(type.oid).owner != owner) {
    require_may_give(edit, type.schema, owner);
    hand_over(edit, type.oid, owner);
  }
}

void change_owner(Edit& edit, const catalog::Routine& routine, Oid owner) {
  if (edit.catalog()->rights().access(routine.oid).owner != owner) {
    require_may_give(edit, routine.schema, owner);
    hand_over(edit, routine.oid, owner);
  }
}

void change_owner(Edit& edit, const catalog::Schema& schema, Oid owner) {
  if (edit.catalog()->rights().access(schema.oid).owner != owner) {
    require_membership(edit, owner);
    require_create_on_database(edit);
    hand_over(edit, schema.oid, owner);
  }
}

}  // namespace baton::sql::ddl
