#include "sql/bind/expression.h"

#include <utility>

#include "catalog/domains.h"
#include "sql/bind/call.h"
#include "sql/bind/coerce.h"
#include "sql/bind/comparison.h"
#include "sql/bind/containers.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/grouping.h"
#include "sql/bind/names.h"
#include "sql/bind/syntax_functions.h"
#include "types/numeric.h"

namespace baton::sql::binding {
namespace {

ExprPtr bind_literal(Binder& binder, const ast::Expr& expr) {
  const ast::Literal& literal = *expr.as<ast::Literal>();
  switch (literal.kind) {
    case ast::Literal::Kind::kNull:
      return null_constant(TypeId::kUnknown);
    case ast::Literal::Kind::kBoolean:
      return bool_constant(literal.integer != 0);
    case ast::Literal::Kind::kInteger:
      return int_constant(literal.integer, std::in_range<std::int32_t>(literal.integer)
                                               ? TypeId::kInt4
                                               : TypeId::kInt8);
    case ast::Literal::Kind::kDecimal:
      return make_expr(bound::Constant{types::numeric::parse(literal.text, binder.statement.arena)},
                       TypeId::kNumeric);
    case ast::Literal::Kind::kString:
      break;
  }
  ExprPtr unknown =
      make_expr(bound::Constant{Value::of_bytes(binder.statement.arena.copy(literal.text)),
                                literal.is_stored},
                TypeId::kUnknown);
  if (binder.recording != nullptr) {
    binder.recording->literals[unknown] = &expr;
  }
  return unknown;
}

ExprPtr bind_node(Scope& scope, const ast::Parameter& parameter) {
  return scope.binder.parameter(parameter.number);
}

ExprPtr bind_node(Scope& scope, const ast::Logical& logical) {
  using Kind = ast::Logical::Kind;
  if (logical.kind == Kind::kNot) {
    return negate(bind_as(scope, *logical.arguments.front(), TypeId::kBool, "NOT"));
  }
  ExprList conditions;
  conditions.reserve(logical.arguments.size());
  for (const ast::ExprPtr& argument : logical.arguments) {
    conditions.push_back(
        bind_as(scope, *argument, TypeId::kBool, logical.kind == Kind::kAnd ? "AND" : "OR"));
  }
  return logical.kind == Kind::kAnd ? all_of(std::move(conditions)) : any_of(std::move(conditions));
}

// A row IS NULL if every field is, and IS NOT NULL if none is.
ExprPtr bind_null_test(Scope& scope, const ast::IsTest& test) {
  ExprPtr value = bind_expr(scope, *test.argument);
  if (!types::is_record(value->type.id)) {
    return negate_if(test.negated, is_null(std::move(value)));
  }
  if (scope.binder.fields_of(value->type) == nullptr) {
    const SyntaxFunctions& syntax = syntax_functions();
    return make_expr(bound::Call{test.negated ? &syntax.none_null : &syntax.all_null},
                     TypeId::kBool, {std::move(value)});
  }
  SharedOperands operands(scope.binder);
  ExprList tests;
  for (NamedValue& field : record_fields(scope.binder, operands.share(std::move(value)))) {
    tests.push_back(negate_if(test.negated, is_null(std::move(field.expr))));
  }
  return operands.finish(all_of(std::move(tests)));
}

ExprPtr bind_node(Scope& scope, const ast::IsTest& test) {
  using Kind = ast::IsTest::Kind;
  if (test.kind == Kind::kNull) {
    return bind_null_test(scope, test);
  }
  const std::string construct = fmt::format("IS {}{}", test.negated ? "NOT " : "",
                                            test.kind == Kind::kTrue    ? "TRUE"
                                            : test.kind == Kind::kFalse ? "FALSE"
                                                                        : "UNKNOWN");
  ExprPtr value = bind_as(scope, *test.argument, TypeId::kBool, construct);
  if (test.kind == Kind::kUnknown) {
    return negate_if(test.negated, is_null(std::move(value)));
  }
  return negate_if(test.negated, make_expr(bound::Coalesce{}, TypeId::kBool,
                                           {negate_if(test.kind == Kind::kFalse, std::move(value)),
                                            bool_constant(false)}));
}

ExprPtr bind_extreme(Scope& scope, ExprList args, const types::Function& function,
                     std::string_view construct) {
  const Type type = coerce_to_common_type(scope.binder, args, construct);
  require_ordering(scope.binder, type);
  return make_expr(bound::Call{&function}, type, std::move(args));
}

void refuse_new_sets(const Scope& scope, std::size_t sets_before, std::string_view construct) {
  if (scope.set_calls > sets_before) {
    throw SqlError(sqlstate::kFeatureNotSupported, "set-returning functions are not allowed in {}",
                   construct);
  }
}

ExprPtr bind_node(Scope& scope, const ast::SpecialCall& call) {
  using Kind = ast::SpecialCall::Kind;
  if (call.kind == Kind::kGrouping) {
    return bind_grouping_call(scope, call.arguments);
  }
  const std::size_t sets_before = scope.set_calls;
  ExprList args = bind_exprs(scope, call.arguments);
  switch (call.kind) {
    case Kind::kNullIf:
      return null_if_equal(scope.binder, args[0], args[1]);
    case Kind::kGreatest:
      return bind_extreme(scope, std::move(args), syntax_functions().greatest, "GREATEST");
    case Kind::kLeast:
      return bind_extreme(scope, std::move(args), syntax_functions().least, "LEAST");
    default: {
      refuse_new_sets(scope, sets_before, "COALESCE");
      const Type type = coerce_to_common_type(scope.binder, args, "COALESCE");
      return make_expr(bound::Coalesce{}, type, std::move(args));
    }
  }
}

ExprPtr bind_node(Scope& scope, const ast::SessionValue& value) {
  Binder& binder = scope.binder;
  const auto now_as = [&](TypeId id) {
    const Type type = value.precision < 0 ? id : types::with_modifiers(id, {&value.precision, 1});
    return coerce(binder, call_scalar(binder, "now", {}), type, CastContext::kExplicit);
  };
  const std::string_view keyword = value.keyword;
  if (keyword == "current_time") {
    throw unsupported("CURRENT_TIME, whose type is time with time zone,");
  }
  if (keyword == "user" || keyword == "current_role" || keyword == "current_catalog") {
    return call_scalar(binder, keyword == "current_catalog" ? "current_database" : "current_user",
                       {});
  }
  return keyword == "current_timestamp" ? now_as(TypeId::kTimestampTz)
         : keyword == "localtimestamp"  ? now_as(TypeId::kTimestamp)
         : keyword == "current_date"    ? now_as(TypeId::kDate)
         : keyword == "localtime"       ? now_as(TypeId::kTime)
                                        : call_scalar(binder, keyword, {});
}

// Beneath any domains over it.
bool is_array_of_domain(Type type, const catalog::Catalog& catalog) {
  return type.has_domain() &&
         (types::is_array(type.domain) ||
          std::ranges::any_of(catalog::domains_of(type, catalog), [](const catalog::Table* domain) {
            const Type beneath = domain->columns[0].type;
            return beneath.has_domain() && types::is_array(beneath.domain);
          }));
}

// The text of an array of a domain is read as input of that domain, which refuses what is too long.
ExprPtr cast_explicitly(Binder& binder, const ExprPtr& value, Type type) {
  const TypeId from = value->type.id;
  if (is_array_of_domain(type, binder.catalog) && types::may_have_a_length(type.id) &&
      (from == TypeId::kUnknown || types::type_info(from).category == types::Category::kString)) {
    return coerce(binder, coerce(binder, value, type.id, CastContext::kExplicit), type,
                  CastContext::kAssignment);
  }
  return coerce(binder, value, type, CastContext::kExplicit);
}

ExprPtr bind_cast(Scope& scope, const ast::Expr& expr) {
  const ast::Cast& cast = *expr.as<ast::Cast>();
  Binder& binder = scope.binder;
  if (const auto labels = labels_of_stored_literal(cast, binder.catalog)) {
    const Type type = resolve_type(cast.type, binder.catalog, {});
    return make_expr(bound::Constant{read_enum_literal(*labels, type.id, binder.catalog,
                                                       binder.statement.arena)},
                     type);
  }
  const Type type = bind_type(binder, cast.type);
  if (const auto* array = cast.argument->as<ast::ArrayConstructor>();
      array && types::is_array(type.id)) {
    return coerce(binder, bind_array_as(scope, *array, type.base()), type, CastContext::kExplicit);
  }
  const ExprPtr value = bind_expr(scope, *cast.argument);
  if (Recording* recording = scope.binder.recording;
      recording && type.typmod < 0 && !type.has_domain() && recording->literals.contains(value)) {
    recording->literals[value] = &expr;  // The fixed literal brings its own cast.
  }
  return located(value->type.id == TypeId::kUnknown ? cast.argument->offset : -1,
                 [&] { return cast_explicitly(binder, value, type); });
}

// The parser lets through only collations that order by bytes, as all text here does.
ExprPtr bind_node(Scope& scope, const ast::Collate& collate) {
  ExprPtr value = bind_expr(scope, *collate.argument);
  if (value->type.id != TypeId::kUnknown && !types::is_collatable(value->type.id)) {
    throw SqlError(sqlstate::kDatatypeMismatch, "collations are not supported by type {}",
                   type_name(value->type));
  }
  return value;
}

ExprPtr bind_node(Scope& scope, const ast::Case& syntax) {
  Binder& binder = scope.binder;
  const std::size_t sets_before = scope.set_calls;
  SharedOperands operands(binder);
  const ExprPtr subject =
      syntax.argument ? operands.share(settle_type(binder, bind_expr(scope, *syntax.argument)))
                      : nullptr;
  ExprList conditions;
  ExprList results(1);  // ELSE comes first, since PostgreSQL prefers its type.
  for (const ast::Case::When& when : syntax.whens) {
    conditions.push_back(located(when.condition->offset, [&] {
      ExprPtr test = bind_expr(scope, *when.condition);
      return coerce_argument(binder, subject ? call_operator(binder, "=", {subject, test}) : test,
                             TypeId::kBool, "CASE/WHEN");
    }));
    results.push_back(bind_expr(scope, *when.result));
  }
  results.front() =
      syntax.otherwise ? bind_expr(scope, *syntax.otherwise) : null_constant(TypeId::kUnknown);
  refuse_new_sets(scope, sets_before, "CASE");
  const Type type = coerce_to_common_type(binder, results, "CASE");

  ExprList args;
  for (std::size_t i = 0; i < conditions.size(); ++i) {
    args.push_back(conditions[i]);
    args.push_back(results[i + 1]);
  }
  args.push_back(results.front());
  return operands.finish(make_expr(bound::Case{}, type, std::move(args)));
}

ExprPtr bind_node(Scope& /*scope*/, const ast::Default& /*keyword*/) {
  throw SqlError(sqlstate::kSyntaxError, "DEFAULT is not allowed in this context");
}

ExprPtr bind_node(Scope& /*scope*/, const ast::GroupingSet& /*set*/) {
  throw SqlError(sqlstate::kSyntaxError, "a grouping set is not allowed in this context");
}

// IN would give its constants the type of its left side again, so it is written with ANY.
void note_source(Recording& recording, const ExprPtr& value, const ast::Expr& expr) {
  recording.sources[value] = &expr;
  const auto* in = expr.as<ast::InList>();
  const ExprPtr& test = value->as<bound::Not>() ? value->args.front() : value;
  if (in && test->as<bound::InList>() && !types::is_array(test->args.front()->type.id)) {
    const ast::ArrayComparison any{.name = in->negated ? "<>" : "=",
                                   .all = in->negated,
                                   .left = in->left,
                                   .array = ast::make_expr(ast::ArrayConstructor{in->items})};
    std::string text = to_sql(*ast::make_expr(any), recording.substitutions);
    recording.substitutions[&expr] = std::move(text);
  }
}

}  // namespace

ExprPtr bind_expr(Scope& scope, const ast::Expr& expr) {
  const Binder::Nesting nesting = scope.binder.enter_expression();
  const auto dispatch = [&]<typename Node>(const Node& node) {
    if constexpr (std::is_same_v<Node, ast::Literal>) {
      return bind_literal(scope.binder, expr);
    } else if constexpr (std::is_same_v<Node, ast::ColumnRef>) {
      return bind_column(scope, expr).expr;
    } else if constexpr (std::is_same_v<Node, ast::Cast>) {
      return bind_cast(scope, expr);
    } else {
      return bind_node(scope, node);
    }
  };
  ExprPtr value = located(expr.offset, [&] { return std::visit(dispatch, expr.node); });
  if (Recording* recording = scope.binder.recording; recording && recording->shows_casts) {
    note_source(*recording, value, expr);
  } else if (recording != nullptr && recording->notes_types) {
    recording->sources[value] = &expr;
    recording->values[&expr] = value;
  }
  return value;
}

ExprList bind_exprs(Scope& scope, const ast::ExprList& exprs) {
  ExprList result;
  result.reserve(exprs.size());
  for (const ast::ExprPtr& expr : exprs) {
    result.push_back(bind_expr(scope, *expr));
  }
  return result;
}

ExprPtr bind_in_clause(Scope& scope, const ast::Expr& expr, const Clause& clause) {
  const Override in_clause(scope.clause, clause);
  return bind_expr(scope, expr);
}

ExprPtr bind_over_row(Binder& binder, const ast::Expr& expr, const catalog::Table& table,
                      std::string_view clause) {
  Scope scope(binder, nullptr);
  scope.add_table(table, {}, new_table_columns(binder, table));
  return bind_in_clause(scope, expr, {.name = clause, .subqueries = false});
}

ExprPtr bind_without_columns(Scope& scope, const ast::Expr& expr, const Clause& clause) {
  const std::uint64_t uses_before = scope.column_uses;
  ExprPtr value = bind_in_clause(scope, expr, clause);
  if (scope.column_uses > uses_before) {
    throw SqlError(sqlstate::kInvalidColumnReference, "argument of {} must not contain variables",
                   clause.name)
        .at(expr.offset);
  }
  return value;
}

ExprPtr bind_as(Scope& scope, const ast::Expr& expr, TypeId type, std::string_view construct) {
  return located(expr.offset, [&] {
    return coerce_argument(scope.binder, bind_expr(scope, expr), type, construct);
  });
}

ExprPtr bind_condition(Scope& scope, const ast::ExprPtr& condition, const Clause& clause,
                       std::string_view construct) {
  const Override in_clause(scope.clause, clause);
  return condition ? bind_as(scope, *condition, TypeId::kBool, construct) : nullptr;
}

std::vector<bound::OrderedExpr> bind_order(Scope& scope, const std::vector<ast::SortKey>& keys) {
  std::vector<bound::OrderedExpr> order;
  for (const ast::SortKey& key : keys) {
    ExprPtr value = settle_type(scope.binder, bind_expr(scope, *key.expr));
    located(key.expr->offset, [&] { require_ordering(scope.binder, value->type); });
    order.push_back({std::move(value), key.descending, key.nulls_first});
  }
  return order;
}

}  // namespace baton::sql::binding
