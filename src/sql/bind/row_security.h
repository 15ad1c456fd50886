// Puts a table's policies into a statement.
//
// Sessions share plans, so a plan has every policy, and asks as it runs which bind its role.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql {

// As a check's text is stored. Empty if there is none.
std::string expression_of(const catalog::RowTest& test);

namespace binding {

// A statement that has read its table's columns is bound by the policies for SELECT too.
std::string commands_of(const Binder& binder, const RangeEntry& table, char own);

// `commands` has those whose policies all apply, as in pg_policy, and `row` a column for each
// position. Each gives null, or its input, unless the table has row security.
ExprPtr allows_old_row(Binder& binder, const catalog::Table& table, std::span<const ColumnId> row,
                       std::string_view commands);
ExprPtr new_row_check(Binder& binder, const bound::Modify& modify, std::string_view commands);
RelPtr allowed_rows(Binder& binder, const bound::Scan& scan, std::string_view commands);

// True, or else 42501 when it runs.
ExprPtr require_allowed(Binder& binder, const catalog::Table& table, const ExprPtr& allows);
// Both conditions, of which the second is tried only if the first holds. Either may be null.
ExprPtr only_if(const ExprPtr& first, const ExprPtr& second);

}  // namespace binding
}  // namespace baton::sql
