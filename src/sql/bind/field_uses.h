// Stored text that takes apart a value of a relation's row type depends on that relation's columns,
// just as if it read them from the relation.
#pragma once

#include "sql/bind/binder.h"

namespace baton::sql::binding {

// Notes the use of `count` fields, from `first` on. Does nothing for any other type.
void record_field_uses(const Binder& binder, TypeId type, std::size_t first = 0,
                       std::size_t count = SIZE_MAX);
// Notes that a row, or an array of rows, is made from values in order.
void record_filled_row(const Binder& binder, TypeId type);

// The place of the type's field of that name, if the text is being rewritten for its renaming.
std::optional<std::size_t> renamed_field(const Binder& binder, TypeId type, std::string_view name);
void record_new_name(const Binder& binder, const ast::FieldSelection& selection);

}  // namespace baton::sql::binding
