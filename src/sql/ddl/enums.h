// CREATE, ALTER and DROP TYPE.
//
// Invariant: whoever saves a shape that uses an enum holds a shared lock on it. DROP TYPE takes it
// exclusively, and so finds every use.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void create_enum(Edit& edit, const ast::CreateEnum& statement);
void alter_enum(Edit& edit, const ast::AlterEnum& statement);
void drop_enums(Edit& edit, const ast::DropEnum& statement);

// The newest shape, which nobody else can then change or begin to use. Nothing if it is gone.
std::optional<types::EnumType> lock_enum(Edit& edit, Oid oid);
// Call with the enum locked, before one of its names changes. Change streams carry those names, so
// no writer of a published table that uses it may be open across that change.
void revise_published_users(Edit& edit, Oid type);

// Call before saving a table or view.
void rely_on_enums(Edit& edit, const Table& table);

// The enums that each of these uses, perhaps more than once.
std::vector<Oid> enums_used_by(const Table& table);
std::vector<Oid> enums_used_by(const Index& index);

// Throws as resolve_type() does, and 42501 if the current role may not look into an enum's schema.
types::Type resolve_type(const Edit& edit, const ast::TypeName& name);

}  // namespace baton::sql::ddl
