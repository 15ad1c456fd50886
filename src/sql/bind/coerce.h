// Casts, and the calls whose arguments need them.
//
// Invariant: only a Constant or a Parameter has the type kUnknown. Casting one decides its type.
#pragma once

#include "sql/bind/binder.h"
#include "types/cast.h"
#include "types/registry.h"

namespace baton::sql::binding {

// Null if `how` does not allow the cast. It checks a domain that the value does not have yet.
ExprPtr try_coerce(Binder& binder, const ExprPtr& expr, Type to, CastContext how);
ExprPtr coerce(Binder& binder, const ExprPtr& expr, Type to,
               CastContext how = CastContext::kImplicit);

// Casts a quoted literal from text each time that the expression runs.
ExprPtr read_when_run(const ExprPtr& literal, Type type);

// For the argument of a construct, such as WHERE or LIMIT, that takes one type.
ExprPtr coerce_argument(Binder& binder, const ExprPtr& expr, TypeId to, std::string_view construct);

// It also checks a value that may be older than a rule of a domain in it.
// `what` is "expression" or "default expression".
ExprPtr coerce_to_column(Binder& binder, const ExprPtr& expr, const catalog::Column& column,
                         std::string_view what = "expression");

// For a temporary table's column of the value's own type. It checks the same, but lets NULLs pass
// at any depth, since an outer join gives those to every domain.
ExprPtr recheck_all_but_nulls(const Binder& binder, const ExprPtr& value);

bool is_domain_check(const bound::Expr& expr);

// Readies two values for being compared. If they are records, a ROW(...) takes the other's types
// where it can, and fields that stay unlike get 42804.
void match_records(Binder& binder, ExprPtr& left, ExprPtr& right);

// Makes an unknown literal or parameter text.
ExprPtr settle_type(Binder& binder, const ExprPtr& expr);
// The same where any type would do, which tells nothing about a parameter: that gives 42P18.
ExprPtr settle_literal(Binder& binder, const ExprPtr& expr);

// Gives the untyped ones the length or scale of an array of a domain, if all the others are that.
void fit_to_array_of_domain(Binder& binder, ExprList& exprs);

// Keeps a type modifier that all of them have.
Type common_type(const ExprList& exprs, std::string_view construct);
Type coerce_to_common_type(Binder& binder, ExprList& exprs, std::string_view construct);

// Throw 42883 for a type, such as json, that cannot be sorted or grouped.
void require_ordering(const Binder& binder, Type type);
void require_equality(const Binder& binder, Type type);

// Also records an enum for stored text.
Type bind_type(Binder& binder, const ast::TypeName& name);
std::string type_name(Type type);  // Without its modifier, as messages give it.
std::vector<TypeId> types_of(const ExprList& exprs);

ExprPtr coerce_operand(Binder& binder, const ExprPtr& expr, TypeId to,
                       const types::Function& function);
void coerce_arguments(Binder& binder, const types::Resolution& resolution, ExprList& args);
ExprPtr call_operator(Binder& binder, std::string_view name, ExprList args);
ExprPtr call_scalar(Binder& binder, std::string_view name, ExprList args);

// Throws 0A000 in place of an error that says that the function or operator does not exist.
void refuse_if_extension_lacks(const Binder& binder, std::string_view name, const SqlError& error);

}  // namespace baton::sql::binding
