#include "sql/bind/inlining.h"

#include <algorithm>

#include "catalog/misfit_index.h"
#include "catalog/named_objects.h"
#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/routine_call.h"
#include "sql/parse/parse.h"
#include "types/record.h"

namespace baton::sql::binding {
namespace {

using catalog::Routine;
using types::Volatility;

// These bound what a statement can grow to.
constexpr std::size_t kLongestBody = 2000;
constexpr std::size_t kMostCalls = 64;
constexpr std::size_t kDeepestNesting = 4;
constexpr int kLargestRepeatedArgument = 8;

// A call checks domains, and carries rows over schema changes.
bool is_plain(Type type) {
  return !type.has_domain() && !types::is_polymorphic(type.id) && !types::holds_rows(type.id) &&
         type.id != TypeId::kRecord && type.id != TypeId::kVoid && type.id != TypeId::kTrigger;
}

// An index or a partition key is found by the call.
bool is_in_a_key(const catalog::Catalog& catalog, catalog::Oid routine) {
  const auto has_it = [&](const catalog::Index& index) {
    return std::ranges::count(catalog::objects_used_by(index), routine) != 0;
  };
  return std::ranges::any_of(catalog.users_of(routine), [&](catalog::Oid user) {
    const catalog::Table* table = catalog.find_table(user);
    return table != nullptr && (table->partitioning || std::ranges::any_of(table->indexes, has_it));
  });
}

bool may_be_inlined(const Binder& binder, const Routine& routine) {
  return postgresql_would_inline(routine) && routine.body.size() <= kLongestBody &&
         is_plain(routine.result) &&
         std::ranges::all_of(routine.parameters,
                             [](const auto& each) { return is_plain(each.type); }) &&
         // A view's reader may lack the right to a function in a part that it leaves out.
         (!binder.is_in_stored_text() || !binder.catalog.rights().access(routine.oid).acl) &&
         !is_in_a_key(binder.catalog, routine.oid);
}

ExprPtr bind_body(Binder& binder, const Routine& routine, const ast::Expr& body,
                  const ExprList& args, bool inlines) {
  Scope scope(binder, nullptr);
  RangeEntry names{.kind = RangeEntry::Kind::kSubquery, .name = routine.name};
  const auto passed = routine.passed_parameters();
  for (std::size_t i = 0; i < args.size(); ++i) {
    names.columns.push_back({.name = passed[i]->name, .merged = args[i]});
  }
  scope.add_entry(std::move(names));
  const Override own_arguments(binder.inlining.arguments, &args);
  const Override<Variables*> own_variables(binder.variables, nullptr);
  const Override own_path(binder.search_path, binder.inlining.search_path);
  const Override as_caller(binder.inside_view, catalog::kNoOid);
  const Override deeper(binder.inlining.depth, binder.inlining.depth + 1);
  return coerce(binder, bind_in_clause(scope, body, {.subqueries = false, .inlines = inlines}),
                routine.result.id, CastContext::kAssignment);
}

// Counts shared parts each time, up to a little past `most`.
int count_nodes(const bound::Expr& expr, int most,
                const std::function<bool(const bound::Expr&)>& test) {
  int count = 0;
  any_node(expr, [&](const bound::Expr& each) { return test(each) && ++count > most; });
  return count;
}

bool is_argument(const bound::Expr& expr, std::size_t place) {
  const auto* parameter = expr.as<bound::Parameter>();
  return parameter != nullptr && parameter->index == place;
}

// Whether it is NULL whenever that argument is.
bool is_strict_in(const bound::Expr& expr, std::size_t place) {
  const auto* call = expr.as<bound::Call>();
  return is_argument(expr, place) ||
         (((call != nullptr && call->function->strict) || expr.as<bound::Not>() != nullptr) &&
          std::ranges::any_of(expr.args,
                              [&](const ExprPtr& arg) { return is_strict_in(*arg, place); }));
}

// Binds the body in a statement of its own, so that one that does not qualify leaves no trace.
bool passes_trial(const Binder& binder, const Routine& routine, const ast::Expr& body,
                  const ExprList& args) try {
  Binder trial({binder.catalog, binder.inlining.search_path, binder.session});
  ExprList places;
  for (const ExprPtr& arg : args) {
    places.push_back(
        make_expr(bound::Parameter{static_cast<std::uint32_t>(places.size())}, arg->type.id));
  }
  const ExprPtr value = bind_body(trial, routine, body, places, false);
  if (trial.statement.reads_session ||
      declared_volatility(*value, binder.catalog) >
          (routine.volatility == 'i' ? Volatility::kImmutable : Volatility::kStable)) {
    return false;
  }
  for (std::size_t i = 0; i < args.size(); ++i) {
    const bool is_repeated =
        count_nodes(*value, 1, [&](const bound::Expr& each) { return is_argument(each, i); }) > 1;
    if ((routine.strict && !is_strict_in(*value, i)) ||
        (is_repeated && count_nodes(*args[i], kLargestRepeatedArgument, [](const bound::Expr&) {
                          return true;
                        }) > kLargestRepeatedArgument)) {
      return false;
    }
  }
  return true;
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return false;  // The call will say so, if it is ever made.
}

ast::QueryPtr only_query_of(const Routine& routine) try {
  auto statements = parse(routine.body);
  auto* query = statements.size() == 1 ? std::get_if<ast::QueryPtr>(&statements[0].node) : nullptr;
  return query != nullptr ? std::move(*query) : nullptr;
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return nullptr;
}

}  // namespace

const ast::Expr* only_expression_of(const ast::Query& query) {
  const auto* select = query.as<ast::Select>();
  if (select == nullptr || select->targets.size() != 1 || !select->from.empty() || select->where ||
      select->having || !select->group_by.empty() || !select->distinct_on.empty() ||
      !query.with.empty() || !query.order_by.empty() || query.limit || query.offset) {
    return nullptr;
  }
  const ast::Expr& expr = *select->targets[0].expr;
  const auto* column = expr.as<ast::ColumnRef>();
  return column != nullptr && column->star ? nullptr : &expr;
}

bool postgresql_would_inline(const Routine& routine) {
  return routine.language == Routine::Language::kSql && !routine.security_definer &&
         !routine.returns_set && !routine.is_procedure && !routine.aggregation &&
         routine.settings.empty();
}

ExprPtr inline_call(Scope& scope, const Routine& routine, const ExprList& args) {
  Binder& binder = scope.binder;
  const auto may_be_moved = [&](const ExprPtr& arg) {
    return !arg->type.has_domain() && volatility_of(*arg) != Volatility::kVolatile &&
           !any_node(*arg, [](const bound::Expr& each) { return each.as<bound::Subquery>(); });
  };
  if (!(scope.clause.inlines || scope.in_aggregate) || binder.recording != nullptr ||
      !binder.will_run || binder.inlining.routines.size() >= kMostCalls ||
      binder.inlining.depth >= kDeepestNesting || !may_be_inlined(binder, routine) ||
      !std::ranges::all_of(args, may_be_moved)) {
    return nullptr;
  }
  ast::QueryPtr query = only_query_of(routine);
  const ast::Expr* body = query ? only_expression_of(*query) : nullptr;
  if (body == nullptr || !passes_trial(binder, routine, *body, args)) {
    return nullptr;
  }
  binder.view_queries.push_back(std::move(query));
  binder.inlining.routines.push_back(&routine);
  return bind_body(binder, routine, *body, args, true);
}

}  // namespace baton::sql::binding
