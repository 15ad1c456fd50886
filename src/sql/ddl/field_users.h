// Stored text that uses the fields of a relation's row type, as through a function's result.
//
// Invariant: no change to the relation's columns breaks such a text, or gives it another field.
#pragma once

#include <map>

#include "catalog/stored_texts.h"
#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

using TextSet = std::set<std::string, std::less<>>;

// The texts that need the column, by the relation or routine that has them.
std::map<Oid, TextSet> texts_using_field(const catalog::Catalog& catalog, Oid relation,
                                         ColumnPosition column);
std::set<Oid> views_using_fields(const catalog::Catalog& catalog, Oid relation);

// For a new text that was bound in `seen`: keeps those relations as they were, or throws Outdated.
void rely_on_fields(Edit& edit, const catalog::StoredText& text, const Table& holder,
                    const catalog::Catalog& seen);

// For a shape that is about to be saved. Throws 0A000.
void require_fields_hold(const catalog::Catalog& before, const Table& changed);

}  // namespace baton::sql::ddl
