#include "sql/bind/inlining.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <algorithm>

#include "catalog/misfit_index.h"
#include "catalog/named_objects.h"
#include "catalog/routine_reach.h"
#include "catalog/virtual_table.h"
#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/query.h"
#include "sql/bind/routine_call.h"
#include "sql/bind/syntax_functions.h"
#include "sql/bound/routine_call.h"
#include "sql/bound/walk.h"
#include "sql/parse/parse.h"
#include "types/record.h"

namespace baton::sql::binding {
namespace {

using catalog::Routine;
using types::Volatility;

// These bound what a statement can grow to.
constexpr std::size_t kLongestBody = 8000;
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

bool runs_as_its_caller(const Routine& routine) {
  return routine.language == Routine::Language::kSql && !routine.security_definer &&
         !routine.is_procedure && !routine.aggregation && routine.settings.empty();
}

bool may_be_inlined(const Binder& binder, const Routine& routine, const ExprList& args) {
  const auto may_be_passed = [](const catalog::RoutineParameter& each) {
    return is_plain(each.type) || (types::is_row_type(each.type.id) && !each.type.has_domain());
  };
  const auto may_be_moved = [&](const ExprPtr& arg) {
    return !arg->type.has_domain() && volatility_of(*arg) != Volatility::kVolatile &&
           !any_node(*arg, [](const bound::Expr& each) { return each.as<bound::Subquery>(); });
  };
  return binder.recording == nullptr && binder.will_run &&
         binder.inlining.routines.size() < kMostCalls && binder.inlining.depth < kDeepestNesting &&
         runs_as_its_caller(routine) && routine.body.size() <= kLongestBody &&
         std::ranges::all_of(routine.parameters, may_be_passed) &&
         std::ranges::all_of(args, may_be_moved) &&
         // A view's reader may lack the right to a function in a part that it leaves out.
         (!binder.is_in_stored_text() || !binder.catalog.rights().access(routine.oid).acl) &&
         !is_in_a_key(binder.catalog, routine.oid);
}

// While it lives, the binder reads names as the routine's body does.
class InBody final : Variables {
 public:
  InBody(Binder& binder, const Routine& routine, const ExprList& args)
      : routine_(routine),
        args_(args),
        variables_(binder.variables, this),
        path_(binder.search_path, binder.inlining.search_path),
        view_(binder.inside_view, catalog::kNoOid),
        depth_(binder.inlining.depth, binder.inlining.depth + 1) {}

 private:
  Precedence precedence() const override { return Precedence::kColumn; }
  bool has(std::span<const std::string> path) const override { return find(path).parts != 0; }
  Use use(std::span<const std::string> path) override { return find(path); }
  const catalog::Table* find_table(std::string_view /*name*/) const override { return nullptr; }

  Use find(std::span<const std::string> path) const {
    const auto passed = routine_.passed_parameters();
    for (std::size_t parts = path.size() > 1 && path[0] == routine_.name ? 2 : 1;
         parts > 0 && !path.empty(); --parts) {
      for (std::size_t i = 0; i < args_.size(); ++i) {
        if (path[parts - 1] == passed[i]->name || path[parts - 1] == fmt::format("${}", i + 1)) {
          return {.parts = parts, .type = args_[i]->type, .argument = args_[i]};
        }
      }
    }
    return {};
  }

  const Routine& routine_;
  const ExprList& args_;
  const Override<Variables*> variables_;
  const Override<catalog::SearchPath> path_;
  const Override<catalog::Oid> view_;
  const Override<std::size_t> depth_;
};

ExprPtr bind_value(Binder& binder, const Routine& routine, const ast::Expr& body,
                   const ExprList& args) {
  const InBody inside(binder, routine, args);
  Scope scope(binder, nullptr);
  return coerce(binder, bind_in_clause(scope, body, {.subqueries = false, .inlines = true}),
                routine.result.id, CastContext::kAssignment);
}

// Its columns have those types. It has none unless the body gives one plain value for each.
BoundQuery bind_rows(Binder& binder, const Routine& routine, const ast::Query& body,
                     const ExprList& args, std::span<const Type> types) {
  const InBody inside(binder, routine, args);
  BoundQuery query = bind_query(binder, nullptr, body);
  if (query.columns.size() != types.size() ||
      std::ranges::any_of(query.columns, [](const NamedValue& each) {
        return types::is_record(each.expr->type.id);
      })) {
    return {};
  }
  for (std::size_t i = 0; i < types.size(); ++i) {
    query.columns[i].expr =
        coerce(binder, query.columns[i].expr, types[i], CastContext::kAssignment);
  }
  return query;
}

// Counts shared parts each time, up to a little past `most`.
int count_nodes(const bound::Expr& expr, int most,
                const std::function<bool(const bound::Expr&)>& test) {
  int count = 0;
  any_node(expr, [&](const bound::Expr& each) { return test(each) && ++count > most; });
  return count;
}

// The fields of a row that is made in place are taken straight from their columns.
bool may_be_repeated(const ExprPtr& arg) {
  const auto* call = arg->as<bound::Call>();
  return call != nullptr && call->function == &syntax_functions().row
             ? std::ranges::all_of(arg->args, may_be_repeated)
             : count_nodes(*arg, kLargestRepeatedArgument,
                           [](const bound::Expr&) { return true; }) <= kLargestRepeatedArgument;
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

// Lets `test` bind the body in a statement of its own, with parameters for the arguments, so that
// one that does not qualify leaves no trace.
bool passes_trial(const Binder& binder, const ExprList& args,
                  absl::FunctionRef<bool(Binder&, const ExprList&)> test) try {
  Binder trial({binder.catalog, binder.inlining.search_path, binder.session});
  trial.inlining.depth = kDeepestNesting;
  ExprList places;
  for (const ExprPtr& arg : args) {
    places.push_back(
        make_expr(bound::Parameter{static_cast<std::uint32_t>(places.size())}, arg->type.id));
  }
  return test(trial, places) && !trial.statement.reads_session;
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return false;  // The call will say so, if it is ever made.
}

// The statement needs a merged body's rights even if planning leaves that part out. A call would
// need them only if it were made.
bool role_may_read(Binder& binder, std::span<const catalog::Need> needs) {
  const auto* session = dynamic_cast<const catalog::SessionFacts*>(binder.session.host);
  if (session == nullptr || needs.empty()) {
    return true;
  }
  binder.statement.bound_for = session->current_role();
  return std::ranges::all_of(needs, [&](const catalog::Need& need) {
    return need.through_view != catalog::kNoOid || session->authority().meets(need);
  });
}

// Those make NULL whatever equals a key, and two arguments may be equal.
bool may_have_grouping_sets(const Routine& routine) {
  return std::ranges::any_of(std::array{"rollup", "cube", "grouping"},
                             [&](const char* word) { return catalog::mentions(routine, word); });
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
  return runs_as_its_caller(routine) && !routine.returns_set;
}

ExprPtr inline_call(Scope& scope, const Routine& routine, const ExprList& args) {
  Binder& binder = scope.binder;
  if (!scope.clause.inlines || routine.returns_set || !is_plain(routine.result) ||
      !may_be_inlined(binder, routine, args)) {
    return nullptr;
  }
  ast::QueryPtr query = only_query_of(routine);
  const ast::Expr* body = query ? only_expression_of(*query) : nullptr;
  const auto qualifies = [&](Binder& trial, const ExprList& places) {
    const ExprPtr value = bind_value(trial, routine, *body, places);
    for (std::size_t i = 0; i < args.size(); ++i) {
      const auto is_it = [&](const bound::Expr& each) { return is_argument(each, i); };
      if ((routine.strict && !is_strict_in(*value, i)) ||
          (count_nodes(*value, 1, is_it) > 1 && !may_be_repeated(args[i]))) {
        return false;
      }
    }
    return declared_volatility(*value, binder.catalog) <=
           (routine.volatility == 'i' ? Volatility::kImmutable : Volatility::kStable);
  };
  if (body == nullptr || !passes_trial(binder, args, qualifies)) {
    return nullptr;
  }
  binder.view_queries.push_back(std::move(query));
  binder.inlining.routines.push_back(&routine);
  return bind_value(binder, routine, *body, args);
}

RelPtr inline_rows(Binder& binder, const bound::SetCall& set) {
  const Routine* routine = binder.catalog.find_routine(bound::called_routine(*set.call));
  if (routine == nullptr || !routine->returns_set || routine->is_volatile() || routine->strict ||
      routine->returns_nothing() || set.columns.empty()) {
    return nullptr;
  }
  const ExprList args(set.call->args.begin() + bound::kHiddenRoutineArguments,
                      set.call->args.end());
  // The body's scopes know nothing of an enclosing row, and may use an argument for every row.
  const auto is_fixed = [](const ExprPtr& arg) {
    return !reads_columns(*arg) && !any_node(*arg, bound::called_routine) && may_be_repeated(arg);
  };
  std::vector<Type> types;
  types.reserve(set.columns.size());
  for (const ColumnId id : set.columns) {
    types.push_back(binder.statement.type_of(id));
  }
  if (!may_be_inlined(binder, *routine, args) || !std::ranges::all_of(args, is_fixed) ||
      !std::ranges::all_of(types, is_plain) || may_have_grouping_sets(*routine)) {
    return nullptr;
  }
  ast::QueryPtr body = only_query_of(*routine);
  const auto only_reads = [&](Binder& trial, const ExprList& places) {
    const RelPtr rel = bind_rows(trial, *routine, *body, places, types).rel;
    return rel && !bound::usage_of(*rel).is_volatile && trial.unpopulated == nullptr &&
           std::ranges::all_of(
               trial.statement.needs,
               [](const catalog::Need& each) { return each.privilege == catalog::kSelect; }) &&
           role_may_read(binder, trial.statement.needs);
  };
  if (!body || !passes_trial(binder, args, only_reads)) {
    return nullptr;
  }
  binder.inlining.routines.push_back(routine);
  const BoundQuery rows =
      bind_rows(binder, *routine, *binder.view_queries.emplace_back(std::move(body)), args, types);
  bound::Compute named{rows.rel};
  for (const ColumnId id : set.columns) {
    named.columns.push_back({id, rows.columns[named.columns.size()].expr});
  }
  return make_rel(std::move(named));
}

}  // namespace baton::sql::binding
