#include "sql/bind/comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "sql/bind/coerce.h"
#include "sql/bind/containers.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/grouping.h"
#include "sql/bind/query.h"
#include "sql/bind/spelled_tests.h"

namespace baton::sql::binding {
namespace {

// Each field of an ordered comparison nests the rest deeper: an AND, an OR and up to two Lets.
constexpr std::size_t kLevelsPerField = 4;
constexpr std::size_t kMaxComparedFields = 32;

bool is_row(const ast::Expr& expr) { return expr.as<ast::RowConstructor>() != nullptr; }

// The fields of a row constructor, or the one value of anything else.
ExprList bind_fields(Scope& scope, const ast::Expr& expr) {
  const auto* row = expr.as<ast::RowConstructor>();
  if (row == nullptr) {
    return {bind_expr(scope, expr)};
  }
  const Binder::Nesting nesting(scope.binder,
                                kLevelsPerField * std::min(row->fields.size(), kMaxComparedFields));
  return bind_row_fields(scope, *row);
}

ExprList share_all(SharedOperands& operands, ExprList values) {
  for (ExprPtr& value : values) {
    value = operands.share(std::move(value));
  }
  return values;
}

ExprPtr compare(Binder& binder, std::string_view op, const ExprPtr& left, const ExprPtr& right) {
  ExprPtr result = call_operator(binder, op, {left, right});
  if (result->type.id != TypeId::kBool) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "row comparison operator must yield type boolean, not type {}",
                   type_name(result->type));
  }
  return result;
}

void check_same_width(const ExprList& left, const ExprList& right) {
  if (left.size() != right.size()) {
    throw SqlError(sqlstate::kSyntaxError, "unequal number of entries in row expressions");
  }
  if (left.empty()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot compare rows of zero length");
  }
  if (left.size() > kMaxComparedFields) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "cannot compare rows of more than {} fields",
                   kMaxComparedFields);
  }
}

// (a, b) < (x, y) is a <= x AND (a < x OR b < y), whose first part an index can serve.
ExprPtr order_rows(Binder& binder, std::string_view op, const ExprList& left,
                   const ExprList& right) {
  const std::string_view strictly = op.substr(0, 1);
  const std::string_view or_equal = strictly == "<" ? "<=" : ">=";
  for (std::size_t i = 0; i + 1 < left.size(); ++i) {
    compare(binder, op, left[i], right[i]);  // So that the leftmost mistake is the one reported.
  }
  SharedOperands operands(binder);
  ExprPtr result = compare(binder, op, left.back(), right.back());
  for (std::size_t i = left.size() - 1; i-- > 0;) {
    const ExprPtr a = operands.share(left[i]);
    const ExprPtr b = operands.share(right[i]);
    result = all_of({compare(binder, or_equal, a, b),
                     any_of({compare(binder, strictly, a, b), std::move(result)})});
  }
  return operands.finish(std::move(result));
}

ExprPtr compare_rows(Binder& binder, std::string_view op, const ExprList& left,
                     const ExprList& right) {
  check_same_width(left, right);
  if (op == "<" || op == "<=" || op == ">" || op == ">=") {
    return order_rows(binder, op, left, right);
  }
  if (op != "=" && op != "<>" && left.size() > 1) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "could not determine interpretation of row comparison operator {}", op);
  }
  ExprList tests;
  for (std::size_t i = 0; i < left.size(); ++i) {
    tests.push_back(compare(binder, op, left[i], right[i]));
  }
  return op == "=" ? all_of(std::move(tests)) : any_of(std::move(tests));
}

bool has_volatile_call(const ExprList& values) {
  return std::ranges::any_of(values, [](const ExprPtr& value) {
    return volatility_of(*value) == types::Volatility::kVolatile;
  });
}

// The left operand of IN or BETWEEN, which meets several right operands. As in PostgreSQL, each
// comparison makes its own volatile calls.
class RepeatedOperand {
 public:
  RepeatedOperand(Scope& scope, const ast::Expr& expr)
      : scope_(scope),
        syntax_(expr),
        is_row_(is_row(expr)),
        operands_(scope.binder),
        fields_(bind_fields(scope, expr)) {}

  // Null for a row constructor.
  ExprPtr single_value() const { return is_row_ ? nullptr : fields_.front(); }

  ExprList bind_right(const ast::Expr& right) {
    if (is_row_ && !is_row(right)) {
      throw unsupported("comparing a row constructor with anything else in IN or BETWEEN");
    }
    return is_row_ ? bind_fields(scope_, right) : ExprList{bind_expr(scope_, right)};
  }
  ExprList share(ExprList right) { return share_all(operands_, std::move(right)); }

  // For one of several tests.
  const ExprList& next_use() {
    const bool is_first = !std::exchange(compared_, true);
    if (has_volatile_call(fields_)) {
      fields_ = is_first ? fields_ : bind_fields(scope_, syntax_);
    } else if (is_first) {
      fields_ = share(std::move(fields_));
    }
    return fields_;
  }
  ExprPtr compare_with(std::string_view op, const ExprList& right) {
    return compare_rows(scope_.binder, op, next_use(), right);
  }
  ExprPtr finish(ExprPtr body) const { return operands_.finish(std::move(body)); }

 private:
  Scope& scope_;
  const ast::Expr& syntax_;
  bool is_row_;
  bool compared_ = false;
  SharedOperands operands_;
  ExprList fields_;
};

// One lookup, if the items are the same for every row.
ExprPtr is_in_list(Binder& binder, const ExprPtr& value, ExprList items, TypeId common) {
  for (ExprPtr& item : items) {
    item = coerce(binder, item, common);
  }
  if (std::ranges::any_of(items, [](const ExprPtr& item) { return reads_columns(*item); })) {
    SharedOperands operands(binder);
    const ExprPtr shared = share_all(operands, {value}).front();
    for (ExprPtr& item : items) {
      item = compare(binder, "=", shared, item);
    }
    return operands.finish(any_of(std::move(items)));
  }
  const types::Resolution equals =
      binder.catalog.functions().resolve_operator("=", std::array{value->type.id, common});
  ExprList args{coerce_operand(binder, value, equals.args[0], *equals.function)};
  for (const ExprPtr& item : items) {
    args.push_back(coerce(binder, item, equals.args[1]));
  }
  return make_expr(bound::InList{equals.function}, TypeId::kBool, std::move(args));
}

ExprPtr is_distinct(Binder& binder, const ExprPtr& left, const ExprPtr& right) {
  const auto is_null_literal = [](const ExprPtr& expr) {
    const auto* constant = expr->as<bound::Constant>();
    return constant && constant->value.is_null() && expr->type.id == TypeId::kUnknown;
  };
  if (is_null_literal(left) || is_null_literal(right)) {
    return negate(is_null(is_null_literal(left) ? right : left));
  }
  const ExprPtr equals = compare(binder, "=", left, right);
  SharedOperands operands(binder);
  const ExprList args = share_all(operands, equals->args);
  const ExprPtr same = make_expr(
      bound::Coalesce{}, TypeId::kBool,
      {make_expr(equals->node, equals->type, args), all_of({is_null(args[0]), is_null(args[1])})});
  return negate(operands.finish(same));
}

BoundQuery bind_nested_query(Scope& scope, const ast::Query& query, const QueryPlace& place) {
  if (!scope.clause.subqueries) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot use subquery in {}",
                   scope.clause.name.substr(0, scope.clause.name.size() - 1));
  }
  const Override<std::string_view> within(scope.barrier_to_recursion, "a subquery");
  return settle_columns(scope.binder, bind_query(scope.binder, &scope, query, place));
}

// A query inside an expression, with what it takes to know it for a key of the enclosing query.
struct InnerQuery : BoundQuery {
  std::uint64_t labels = 0;
  std::unique_ptr<SqlError> ungrouped_use;
};

InnerQuery bind_inner_query(Scope& scope, const ast::Query& syntax, const QueryPlace& place = {}) {
  const Override own_labels(scope.binder.labels, std::uint64_t{0});
  std::unique_ptr<SqlError> earlier = scope.has_group_by ? std::move(scope.ungrouped_use) : nullptr;
  InnerQuery query{bind_nested_query(scope, syntax, place)};
  query.labels = scope.binder.labels;
  if (scope.has_group_by) {
    query.ungrouped_use = std::exchange(scope.ungrouped_use, std::move(earlier));
  }
  return query;
}

bound::Subquery subquery_node(Scope& scope, bound::SubqueryKind kind, InnerQuery query,
                              ColumnId result = {}) {
  if (query.ungrouped_use) {
    scope.ungrouped_subqueries.emplace(query.rel, std::move(query.ungrouped_use));
  }
  return {kind, std::move(query.rel), result, query.labels};
}

ExprPtr scalar_subquery(Scope& scope, InnerQuery query, const ExprPtr& value) {
  ColumnMaker maker(scope.binder);
  const ColumnId result = maker.column_for(value);
  query.rel = maker.compute(std::move(query.rel));
  return make_expr(subquery_node(scope, bound::SubqueryKind::kScalar, std::move(query), result),
                   value->type);
}

void check_subquery_width(std::size_t expected, std::size_t found) {
  if (expected != found) {
    throw SqlError(sqlstate::kSyntaxError, "subquery has too {} columns",
                   found > expected ? "many" : "few");
  }
}

ExprPtr bind_quantified(Scope& scope, const ast::Subquery& subquery) {
  ExprList left = bind_fields(scope, *subquery.left);
  InnerQuery query = bind_inner_query(scope, *subquery.query);
  check_subquery_width(left.size(), query.columns.size());
  SharedOperands operands(scope.binder);
  for (ExprPtr& value : left) {
    if (volatility_of(*value) == types::Volatility::kVolatile) {
      value = operands.share(value);
    }
  }
  const bool all = subquery.kind == ast::Subquery::Kind::kAll;
  ExprPtr test = compare_rows(scope.binder, subquery.comparison, left, exprs_of(query.columns));
  return operands.finish(
      negate_if(all, make_expr(subquery_node(scope, bound::SubqueryKind::kAny, std::move(query)),
                               TypeId::kBool, {negate_if(all, std::move(test))})));
}

ExprPtr compare_with_row_subquery(Scope& scope, const ast::Operator& op, const ast::Query& query) {
  const ExprList left = bind_fields(scope, *op.left);
  SharedOperands operands(scope.binder);
  const ExprList right =
      exprs_of(record_fields(scope.binder, operands.share(bind_row_subquery(scope, query))));
  check_subquery_width(left.size(), right.size());
  return operands.finish(compare_rows(scope.binder, op.name, left, right));
}

}  // namespace

std::optional<TypeId> type_of_list(const ExprPtr& value, ExprList args) {
  args.insert(args.begin(), value);
  TypeId common = TypeId::kInvalid;
  try {
    common = common_type(args, "IN").id;
  } catch (const SqlError&) {
    return std::nullopt;  // Each item may still have an operator of its own.
  }
  if (common == TypeId::kRecord || std::ranges::any_of(args, [&](const ExprPtr& arg) {
        return !types::can_cast(arg->type.id, common, CastContext::kImplicit);
      })) {
    return std::nullopt;
  }
  return common;
}

ExprPtr bind_node(Scope& scope, const ast::Operator& op) {
  if (!op.left) {
    return call_operator(scope.binder, op.name, {bind_expr(scope, *op.right)});
  }
  if (is_row(*op.left)) {
    if (is_row(*op.right)) {
      const ExprList left = bind_fields(scope, *op.left);
      return compare_rows(scope.binder, op.name, left, bind_fields(scope, *op.right));
    }
    if (const auto* subquery = op.right->as<ast::Subquery>();
        subquery && subquery->kind == ast::Subquery::Kind::kScalar) {
      return compare_with_row_subquery(scope, op, *subquery->query);
    }
  }
  return call_operator(scope.binder, op.name,
                       {bind_expr(scope, *op.left), bind_expr(scope, *op.right)});
}

ExprPtr bind_node(Scope& scope, const ast::ArrayComparison& comparison) {
  Binder& binder = scope.binder;
  const ExprPtr left = bind_expr(scope, *comparison.left);
  ExprPtr array = bind_expr(scope, *comparison.array);
  const TypeId element =
      array->type.id == TypeId::kUnknown ? TypeId::kUnknown : types::element_of(array->type.id);
  if (element == TypeId::kInvalid) {
    throw SqlError(sqlstate::kWrongObjectType, "op ANY/ALL (array) requires array on right side");
  }
  const types::Resolution op = binder.catalog.functions().resolve_operator(
      comparison.name, std::array{left->type.id, element});
  if (op.result != TypeId::kBool) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "op ANY/ALL (array) requires operator to yield boolean");
  }
  if (op.args[1] != element) {
    array = coerce_operand(binder, array, types::array_of(op.args[1]), *op.function);
  }
  return make_expr(bound::ArrayCompare{op.function, comparison.all}, TypeId::kBool,
                   {coerce_operand(binder, left, op.args[0], *op.function), std::move(array)});
}

ExprPtr bind_node(Scope& scope, const ast::IsDistinct& test) {
  const bool rows = is_row(*test.left) && is_row(*test.right);
  const auto bind_side = [&](const ast::Expr& side) {
    return rows ? bind_fields(scope, side) : ExprList{bind_expr(scope, side)};
  };
  const ExprList left = bind_side(*test.left);
  const ExprList right = bind_side(*test.right);
  check_same_width(left, right);
  ExprList tests;
  for (std::size_t i = 0; i < left.size(); ++i) {
    tests.push_back(is_distinct(scope.binder, left[i], right[i]));
  }
  return negate_if(test.negated, any_of(std::move(tests)));
}

ExprPtr bind_node(Scope& scope, const ast::InList& in) {
  RepeatedOperand left(scope, *in.left);
  SpelledTests spelled(scope.binder, *in.left);
  std::vector<ExprList> items;
  // As in PostgreSQL, the items that do not read this query's row come first. They take one type,
  // and share one volatile call.
  ExprList fixed;
  ast::ExprList written_fixed;
  std::vector<std::size_t> alone;
  for (const ast::ExprPtr& item : in.items) {
    const std::uint64_t uses_before = scope.column_uses;
    items.push_back(left.bind_right(*item));
    if (left.single_value() && scope.column_uses == uses_before) {
      fixed.push_back(items.back().front());
      written_fixed.push_back(item);
    } else {
      alone.push_back(items.size() - 1);
    }
  }
  ExprList tests;
  if (const auto common =
          fixed.size() > 1 ? type_of_list(left.single_value(), fixed) : std::nullopt) {
    const ExprPtr value = alone.empty() ? left.single_value() : left.next_use().front();
    fixed.push_back(value);
    fit_to_array_of_domain(scope.binder, fixed);
    fixed.pop_back();
    tests.push_back(
        negate_if(in.negated, is_in_list(scope.binder, value, std::move(fixed), *common)));
    if (alone.empty()) {
      return tests.front();
    }
    spelled.note(in.negated ? "NOT IN" : "IN", written_fixed);
  } else {
    alone.resize(items.size());
    std::iota(alone.begin(), alone.end(), 0);
  }
  const std::string_view op = in.negated ? "<>" : "=";
  for (const std::size_t item : alone) {
    tests.push_back(left.compare_with(op, items[item]));
    spelled.note(op, {&in.items[item], 1});
  }
  spelled.finish(&in.items, [&](const std::vector<std::string>& each) {
    return fmt::format("({})", fmt::join(each, in.negated ? " AND " : " OR "));
  });
  return left.finish(in.negated ? all_of(std::move(tests)) : any_of(std::move(tests)));
}

ExprPtr bind_node(Scope& scope, const ast::Between& between) {
  RepeatedOperand value(scope, *between.argument);
  SpelledTests spelled(scope.binder, *between.argument);
  ExprList low = value.bind_right(*between.low);
  ExprList high = value.bind_right(*between.high);
  const auto compare = [&](std::string_view op, const ExprList& edge, const ast::ExprPtr& syntax) {
    ExprPtr test = value.compare_with(op, edge);
    spelled.note(op, {&syntax, 1});
    return test;
  };
  ExprPtr test;
  if (between.symmetric) {
    const auto again = [&](ExprList& edge, const ast::Expr& syntax) {
      return has_volatile_call(edge) ? value.bind_right(syntax) : (edge = value.share(edge));
    };
    const ExprList second_low = again(low, *between.low);
    const ExprList second_high = again(high, *between.high);
    test = any_of({all_of({compare(">=", low, between.low), compare("<=", high, between.high)}),
                   all_of({compare(">=", second_high, between.high),
                           compare("<=", second_low, between.low)})});
  } else {
    test = all_of({compare(">=", low, between.low), compare("<=", high, between.high)});
  }
  spelled.finish(&between.argument, [&](const std::vector<std::string>& each) {
    const std::string rising = fmt::format("({} AND {})", each[0], each[1]);
    const std::string either =
        between.symmetric ? fmt::format("({} OR ({} AND {}))", rising, each[2], each[3]) : rising;
    return between.negated ? "(NOT " + either + ")" : either;
  });
  return negate_if(between.negated, value.finish(std::move(test)));
}

ExprPtr bind_node(Scope& scope, const ast::Subquery& subquery) {
  using Kind = ast::Subquery::Kind;
  if (subquery.left) {
    return bind_quantified(scope, subquery);
  }
  InnerQuery query =
      bind_inner_query(scope, *subquery.query, {.in_exists = subquery.kind == Kind::kExists});
  if (subquery.kind == Kind::kExists) {
    return make_expr(subquery_node(scope, bound::SubqueryKind::kExists, std::move(query)),
                     TypeId::kBool);
  }
  if (query.columns.size() != 1) {
    throw SqlError(sqlstate::kSyntaxError, "subquery must return only one column");
  }
  const ExprPtr value = std::move(query.columns.front().expr);
  if (subquery.kind == Kind::kScalar) {
    return scalar_subquery(scope, std::move(query), value);
  }
  if (nests_in_array(value->type)) {
    throw unsupported("ARRAY(subquery) over arrays");
  }
  return make_expr(subquery_node(scope, bound::SubqueryKind::kArray, std::move(query),
                                 value->as<bound::ColumnRef>()->id),
                   array_type_of(value->type));
}

ExprPtr null_if_equal(Binder& binder, const ExprPtr& left, const ExprPtr& right) {
  // The result has the type that = takes, but PostgreSQL compares dates and times without a cast.
  const bool keeps_type = types::type_info(left->type.id).category == types::Category::kDateTime ||
                          left->type.id == TypeId::kFloat4 || types::is_row_type(left->type.id);
  SharedOperands operands(binder);
  const ExprPtr value =
      operands.share(keeps_type ? left : compare(binder, "=", left, right)->args[0]);
  const ExprPtr plain = coerce(binder, value, value->type.base(), CastContext::kExplicit);
  return operands.finish(
      if_else(compare(binder, "=", value, right), null_constant(plain->type), plain));
}

ExprPtr bind_row_subquery(Scope& scope, const ast::Query& query) {
  InnerQuery row = bind_inner_query(scope, query);
  const ExprPtr record = make_record(scope.binder, row.columns);
  return scalar_subquery(scope, std::move(row), record);
}

}  // namespace baton::sql::binding
