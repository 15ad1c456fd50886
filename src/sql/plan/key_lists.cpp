// Plans a long OR of equalities on the same columns, such as (a, b) IN ((1, 2), (3, 4), ...), as a
// join with the listed values. That finds an index on any of those columns, or else hashes them.
#include "sql/plan/key_lists.h"

#include <algorithm>
#include <utility>

#include "runtime/task.h"
#include "sql/plan/planner.h"

namespace baton::sql::plan {
namespace {

// The conditions of one branch that set something of the table's equal to a value.
class KeyBranch {
 public:
  KeyBranch(const ExprPtr& branch, const ColumnSet& own) : own_(&own) {
    add_conditions(branch, rest_);
  }

  const Conditions& rest() const { return rest_; }

  // With the table's side on the left.
  ExprPtr as_key_test(const ExprPtr& condition) const {
    const auto sides = as_equality(*condition, {}, *own_);
    const bool is_usable =
        sides && cannot_fail(*condition) && same_ordering(sides->left->type, sides->right->type);
    return is_usable ? make_expr(condition->node, condition->type, {sides->right, sides->left})
                     : nullptr;
  }

  // Removes the test of this operand. Null if there is none.
  ExprPtr take_value_of(const Expr& operand) {
    for (auto condition = rest_.begin(); condition != rest_.end(); ++condition) {
      if (const ExprPtr test = as_key_test(*condition);
          test && same_expression(*test->args[0], operand)) {
        rest_.erase(condition);
        return test->args[1];
      }
    }
    return nullptr;
  }

 private:
  const ColumnSet* own_;
  Conditions rest_;
};

// `operand IN (values)`, if the condition says that, with values that read no column.
ExprPtr as_list_of_values(const ExprPtr& condition, const ColumnSet& own) {
  const auto* call = condition->as<bound::Call>();
  const auto* list = condition->as<bound::InList>();
  const types::Function* equals = call != nullptr   ? call->function
                                  : list != nullptr ? list->equals
                                                    : nullptr;
  if (equals == nullptr || equals->comparison != types::Comparison::kEq) {
    return nullptr;
  }
  const auto* column = condition->args[0]->as<bound::ColumnRef>();
  const bool is_list =
      column != nullptr && own.contains(column->id) &&
      std::all_of(condition->args.begin() + 1, condition->args.end(), [](const ExprPtr& value) {
        return value->as<bound::Constant>() != nullptr || value->as<bound::Parameter>() != nullptr;
      });
  return is_list ? make_expr(bound::InList{equals}, condition->type, condition->args) : nullptr;
}

}  // namespace

std::vector<Expr> implied_lists(const Conditions& branches, const ColumnSet& own) {
  std::vector<Expr> lists;
  for (std::size_t i = 0;
       branches.size() >= kLeastBranches && i < branches.size() && (i == 0 || !lists.empty());
       ++i) {
    runtime::yield_point();
    Conditions parts;
    add_conditions(branches[i], parts);
    std::vector<Expr> longer;
    for (const ExprPtr& part : parts) {
      const ExprPtr list = as_list_of_values(part, own);
      const auto same = std::ranges::find_if(lists, [&](const Expr& other) {
        return list && other.as<bound::InList>()->equals == list->as<bound::InList>()->equals &&
               other.args[1]->type.id == list->args[1]->type.id &&
               same_expression(*other.args[0], *list->args[0]);
      });
      if (same != lists.end()) {
        same->args.insert(same->args.end(), list->args.begin() + 1, list->args.end());
        longer.push_back(std::move(*same));
        lists.erase(same);
      } else if (list && i == 0) {
        longer.push_back(*list);
      }
    }
    lists = std::move(longer);
  }
  return lists;
}

bool Planner::add_implied_lists(const bound::Scan& scan, Conditions& filters) {
  const ColumnSet own(scan.columns);
  const std::size_t written = filters.size();
  for (std::size_t filter = 0; filter < written; ++filter) {
    for (Expr& list : implied_lists(branches_of(filters[filter]), own)) {
      filters.push_back(std::make_shared<const Expr>(std::move(list)));
      estimator_.note_applied(filters[filter], filters.back());
    }
  }
  return filters.size() > written;
}

// Null if the request has no such list.
NodePtr Planner::plan_key_list(const bound::Scan& scan, const Request& request) {
  const auto list = std::ranges::find_if(request.filters, [](const ExprPtr& filter) {
    return filter->as<bound::Or>() != nullptr && filter->args.size() >= kLeastBranches;
  });
  if (list == request.filters.end()) {
    return nullptr;
  }
  const ColumnSet own(scan.columns);
  std::vector<KeyBranch> branches;
  for (const ExprPtr& branch : (*list)->args) {
    runtime::yield_point();
    branches.emplace_back(branch, own);
  }
  bound::Values values;
  values.rows.resize(branches.size());
  Conditions links;
  for (const ExprPtr& condition : Conditions(branches.front().rest())) {
    const ExprPtr test = branches.front().as_key_test(condition);
    std::vector<KeyBranch> rests = test ? branches : std::vector<KeyBranch>();
    std::vector<ExprPtr> column;
    for (KeyBranch& branch : rests) {
      runtime::yield_point();
      column.push_back(branch.take_value_of(*test->args[0]));
    }
    if (!test || std::ranges::count(column, nullptr) != 0) {
      continue;
    }
    branches = std::move(rests);
    // Literals of one list can be integers of different widths.
    const types::TypeId type =
        types::is_integer(test->args[1]->type.id) ? types::TypeId::kInt8 : test->args[1]->type.id;
    const ColumnId id = values.columns.emplace_back(statement().add_column(type));
    estimator_.note_distinct(id, branches.size());
    links.push_back(make_expr(test->node, test->type, {test->args[0], statement().reference(id)}));
    for (std::size_t row = 0; row < column.size(); ++row) {
      values.rows[row].push_back(std::move(column[row]));
    }
  }
  if (links.empty()) {
    return nullptr;
  }
  Request joined = request;
  joined.filters.erase(joined.filters.begin() + (list - request.filters.begin()));
  Conditions above;
  if (std::ranges::any_of(branches,
                          [](const KeyBranch& branch) { return !branch.rest().empty(); })) {
    above.push_back(*list);
  }
  // The list may guard these.
  std::erase_if(joined.filters, [&](const ExprPtr& filter) {
    return !cannot_fail(*filter) && above.emplace_back(filter);
  });
  joined.needed.add(columns_of(above));
  const std::vector<ColumnId> keys = values.columns;
  const RelPtr join = plan_.rewritten.emplace_back(make_rel(bound::Join{
      bound::JoinKind::kInner, make_rel(bound::Distinct{make_rel(std::move(values)), keys}),
      make_rel(scan), conjunction(std::move(links))}));
  const NodePtr rows = try_another_plan(join, std::move(joined));
  return rows ? filter(rows, std::move(above), request.needed) : nullptr;
}

}  // namespace baton::sql::plan
