#include "sql/plan/parallel_rules.h"

#include <algorithm>

namespace baton::sql::plan {
namespace {

const SubqueryPlan& plan_of(const Expr& subquery, const Plan& plan) {
  return plan.subqueries.at(subquery.as<bound::Subquery>()->query.get());
}

// Reading or printing a regclass and its kin asks the session, and a record may hold one.
bool may_name_objects(types::Type type) {
  const types::TypeId id = types::is_array(type.id) ? types::element_of(type.id) : type.id;
  return types::is_record(id) || types::is_object_id(id);
}

bool has_enum(types::Type type) { return types::enum_of(type.id) != types::TypeId::kInvalid; }

// So does reading or printing an enum, which a comparison never does.
bool may_need_labels(const Expr& expr, const types::Function& function) {
  return function.comparison == types::Comparison::kNone &&
         (has_enum(expr.type) ||
          std::ranges::any_of(expr.args, [](const ExprPtr& arg) { return has_enum(arg->type); }));
}

bool may_print_enum(const Node& node, const Plan& plan) {
  const auto is_json = [&](ColumnId id) {
    const types::TypeId type = plan.statement.type_of(id).id;
    return type == types::TypeId::kJson || type == types::TypeId::kJsonb;
  };
  return std::ranges::any_of(node.input().columns,
                             [&](ColumnId id) { return has_enum(plan.statement.type_of(id)); }) &&
         std::ranges::any_of(node.columns, is_json);
}

bool is_portable(const types::Function& function) {
  return function.volatility != types::Volatility::kVolatile && !function.needs_session;
}

bool is_portable(const Expr& expr, const Plan& plan) {
  const auto* call = expr.as<bound::Call>();
  const auto* compare = expr.as<bound::ArrayCompare>();
  if (may_name_objects(expr.type) ||
      (call != nullptr &&
       (!is_portable(*call->function) || may_need_labels(expr, *call->function))) ||
      (compare != nullptr && !is_portable(*compare->op))) {
    return false;
  }
  if (expr.as<bound::Subquery>() != nullptr) {
    // Cores share a subquery with no outer reference under a lock, which they cannot take twice.
    const bool nests = !expr.args.empty() && usage_of(*expr.args[0]).has_subquery;
    const SubqueryPlan& subquery = plan_of(expr, plan);
    if (nests || (subquery.exists_test && !is_portable(*subquery.exists_test, plan)) ||
        !subquery.repeatable || !is_portable_tree(*subquery.root, plan)) {
      return false;
    }
  }
  return std::ranges::all_of(expr.args,
                             [&](const ExprPtr& arg) { return is_portable(*arg, plan); });
}

bool merges(const AggregateCall& call) {
  return call.function->aggregate.merge != nullptr && (call.distinct || call.order.empty());
}

}  // namespace

bool is_portable(const Node& node, const Plan& plan) {
  bool portable = true;
  if (node.as<Aggregate>() != nullptr || node.as<Window>() != nullptr) {
    portable =
        !may_print_enum(node, plan) && std::ranges::none_of(node.input().columns, [&](ColumnId id) {
          return may_name_objects(plan.statement.type_of(id));
        });
  }
  for_each_expression(node,
                      [&](const Expr& expr) { portable = portable && is_portable(expr, plan); });
  return portable;
}

bool is_portable_tree(const Node& node, const Plan& plan) {
  const bool stays = node.as<VirtualScan>() != nullptr || node.as<ExternalRows>() != nullptr ||
                     node.as<CteScan>() != nullptr || node.as<Lock>() != nullptr ||
                     node.as<Modify>() != nullptr || node.as<PastScan>() != nullptr;
  return !stays && is_portable(node, plan) &&
         std::ranges::all_of(node.inputs,
                             [&](const NodePtr& input) { return is_portable_tree(*input, plan); });
}

std::optional<std::vector<ColumnId>> merge_condition(const Aggregate& aggregate) {
  std::vector<ColumnId> distinct;
  for (const AggregateCall& call : aggregate.calls) {
    if (!merges(call) || (call.distinct && !distinct.empty() && distinct != call.args)) {
      return std::nullopt;
    }
    distinct = call.distinct ? call.args : distinct;
  }
  return distinct;
}

std::optional<std::vector<SortKey>> shared_order(const Aggregate& aggregate) {
  std::optional<std::vector<SortKey>> order;
  for (const AggregateCall& call : aggregate.calls) {
    if (!merges(call) && (call.order.empty() || !aggregate.keys.empty())) {
      return std::nullopt;
    }
    if (!merges(call) && !order) {
      order = call.order;
    }
  }
  return order;
}

double work_of(const Node& node, const Plan& plan) {
  double work = node.estimate.total;
  for (const NodePtr& input : node.inputs) {
    const double share = std::min(1.0, node.estimate.total / std::max(1.0, input->estimate.total));
    work += (work_of(*input, plan) - input->estimate.total) * share;
  }
  const double rows = (node.as<Filter>() != nullptr ? node.input() : node).estimate.rows;
  for_each_subquery(node, [&](const Expr& expr) {
    const SubqueryPlan& subquery = plan_of(expr, plan);
    work += subquery.outer_references.empty() ? 0 : rows * subquery.root->estimate.total;
  });
  return work;
}

}  // namespace baton::sql::plan
