// Keeps each object's catalog::Access in step with the object: made with it, handed to another
// role, and retired when it is dropped.
//
// Invariant: whoever writes a role's OID into a row holds a shared lock on that OID. DROP ROLE
// takes it exclusively, and so finds every mention.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Throws 42704 if there is none, and for PUBLIC.
Oid find_role(const Edit& edit, const ast::RoleSpec& role);
// Keeps the role from being dropped, and returns it.
Oid rely_on_role(Edit& edit, Oid role);
// Throws 42501 unless the current role is a member of it.
void require_membership(const Edit& edit, Oid role);
// Throws 42501 unless the current role may create schemas.
void require_create_on_database(const Edit& edit);

// The newest row, which nobody else can then change.
catalog::Access lock_access(Edit& edit, Oid object);
void save_access(Edit& edit, const catalog::Access& access);

// Gives a new object its owner, and that role's default privileges.
void create_access(Edit& edit, const Table& table);
void create_access(Edit& edit, const catalog::Schema& schema, Oid owner);
void create_access(Edit& edit, const types::EnumType& type);
void create_access(Edit& edit, const catalog::Routine& routine);
void retire_access(Edit& edit, Oid object, const catalog::Catalog& before);

// The caller has checked that the current role owns the object. A table takes its sequences along.
void change_owner(Edit& edit, const Table& table, Oid owner);
void change_owner(Edit& edit, const types::EnumType& type, Oid owner);
void change_owner(Edit& edit, const catalog::Routine& routine, Oid owner);
void change_owner(Edit& edit, const catalog::Schema& schema, Oid owner);

}  // namespace baton::sql::ddl
