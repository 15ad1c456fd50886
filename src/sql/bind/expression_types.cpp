#include "sql/bind/expression_types.h"

#include <algorithm>

#include "sql/bind/comparison.h"
#include "sql/bind/expression.h"
#include "sql/bound/walk.h"
#include "types/registry.h"

namespace baton::sql::binding {
namespace {

// Where Baton widens an operand, PostgreSQL has an operator for each pair of these types.
bool takes_mixed_operands(std::string_view name, TypeId left, TypeId right) {
  using enum TypeId;
  const auto are_among = [&](std::initializer_list<TypeId> family) {
    return std::ranges::count(family, left) != 0 && std::ranges::count(family, right) != 0;
  };
  const auto is_one_of = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, name) != 0;
  };
  const bool compares = is_one_of({"=", "<>", "<", "<=", ">", ">="});
  if (are_among({kInt2, kInt4, kInt8}) || are_among({kFloat4, kFloat8})) {
    return compares || is_one_of({"+", "-", "*", "/"});
  }
  return compares && (are_among({kDate, kTimestamp, kTimestampTz}) || are_among({kName, kText}));
}

}  // namespace

ExpressionTypes::ExpressionTypes(const ast::Expr& expr, const catalog::Table& table,
                                 const catalog::Catalog& catalog)
    : catalog_(catalog) {
  const types::Context any_session;
  Binder binder({catalog, {}, any_session});
  binder.recording = &recording_;
  bind_over_row(binder, expr, table, "stored expressions");
}

Type ExpressionTypes::of(const ast::Expr& part) const {
  const auto found = recording_.values.find(&part);
  return found != recording_.values.end() ? found->second->type : Type();
}

Type ExpressionTypes::implied_for(const ast::Expr& part) const {
  const auto found = recording_.implied_casts.find(&part);
  return found != recording_.implied_casts.end() ? found->second : Type();
}

std::array<Type, 2> ExpressionTypes::of_operands(std::string_view name, std::optional<Type> left,
                                                 Type right) const {
  const auto is_row = [](Type type) {
    return type.id == TypeId::kInvalid || types::is_record(type.id);
  };
  if (is_row(right) || (left && is_row(*left))) {
    return {};
  }
  if (!left) {
    return {Type(), catalog_.functions().resolve_operator(name, std::array{right.id}).args[0]};
  }
  const std::vector<TypeId> taken =
      catalog_.functions().resolve_operator(name, std::array{left->id, right.id}).args;
  return {takes_mixed_operands(name, left->id, taken[1]) ? left->id : taken[0],
          takes_mixed_operands(name, taken[0], right.id) ? right.id : taken[1]};
}

std::optional<Type> ExpressionTypes::of_list(const ast::Expr& value,
                                             std::span<const ast::Expr* const> items) const {
  if (value.as<ast::RowConstructor>() != nullptr) {
    return std::nullopt;
  }
  ExprList values;
  for (const ast::Expr* item : items) {
    values.push_back(recording_.values.at(item));
  }
  const std::optional<TypeId> common = type_of_list(recording_.values.at(&value), values);
  const bool has_array = common && !types::is_array(*common) && !types::holds_rows(*common) &&
                         types::array_of(*common) != TypeId::kInvalid;
  return has_array ? std::optional<Type>(*common) : std::nullopt;
}

bool ExpressionTypes::reads_columns(const ast::Expr& part) const {
  const auto found = recording_.values.find(&part);
  return found == recording_.values.end() || !free_columns(*found->second).empty();
}

}  // namespace baton::sql::binding
