// Arrays and records: building them and taking them apart.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

ExprPtr bind_node(Scope& scope, const ast::ArrayConstructor& array);
ExprPtr bind_node(Scope& scope, const ast::Subscript& subscript);
ExprPtr bind_node(Scope& scope, const ast::RowConstructor& row);
ExprPtr bind_node(Scope& scope, const ast::FieldSelection& selection);

// ARRAY[...]::type casts each element, so they need no common type and there may be none.
ExprPtr bind_array_as(Scope& scope, const ast::ArrayConstructor& array, Type type);
Type array_type_of(Type element);
// Whether an array of these has one more dimension than they. An int2vector or oidvector is an
// element like any other.
bool nests_in_array(Type type);

ExprList bind_row_fields(Scope& scope, const ast::RowConstructor& row);
ExprPtr make_record(Binder& binder, const std::vector<NamedValue>& fields);
ExprPtr select_field(Binder& binder, const ExprPtr& record, std::string_view name);
// Each field repeats `record`.
std::vector<NamedValue> record_fields(Binder& binder, const ExprPtr& record);

// The whole, with a new value for the part that ast::ColumnName gives.
ExprPtr assign_part(Scope& scope, const ExprPtr& whole, const ast::Expr& part,
                    const ExprPtr& value);

ExprList exprs_of(const std::vector<NamedValue>& values);

}  // namespace baton::sql::binding
