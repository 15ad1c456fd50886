#include "sql/session/routines/change_path.h"

#include <algorithm>
#include <map>

#include "sql/bind/expr_tools.h"
#include "sql/plan/node.h"
#include "sql/plan/side_effects.h"

namespace baton::sql::routines {
namespace {

using Lead = ChangePath::Lead;

template <typename... Steps>
bool is_step(const plan::Node& node) {
  return ((node.as<Steps>() != nullptr) || ...);
}

Lead lead_over(const plan::Node& node, std::size_t input) {
  if (is_step<plan::Project, plan::Filter, plan::Gate, plan::Limit, plan::Append, plan::ExpandSets,
              plan::With, plan::Lock>(node) ||
      (input == 0 && is_step<plan::NestedLoop, plan::LookupJoin>(node))) {
    return Lead::kNone;
  }
  // A join that spills, or that comes back to rows which it has kept.
  return is_step<plan::HashJoin, plan::NestedLoop, plan::Materialize>(node)
             ? Lead::kOnlyByReadingAll
             : Lead::kAny;
}

class ChangeTracer {
 public:
  explicit ChangeTracer(const plan::Plan& plan) : plan_(plan) {}

  ChangePath run() {
    ChangePath path{.lead = trace(*plan_.root).value_or(Lead::kNone)};
    path.has_other_effects = has_volatile_call_ || !plan_.written_tables.empty();
    const auto& output = plan_.statement.output;
    const auto found = std::ranges::find_if(
        output, [&](const bound::OutputColumn& each) { return positions_.contains(each.id); });
    if (readers_ == 1 && found != output.end()) {
      path.position = found - output.begin();
    }
    return path;
  }

 private:
  struct Cte {
    const std::vector<bound::ColumnId>* columns;
    std::optional<Lead> lead;
    int scans = 0;
  };

  // Nothing if the node reads no slot.
  std::optional<Lead> trace(const plan::Node& node) {
    if (const auto* with = node.as<plan::With>()) {
      for (std::size_t input = 1; const plan::With::Cte& cte : with->ctes) {
        ctes_[cte.id] = {&cte.columns, trace(node.input(input++))};
      }
      return trace(node.input());
    }
    if (const auto* scan = node.as<plan::CteScan>()) {
      return trace_scan(node, ctes_[scan->cte]);
    }
    std::optional<Lead> lead;
    for (std::size_t input = 0; input < node.inputs.size(); ++input) {
      if (const std::optional<Lead> below = trace(node.input(input))) {
        lead = std::max({lead.value_or(*below), *below, lead_over(node, input)});
      }
    }
    return std::max(lead, trace_expressions(node));
  }

  std::optional<Lead> trace_scan(const plan::Node& node, Cte& cte) {
    if (cte.lead) {
      readers_ += cte.scans++ != 0 ? 1 : 0;
      for (std::size_t i = 0; i < node.columns.size(); ++i) {
        note_copy((*cte.columns)[i], node.columns[i]);
      }
    }
    return cte.lead;
  }

  std::optional<Lead> trace_expressions(const plan::Node& node) {
    std::optional<Lead> lead;
    if (const auto* project = node.as<plan::Project>(); project && project->lists.size() == 1) {
      for (std::size_t i = 0; i < node.columns.size(); ++i) {
        if (const auto* column = project->lists[0][i]->as<bound::ColumnRef>()) {
          note_copy(column->id, node.columns[i]);
        }
      }
    } else if (const auto* step = node.as<plan::ExpandSets>()) {
      for (const bound::SetCall& set : step->sets->calls) {
        if (plan::consumes_changes(*set.call)) {
          ++readers_;
          positions_.add(set.columns.front());
          lead = Lead::kNone;
        }
      }
    }
    plan::for_each_expression(node, [&](const bound::Expr& whole) {
      has_volatile_call_ |= binding::any_node(whole, [](const bound::Expr& expr) {
        const auto* call = expr.as<bound::Call>();
        return call != nullptr && call->function->volatility == types::Volatility::kVolatile &&
               !plan::consumes_changes(expr);
      });
    });
    plan::for_each_subquery(node, [&](const bound::Expr& expr) {
      if (trace(*plan_.subqueries.at(expr.as<bound::Subquery>()->query.get()).root)) {
        lead = Lead::kAny;
      }
    });
    return lead;
  }

  void note_copy(bound::ColumnId from, bound::ColumnId to) {
    if (positions_.contains(from)) {
      positions_.add(to);
    }
  }

  const plan::Plan& plan_;
  std::map<bound::CteId, Cte> ctes_;
  bound::ColumnSet positions_;
  int readers_ = 0;
  bool has_volatile_call_ = false;
};

}  // namespace

ChangePath change_path(const plan::Plan& plan) { return ChangeTracer(plan).run(); }

}  // namespace baton::sql::routines
