#include "sql/plan/side_effects.h"

#include <absl/container/flat_hash_set.h>

#include <utility>

#include "catalog/routine_reach.h"
#include "sql/bound/routine_call.h"
#include "sql/plan/planner.h"

namespace baton::sql::plan {
namespace {

// What a plan changes, and what it calls.
struct Contents {
  explicit Contents(const Plan& plan) {
    add(*plan.root);
    for (const auto& [query, subquery] : plan.subqueries) {
      add(*subquery.root);
    }
  }

  void add(const Node& node) {
    if (const auto* modify = node.as<Modify>()) {
      std::ranges::move(writers_of(*modify->change), std::back_inserter(writers));
      ++changes;
    }
    for_each_expression(node, [&](const Expr& expr) { add(expr); });
    for (const NodePtr& input : node.inputs) {
      add(*input);
    }
  }

  void add(const Expr& expr) {
    if (const auto* call = expr.as<bound::Call>()) {
      has_volatile_call |= call->function->volatility == types::Volatility::kVolatile;
      consumes_changes |= plan::consumes_changes(expr);
      for (const catalog::Oid oid : {bound::called_routine(expr), types::object_of(expr.type.id),
                                     types::object_of(expr.type.domain)}) {
        if (oid != catalog::kNoOid && std::ranges::count(objects, oid) == 0) {
          objects.push_back(oid);
        }
      }
    }
    for (const ExprPtr& arg : expr.args) {
      add(*arg);
    }
  }

  std::vector<catalog::RowChanges> writers;
  std::size_t changes = 0;
  std::vector<catalog::Oid> objects;  // Users' functions, and the types of the values it makes.
  bool has_volatile_call = false;
  bool consumes_changes = false;
};

// What has effects besides the volatile calls.
struct Suspects {
  bool routines = false;  // The stable ones.
  bool changes = false;
};

// What some calls do to the session's state, and whether any two of them could tell their order.
class Effects {
 public:
  Effects(const Node& root, const Plan& plan, Suspects suspects)
      : plan_(plan), suspects_(suspects) {
    add(root);
  }

  bool interact() const { return interact_; }
  bool any() const { return changes_ || observes_ || !advanced_.empty(); }

 private:
  void add(const Node& node) {
    changes_ |= suspects_.changes && node.as<Modify>() != nullptr;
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
    const bool is_volatile = function.volatility == types::Volatility::kVolatile ||
                             (suspects_.routines && bound::called_routine(call) != catalog::kNoOid);
    if (function.volatility == types::Volatility::kImmutable && !function.needs_session) {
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
  const Suspects suspects_;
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

NodePtr paced(const NodePtr& node, const Plan& plan, Suspects suspects) {
  if (node->as<Either>() != nullptr || !Effects(*node, plan, suspects).any()) {
    return node;
  }
  Node result = *node;
  for (NodePtr& input : result.inputs) {
    input = one_row_at_a_time(paced(input, plan, suspects), plan);
  }
  return make_node(std::move(result));
}

// Then every row gets to the calls, and no change or lock of the statement comes between two.
bool only_feeds_a_total(const Plan& plan, Suspects suspects) {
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
  return !Effects(*node, plan, suspects).any();
}

}  // namespace

bool consumes_changes(const Expr& expr) {
  const auto* call = expr.as<bound::Call>();
  return call != nullptr && call->function->name == "pg_logical_slot_get_binary_changes";
}

void allow_for_side_effects(Plan& plan) {
  const catalog::Catalog& catalog = *plan.catalog;
  const bound::Statement& statement = plan.statement;
  const Contents contents(plan);
  if (contents.changes != 0) {
    plan.writes = {catalog, contents.writers,
                   statement.calls_volatile_routine || statement.calls_stable_routine ||
                       catalog::leads_to_routine(catalog, contents.objects)};
  }
  const bool writes_among_calls = contents.changes != 0 && plan.writes.runs_user_code();
  const Suspects suspects{
      .routines = statement.calls_stable_routine &&
                  std::ranges::any_of(catalog::routines_reached(catalog, contents.objects),
                                      &catalog::Routine::is_volatile),
      .changes = contents.changes > 1 && plan.writes.writers_interact()};
  const bool interact = Effects(*plan.root, plan, suspects).interact();
  plan.consumes_changes = contents.consumes_changes;
  plan.has_calls_in_order = statement.calls_volatile_routine || suspects.routines ||
                            suspects.changes || writes_among_calls || interact ||
                            plan.consumes_changes;
  plan.is_volatile =
      plan.has_calls_in_order || contents.has_volatile_call || !plan.written_tables.empty();
  if (plan.has_calls_in_order && (interact || !only_feeds_a_total(plan, suspects))) {
    plan.root = paced(plan.root, plan, suspects);
    for (auto& [query, subquery] : plan.subqueries) {
      subquery.root = paced(subquery.root, plan, suspects);
    }
  }
}

}  // namespace baton::sql::plan
