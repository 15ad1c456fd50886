#include "sql/bound/walk.h"

#include <functional>
#include <utility>

namespace baton::sql::bound {
namespace {

template <typename Node, typename Visit>
void visit_inputs(Node& node, const Visit& visit) {
  std::visit(
      [&]<typename Op>(Op& op) {
        using Kind = std::remove_const_t<Op>;
        if constexpr (std::is_same_v<Kind, With>) {
          for (auto& cte : op.ctes) {
            visit(cte.query.rel);
          }
          visit(op.input);
        } else if constexpr (std::is_same_v<Kind, Join>) {
          visit(op.left);
          visit(op.right);
        } else if constexpr (std::is_same_v<Kind, SetOperation>) {
          visit(op.left.rel);
          visit(op.right.rel);
        } else if constexpr (std::is_same_v<Kind, Recursive>) {
          visit(op.start.rel);
          visit(op.step.rel);
        } else if constexpr (requires { op.input; }) {
          visit(op.input);
        }
      },
      node);
}

template <typename Node, typename Visit>
void visit_expressions(Node& node, const Visit& visit) {
  const auto one = [&](auto& expr, bool is_condition = false) {
    if (expr) {
      visit(expr, is_condition);
    }
  };
  const auto each = [&](auto& list, auto member) {
    for (auto& item : list) {
      one(std::invoke(member, item));
    }
  };
  std::visit(
      [&]<typename Op>(Op& op) {
        using Kind = std::remove_const_t<Op>;
        if constexpr (std::is_same_v<Kind, Values>) {
          for (auto& row : op.rows) {
            each(row, std::identity());
          }
        } else if constexpr (std::is_same_v<Kind, ExpandSets>) {
          each(op.calls, &SetCall::call);
        } else if constexpr (std::is_same_v<Kind, Filter> || std::is_same_v<Kind, Join>) {
          one(op.condition, true);
        } else if constexpr (std::is_same_v<Kind, Compute>) {
          each(op.columns, &NamedExpr::expr);
        } else if constexpr (std::is_same_v<Kind, Aggregate>) {
          each(op.keys, &NamedExpr::expr);
          for (auto& call : op.calls) {
            each(call.args, std::identity());
            each(call.order, &OrderedExpr::expr);
            one(call.filter, true);
          }
        } else if constexpr (std::is_same_v<Kind, Window>) {
          for (auto& call : op.calls) {
            each(call.args, std::identity());
            one(call.filter, true);
            for (auto* edge : {&call.frame.start, &call.frame.end}) {
              one(edge->offset);
              one(edge->range_key);
            }
          }
        } else if constexpr (std::is_same_v<Kind, Limit>) {
          one(op.count);
          one(op.offset);
        } else if constexpr (std::is_same_v<Kind, Modify>) {
          each(op.assignments, &Assignment::value);
          one(op.inserted_check);
          one(op.updated_check);
          for (auto& action : op.actions) {
            one(action.condition, true);
            each(action.assignments, &Assignment::value);
          }
          if (op.on_conflict) {
            each(op.on_conflict->assignments, &Assignment::value);
            one(op.on_conflict->condition, true);
            one(op.on_conflict->index_condition, true);
          }
        }
      },
      node);
}

// Adds what one operator itself reads and defines.
class OperatorUsage {
 public:
  explicit OperatorUsage(Usage& usage) : usage_(usage) {}

  void operator()(const Scan& op) {
    define(op.columns);
    define(op.row);
  }
  void operator()(const Values& op) {
    define(op.columns);
    for (const auto& row : op.rows) {
      read(row);
    }
  }
  void operator()(const ExpandSets& op) {
    for (const SetCall& call : op.calls) {
      read(call.call);
      define(call.columns);
    }
    if (op.ordinality) {
      define(*op.ordinality);
    }
  }
  void operator()(const Filter& op) { read(op.condition); }
  void operator()(const Compute& op) { compute(op.columns); }
  void operator()(const Join& op) { read(op.condition); }
  void operator()(const Aggregate& op) {
    compute(op.keys);
    for (const AggregateCall& call : op.calls) {
      define(call.id);
      read(call.args);
      read(call.filter);
      for (const OrderedExpr& key : call.order) {
        read(key.expr);
      }
    }
    for (const GroupingCall& grouping : op.groupings) {
      define(grouping.id);
    }
  }
  void operator()(const Window& op) {
    usage_.read.add(op.partition);
    read(op.order);
    for (const WindowCall& call : op.calls) {
      define(call.id);
      read(call.args);
      read(call.filter);
      for (const FrameBound* edge : {&call.frame.start, &call.frame.end}) {
        read(edge->offset);
        read(edge->range_key);
      }
    }
  }
  void operator()(const Sort& op) { read(op.keys); }
  void operator()(const Distinct& op) { usage_.read.add(op.keys); }
  void operator()(const Limit& op) {
    read(op.count);
    read(op.offset);
    usage_.read.add(op.ties);
  }
  void operator()(const Lock& /*op*/) { usage_.is_volatile = true; }
  void operator()(const SetOperation& op) { combine(op.left, op.right, op.columns); }
  void operator()(const Recursive& op) { combine(op.start, op.step, op.columns); }
  void operator()(const With& op) {
    for (const Cte& cte : op.ctes) {
      usage_.read.add(cte.query.columns);
    }
  }
  void operator()(const CteScan& op) {
    usage_.cte_scans.push_back(op.cte);
    define(op.columns);
  }
  void operator()(const Modify& op) {
    usage_.is_volatile = usage_.modifies = true;
    define(op.result);
    read(op.assignments);
    read(op.inserted_check);
    read(op.updated_check);
    for (const MergeAction& action : op.actions) {
      read(action.condition);
      read(action.assignments);
    }
    if (op.on_conflict) {
      define(op.on_conflict->existing);
      read(op.on_conflict->assignments);
      read(op.on_conflict->condition);
    }
  }
  void operator()(const ExternalRows& op) { define(op.columns); }

 private:
  void read(const ExprPtr& expr) {
    if (expr) {
      usage_.add(*expr);
    }
  }
  void read(const SortKey& key) { usage_.read.add(key.column); }
  void read(const Assignment& assignment) { read(assignment.value); }
  template <typename T>
  void read(const std::vector<T>& list) {
    for (const T& item : list) {
      read(item);
    }
  }
  template <typename Ids>
  void define(const Ids& ids) {
    usage_.defined.add(ids);
  }
  void compute(const std::vector<NamedExpr>& columns) {
    for (const NamedExpr& column : columns) {
      define(column.id);
      read(column.expr);
    }
  }
  void combine(const Query& first, const Query& second, const std::vector<ColumnId>& columns) {
    usage_.read.add(first.columns);
    usage_.read.add(second.columns);
    define(columns);
  }

  Usage& usage_;
};

void add_subquery(const Subquery& subquery, Usage& usage) {
  Usage inner = usage_of(*subquery.query);
  if (subquery.kind == SubqueryKind::kScalar || subquery.kind == SubqueryKind::kArray) {
    inner.read.add(subquery.result);
  }
  usage.read.add(inner.read);
  usage.defined.add(inner.defined);
  usage.cte_scans.insert(usage.cte_scans.end(), inner.cte_scans.begin(), inner.cte_scans.end());
  usage.has_subquery = true;
  usage.is_volatile |= inner.is_volatile && !inner.free().empty();
}

}  // namespace

void for_each_input(const Rel& rel, absl::FunctionRef<void(const RelPtr&)> visit) {
  visit_inputs(rel.node, visit);
}

RelPtr map_inputs(const RelPtr& rel, absl::FunctionRef<RelPtr(const RelPtr&)> change) {
  absl::InlinedVector<RelPtr, 2> inputs;
  bool changed = false;
  for_each_input(
      *rel, [&](const RelPtr& input) { changed |= inputs.emplace_back(change(input)) != input; });
  if (!changed) {
    return rel;
  }
  RelNode node = rel->node;
  std::size_t next = 0;
  visit_inputs(node, [&](RelPtr& input) { input = std::move(inputs[next++]); });
  return make_rel(std::move(node));
}

RelPtr map_expressions(const RelPtr& rel, absl::FunctionRef<ExprPtr(const ExprPtr&, bool)> change) {
  std::vector<std::pair<std::size_t, ExprPtr>> changes;
  std::size_t place = 0;
  visit_expressions(rel->node, [&](const ExprPtr& expr, bool is_condition) {
    if (ExprPtr result = change(expr, is_condition); result != expr) {
      changes.emplace_back(place, std::move(result));
    }
    ++place;
  });
  if (changes.empty()) {
    return rel;
  }
  RelNode node = rel->node;
  auto next = changes.begin();
  place = 0;
  visit_expressions(node, [&](ExprPtr& expr, bool /*is_condition*/) {
    if (next != changes.end() && next->first == place++) {
      expr = std::move((next++)->second);
    }
  });
  return make_rel(std::move(node));
}

void Usage::add(const Expr& expr) {
  std::visit(Overloaded{
                 [&](const ColumnRef& column) { read.add(column.id); },
                 [&](const Call& call) {
                   is_volatile |= call.function->volatility == types::Volatility::kVolatile;
                 },
                 [&](const Let& let) { defined.add(let.name); },
                 [&](const Subquery& subquery) { add_subquery(subquery, *this); },
                 [](const auto& /*other*/) {},
             },
             expr.node);
  for (const ExprPtr& arg : expr.args) {
    add(*arg);
  }
}

void Usage::add(const Rel& rel) {
  std::visit(OperatorUsage(*this), rel.node);
  for_each_input(rel, [&](const RelPtr& input) { add(*input); });
  if (const auto* with = rel.as<With>()) {
    for (const Cte& cte : with->ctes) {
      std::erase(cte_scans, cte.id);
    }
  } else if (const auto* recursive = rel.as<Recursive>()) {
    std::erase(cte_scans, recursive->id);
  }
}

}  // namespace baton::sql::bound
