#include "sql/plan/side_effects.h"

#include <absl/container/flat_hash_set.h>

#include <utility>

#include "sql/plan/planner.h"

namespace baton::sql::plan {
namespace {

// What some calls do to the session's state, and whether any two of them could tell their order.
class Effects {
 public:
  Effects(const Node& root, const Plan& plan) : plan_(plan) { add(root); }

  bool interact() const { return interact_; }
  bool any() const { return changes_ || observes_ || !advanced_.empty(); }

 private:
  void add(const Node& node) {
    // VALUES is computed row by row anyway, so its cells count only against other nodes.
    const bool is_in_order = node.as<Values>() != nullptr;
    const std::optional<Effects> others = is_in_order ? std::optional(*this) : std::nullopt;
    for_each_expression(node, [&](const Expr& expr) {
      add(expr, others ? *others : *this, node.as<Filter>() != nullptr);
    });
    for (const NodePtr& input : node.inputs) {
      add(*input);
    }
  }

  void add(const Expr& expr, const Effects& others, bool skips_rows) {
    if (const auto* subquery = expr.as<bound::Subquery>()) {
      add(*plan_.subqueries.at(subquery->query.get()).root);
    } else if (const auto* call = expr.as<bound::Call>()) {
      add(*call->function, expr, others, skips_rows);
    }
    for (const ExprPtr& arg : expr.args) {
      add(*arg, others, skips_rows || expr.as<bound::Call>() == nullptr);
    }
  }

  void add(const types::Function& function, const Expr& call, const Effects& others,
           bool skips_rows) {
    const bool is_volatile = function.volatility == types::Volatility::kVolatile;
    if (!is_volatile && !function.needs_session) {
      return;
    }
    // If only some rows get to a call, lastval() can tell afterwards which sequence came last.
    const bool advances =
        !skips_rows && (function.name == "nextval" || function.name == "next value for");
    if (const auto* sequence = advances ? call.args[0]->as<bound::Constant>() : nullptr) {
      interact_ |= others.changes_ || others.advanced_.contains(sequence->value.as_int());
      advanced_.insert(sequence->value.as_int());
    } else if (is_volatile && function.needs_session) {
      interact_ |= others.any();
      changes_ = true;
    } else {
      interact_ |= others.changes_;
      observes_ = true;
    }
  }

  const Plan& plan_;
  absl::flat_hash_set<std::int64_t> advanced_;  // Sequences, which are apart from each other.
  bool changes_ = false;                        // It may read or change anything.
  bool observes_ = false;                       // As the clock, random() and settings do.
  bool interact_ = false;
};

NodePtr one_row_at_a_time(const NodePtr& input, const Plan& plan) {
  Project project{.row_at_a_time = true};
  project.lists.resize(1);
  for (const ColumnId column : input->columns) {
    project.lists.front().push_back(plan.statement.reference(column));
  }
  return make_node(passing(std::move(project), input));
}

NodePtr paced(const NodePtr& node, const Plan& plan) {
  if (node->as<Either>() != nullptr || !Effects(*node, plan).any()) {
    return node;
  }
  Node result = *node;
  for (NodePtr& input : result.inputs) {
    input = one_row_at_a_time(paced(input, plan), plan);
  }
  return make_node(std::move(result));
}

// Then every row gets to the calls, and no change or lock of the statement comes between two.
bool only_feeds_a_total(const Plan& plan) {
  const Node* node = plan.root.get();
  const auto skip_projections = [&] {
    while (node->as<Project>() != nullptr) {
      node = &node->input(0);
    }
  };
  skip_projections();
  const auto* total = node->as<Aggregate>();
  if (total == nullptr || !total->keys.empty() || !plan.written_tables.empty() ||
      !plan.subqueries.empty()) {
    return false;
  }
  node = &node->input(0);
  skip_projections();
  return !Effects(*node, plan).any();
}

}  // namespace

void keep_calls_in_order(Plan& plan) {
  const bool interact = Effects(*plan.root, plan).interact();
  plan.has_calls_in_order = plan.statement.calls_volatile_routine || interact;
  if (plan.has_calls_in_order && (interact || !only_feeds_a_total(plan))) {
    plan.root = paced(plan.root, plan);
    for (auto& [query, subquery] : plan.subqueries) {
      subquery.root = paced(subquery.root, plan);
    }
  }
}

}  // namespace baton::sql::plan
