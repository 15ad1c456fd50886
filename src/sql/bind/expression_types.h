// The types that the parts of a stored expression have and are cast to, as PostgreSQL has them.
//
// Invariant: writing out any of these casts leaves the expression's meaning as it is.
#pragma once

#include <array>
#include <optional>

#include "sql/bind/binder.h"

namespace baton::sql::binding {

class ExpressionTypes {
 public:
  // Binds `expr`, which must outlive this, over a row of the table. Throws what binding throws.
  ExpressionTypes(const ast::Expr& expr, const catalog::Table& table,
                  const catalog::Catalog& catalog);

  // Before any cast. Invalid for a ROW or ARRAY that is bound only by its parts.
  Type of(const ast::Expr& part) const;
  // What an argument, a branch or an element is cast to without saying so. Invalid if nothing.
  Type implied_for(const ast::Expr& part) const;
  // What an operator takes such operands as. A prefix operator's left one is unknown.
  std::array<Type, 2> of_operands(std::string_view name, std::optional<Type> left,
                                  Type right) const;
  // What the items of an IN list have in common with its value, if an array can hold that.
  std::optional<Type> of_list(const ast::Expr& value,
                              std::span<const ast::Expr* const> items) const;
  bool reads_columns(const ast::Expr& part) const;

 private:
  const catalog::Catalog& catalog_;
  Recording recording_{.notes_types = true};
};

}  // namespace baton::sql::binding
