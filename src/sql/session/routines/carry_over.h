// Takes a value from one catalog's row types to another's. A statement meets only rows that have
// the fields of its own catalog, but a function's variables and results outlive their statements.
#pragma once

#include "catalog/catalog.h"
#include "types/record.h"

namespace baton::sql::routines {

bool may_hold_rows(types::TypeId type);

// Whether no value of the type can need carrying over.
bool is_unchanged(types::TypeId type, const catalog::Catalog& from, const catalog::Catalog& to);

// Each field follows its column, through a change of name or type. Throws 42804 if the session's
// own change has left its type no cast to the new one. Throws 40001 if another's has, or has given
// its name to a column with another value, or if `to` has a column whose value has been let go.
types::Value carry_over(types::Value value, types::TypeId type, const catalog::Catalog& from,
                        const catalog::Catalog& to, types::Context& context);

// The same for one row, with a field for each live column of `from`.
std::vector<types::Field> follow_columns(std::span<const types::Field> fields,
                                         const catalog::Table& from, const catalog::Table& to,
                                         types::Context& context);

// Throws 40001 if a row with only the columns before this position may have lost a later one's
// value.
void require_none_cut(const catalog::Table& table, std::size_t position,
                      const types::Context& context);

// For a row from the other side of ADD COLUMN, whose fields are in their places.
void fit_width(std::vector<types::Field>& fields, const catalog::Table& to,
               types::Context& context);

}  // namespace baton::sql::routines
