#include "sql/plan/node.h"

#include <algorithm>

namespace baton::sql::plan {
namespace {

class ExpressionVisitor {
 public:
  explicit ExpressionVisitor(absl::FunctionRef<void(const Expr&)> visit) : visit_(visit) {}

  void operator()(const TableScan& scan) { each(scan.key_conditions, scan.filter); }
  void operator()(const LookupJoin& join) { (*this)(join.lookup); }
  void operator()(const PastScan& scan) { each(scan.snapshot, scan.arguments); }
  void operator()(const Values& values) { each(values.rows); }
  void operator()(const Project& project) { each(project.lists); }
  void operator()(const ExpandSets& expand) { each(expand.sets->calls); }
  void operator()(const Window& window) { each(window.calls); }
  void operator()(const Limit& limit) { each(limit.count, limit.offset); }
  void operator()(const Lock& lock) { each(lock.recheck.steps); }
  void operator()(const Append& append) {
    if (append.pruning) {
      (*this)(append.pruning->keys);
    }
  }
  void operator()(const Modify& modify) {
    each(modify.change->assignments, modify.recheck.steps);
    each(modify.change->inserted_check, modify.change->updated_check);
    for (const bound::MergeAction& action : modify.change->actions) {
      each(action.condition, action.assignments);
    }
    if (const auto& conflict = modify.change->on_conflict) {
      each(conflict->assignments, conflict->condition);
    }
  }
  template <typename Other>
  void operator()(const Other& step) {
    if constexpr (requires { step.condition; }) {
      one(step.condition);
    }
  }

 private:
  template <typename... Parts>
  void each(const Parts&... parts) {
    (one(parts), ...);
  }
  void one(const ExprPtr& expr) {
    if (expr) {
      visit_(*expr);
    }
  }
  void one(const bound::SetCall& call) { one(call.call); }
  void one(const bound::Assignment& assignment) { one(assignment.value); }
  void one(const bound::WindowCall& call) { each(call.frame.start.offset, call.frame.end.offset); }
  void one(const Recheck::Step& step) {
    std::visit(bound::Overloaded{[&](const NamedExpr& column) { one(column.expr); },
                                 [&](const auto& test) { one(test.condition); }},
               step);
  }
  template <typename T>
  void one(const std::vector<T>& list) {
    for (const T& item : list) {
      one(item);
    }
  }

  absl::FunctionRef<void(const Expr&)> visit_;
};

void find_subqueries(const Expr& expr, absl::FunctionRef<void(const Expr&)> visit) {
  if (expr.as<bound::Subquery>() != nullptr) {
    visit(expr);
  }
  for (const ExprPtr& arg : expr.args) {
    find_subqueries(*arg, visit);
  }
}

}  // namespace

const Node& Either::range_of(const Node& either) {
  const Node& first = either.input();
  return first.as<Sort>() != nullptr ? first.input() : first;
}

bool TableScan::is_lookup() const {
  return index != nullptr && index->unique && prefix.size() == index->parts.size() &&
         std::ranges::none_of(prefix, [](const KeyMatch& match) {
           return match.kind == KeyMatch::Kind::kNull || match.kind == KeyMatch::Kind::kAnything;
         });
}

void for_each_expression(const Node& node, absl::FunctionRef<void(const Expr&)> visit) {
  std::visit(ExpressionVisitor(visit), node.step);
}

bool have_same_steps(const Node& special, const Node& generic) {
  if (generic.as<Either>() != nullptr && special.as<Either>() == nullptr) {
    return have_same_steps(special, generic.input(0)) || have_same_steps(special, generic.input(1));
  }
  const auto access = [](const Node& node) {
    const auto* scan = node.as<TableScan>();
    return scan == nullptr
               ? std::nullopt
               : std::optional(std::tuple(scan->tree(), scan->prefix.size(),
                                          scan->low.value != nullptr, scan->high.value != nullptr));
  };
  return special.step.index() == generic.step.index() && access(special) == access(generic) &&
         std::ranges::equal(special.inputs, generic.inputs,
                            [](const NodePtr& one, const NodePtr& other) {
                              return have_same_steps(*one, *other);
                            });
}

bool has_subquery(const Node& node) {
  bool found = false;
  for_each_subquery(node, [&](const Expr& /*subquery*/) { found = true; });
  return found;
}

void for_each_subquery(const Node& node, absl::FunctionRef<void(const Expr&)> visit) {
  for_each_expression(node, [&](const Expr& expr) { find_subqueries(expr, visit); });
}

}  // namespace baton::sql::plan
