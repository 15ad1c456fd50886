// CREATE, ALTER and DROP TYPE.
//
// Invariant: whoever saves a shape that uses an enum holds a shared lock on it. DROP TYPE takes it
// exclusively, and so finds every use.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void create_enum(Edit& edit, const ast::CreateEnum& statement);
void create_composite(Edit& edit, const ast::CreateComposite& statement);
void alter_enum(Edit& edit, const ast::AlterEnum& statement);
void drop_enums(Edit& edit, const ast::DropEnum& statement);

// The newest shape, which nobody else can then change or begin to use. Nothing if it is gone.
std::optional<types::EnumType> lock_enum(Edit& edit, Oid oid);
// Call with the enum locked, before one of its names changes. Change streams carry those names, so
// no writer of a published table that uses it may be open across that change.
void revise_published_users(Edit& edit, Oid type);

// Call before saving a table, view or routine, to keep what it uses (catalog/named_objects.h).
void rely_on_objects(Edit& edit, const Table& table);
void rely_on_objects(Edit& edit, const std::vector<Oid>& objects,
                     const std::vector<Oid>& known = {});

// Throws as resolve_type() does, and 42501 if the current role may not look into its schema.
types::Type resolve_type(const Edit& edit, const ast::TypeName& name);

// A composite type or a domain that has yet to get its columns and be saved.
Table new_type(Edit& edit, const ast::QualifiedName& name, TableKind kind);

// ADD, DROP and ALTER ATTRIBUTE. False for any other action.
bool alter_attribute(Edit& edit, Oid composite, const ast::alter::Action& action);

}  // namespace baton::sql::ddl
