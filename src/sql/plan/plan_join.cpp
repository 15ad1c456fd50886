// Chooses the order of joins.
//
// A run of inner joins is searched by adding one relation at a time, keeping the cheapest plan for
// each set of relations, and another that is in the wanted order. Each round keeps only the best
// few, so the search is exhaustive for small joins and stays quick for large ones. Other joins keep
// their written order.
#include <algorithm>
#include <deque>
#include <utility>

#include "runtime/task.h"
#include "sql/plan/cost.h"
#include "sql/plan/join_method.h"

namespace baton::sql::plan {
namespace {

using bound::JoinKind;
using Members = std::uint64_t;  // A bit for each relation.

constexpr std::size_t kMaxRelations = 48;
constexpr std::size_t kSearchEffort = 2000;  // Divided by the square of the number of relations.

class InnerJoinSearch {
 public:
  InnerJoinSearch(Planner& planner, const bound::Join& join, Request request)
      : planner_(planner), request_(std::move(request)), conditions_(request_.filters) {
    flatten(join);
    if (rels_.size() > kMaxRelations) {
      nest_surplus();
    }
    late_ = take_if(conditions_, [](const bound::Usage& usage) { return usage.is_volatile; });
    needed_ = request_.needed | columns_of(late_);
    describe_relations();
  }

  NodePtr run() {
    std::vector<Partial> round = starts();
    for (std::size_t size = 1; size < inputs_.size(); ++size) {
      std::vector<Partial> next;
      for (const Partial& partial : round) {
        extend(partial, next);
      }
      std::ranges::stable_sort(next, {}, &Partial::cost);
      const std::size_t width = 2 + kSearchEffort / (inputs_.size() * inputs_.size());
      next.resize(std::min(next.size(), width));
      round = std::move(next);
    }
    return planner_.filter(round.front().node, std::move(late_), request_.needed);
  }

 private:
  struct Partial {
    Members members = 0;
    NodePtr node;
    double cost = 0;
  };
  struct Link {
    ExprPtr condition;
    ColumnSet columns;
    Members members;
  };

  void flatten(const bound::Join& join) {
    add_conditions(join.condition, conditions_);
    for (const RelPtr& side : {join.left, join.right}) {
      const auto* inner = side->as<bound::Join>();
      if (inner != nullptr && inner->kind == JoinKind::kInner) {
        flatten(*inner);
      } else {
        rels_.push_back(side);
      }
    }
  }

  // Makes one relation of those that are too many to search among. Each that it takes is linked to
  // an earlier one if any is, so that they have conditions to be joined by.
  void nest_surplus() {
    std::vector<bound::Usage> usages;
    ColumnSet unjoined;
    for (const RelPtr& rel : rels_) {
      unjoined.add(usages.emplace_back(usage_of(*rel)).defined);
    }
    std::vector<ColumnSet> links;
    for (const ExprPtr& condition : conditions_) {
      links.push_back(free_columns(*condition) & unjoined);
    }
    RelPtr nested;
    while (rels_.size() >= kMaxRelations) {
      runtime::yield_point();
      std::vector<ColumnSet> lacking;  // By the links that have a part in `nested`.
      for (const ColumnSet& link : links) {
        if (!unjoined.contains(link) && unjoined.overlaps(link)) {
          lacking.push_back(link & unjoined);
        }
      }
      const auto linked = std::ranges::find_if(usages, [&](const bound::Usage& usage) {
        return !usage.free().overlaps(unjoined) &&
               std::ranges::any_of(lacking, [&](const ColumnSet& columns) {
                 return usage.defined.contains(columns);
               });
      });
      const auto next = linked != usages.end() ? linked - usages.begin() : 0;
      nested = nested ? make_rel(bound::Join{JoinKind::kInner, nested, rels_[next]}) : rels_[next];
      unjoined = unjoined - usages[next].defined;
      usages.erase(usages.begin() + next);
      rels_.erase(rels_.begin() + next);
    }
    rels_.insert(rels_.begin(), std::move(nested));
  }

  void describe_relations() {
    std::vector<bound::Usage> usages;
    ColumnSet all_needed = needed_;
    for (const RelPtr& rel : rels_) {
      all_needed.add(usages.emplace_back(usage_of(*rel)).free());
    }
    const auto members_of = [&](const ColumnSet& columns) {
      Members members = 0;
      for (std::size_t i = 0; i < usages.size(); ++i) {
        members |= Members{usages[i].defined.overlaps(columns)} << i;
      }
      return members;
    };
    std::vector<Conditions> filters(rels_.size());
    for (const ExprPtr& condition : conditions_) {
      const ColumnSet columns = free_columns(*condition);
      const Members members = members_of(columns);
      if (std::popcount(members) <= 1) {
        filters[members == 0 ? 0 : std::countr_zero(members)].push_back(condition);
      } else {
        links_.push_back({condition, columns, members});
        all_needed.add(columns);
      }
    }
    for (std::size_t i = 0; i < rels_.size(); ++i) {
      std::ranges::copy(implied_equalities(conditions_, conditions_, usages[i].defined),
                        std::back_inserter(filters[i]));
      inputs_.emplace_back(planner_, rels_[i], Request{all_needed, std::move(filters[i])});
      prerequisites_.push_back(members_of(usages[i].free()));
    }
  }

  // How much of the join's result the caller will read.
  double fraction_read() {
    if (request_.goal == kAllRows) {
      return 1;
    }
    double rows = 1;
    for (std::size_t i = 0; i < inputs_.size(); ++i) {
      rows *= prerequisites_[i] == 0 ? inputs_[i].alone()->estimate.rows : 1;
    }
    for (const Link& link : links_) {
      rows *= planner_.estimator().selectivity(*link.condition);
    }
    return std::min(1.0, request_.goal / rows);
  }

  std::vector<Partial> starts() {
    fraction_ = fraction_read();
    std::vector<Partial> round;
    for (std::size_t i = 0; i < inputs_.size(); ++i) {
      if (prerequisites_[i] != 0) {
        continue;
      }
      const NodePtr& plain = inputs_[i].alone();
      offer(Members{1} << i, plain, round);
      if (!request_.order.empty() && inputs_[i].columns().contains(columns_of(request_.order))) {
        const double goal = std::max(1.0, plain->estimate.rows * fraction_);
        const NodePtr ordered = inputs_[i].in_order(request_.order, goal);
        offer(Members{1} << i, sort(ordered, request_.order, inputs_[i].columns(), kAllRows),
              round);
      }
    }
    return round;
  }

  Conditions links_between(Members joined, std::size_t added) const {
    Conditions conditions;
    for (const Link& link : links_) {
      if ((link.members & ~joined) == Members{1} << added) {
        conditions.push_back(link.condition);
      }
    }
    return conditions;
  }

  ColumnSet needed_after(Members members) const {
    ColumnSet needed = needed_;
    for (const Link& link : links_) {
      if ((link.members & ~members) != 0) {
        needed.add(link.columns);
      }
    }
    for (std::size_t i = 0; i < inputs_.size(); ++i) {
      if ((members >> i & 1) == 0) {
        needed.add(inputs_[i].outer_references());
      }
    }
    return needed;
  }

  // A cross product is tried only when nothing is linked to what is joined so far.
  void extend(const Partial& partial, std::vector<Partial>& next) {
    runtime::yield_point();
    for (const bool cross : {false, true}) {
      bool extended = false;
      for (std::size_t i = 0; i < inputs_.size(); ++i) {
        const Members members = partial.members | Members{1} << i;
        Conditions conditions = links_between(partial.members, i);
        if (members == partial.members || (prerequisites_[i] & ~partial.members) != 0 ||
            (!cross && conditions.empty() && prerequisites_[i] == 0)) {
          continue;
        }
        extended = true;
        for (NodePtr& node :
             join_methods(planner_, {JoinKind::kInner, partial.node, inputs_[i],
                                     std::move(conditions), needed_after(members)})) {
          offer(members, std::move(node), next);
        }
      }
      if (extended) {
        return;
      }
    }
  }

  void offer(Members members, NodePtr node, std::vector<Partial>& round) const {
    const bool sorted = is_sorted_by(*node, request_.order);
    const double cost = cost_of(*node, request_.order, fraction_);
    const auto rival = std::ranges::find_if(round, [&](const Partial& other) {
      return other.members == members && is_sorted_by(*other.node, request_.order) == sorted;
    });
    if (rival == round.end()) {
      round.push_back({members, std::move(node), cost});
    } else if (cost < rival->cost) {
      *rival = {members, std::move(node), cost};
    }
  }

  Planner& planner_;
  Request request_;
  Conditions conditions_;
  Conditions late_;  // Volatile, so tested once for each joined row.
  ColumnSet needed_;
  std::vector<RelPtr> rels_;
  std::deque<JoinInput> inputs_;
  std::vector<Members> prerequisites_;  // What a lateral relation must follow.
  std::vector<Link> links_;
  double fraction_ = 1;
};

// A filter that discards the rows which an outer join pads with NULLs makes the padding pointless.
JoinKind weakened(JoinKind kind, const Conditions& filters, const ColumnSet& left,
                  const ColumnSet& right) {
  const bool keeps_left =
      (kind == JoinKind::kLeft || kind == JoinKind::kFull) && !rejects_nulls(filters, right);
  const bool keeps_right =
      (kind == JoinKind::kRight || kind == JoinKind::kFull) && !rejects_nulls(filters, left);
  if (kind == JoinKind::kSemi || kind == JoinKind::kAnti || (keeps_left && keeps_right)) {
    return kind;
  }
  return keeps_left ? JoinKind::kLeft : keeps_right ? JoinKind::kRight : JoinKind::kInner;
}

NodePtr plan_fixed_join(Planner& planner, const bound::Join& join, Request request) {
  const ColumnSet left_columns = usage_of(*join.left).defined;
  const bound::Usage right_usage = usage_of(*join.right);
  Conditions conditions;
  add_conditions(join.condition, conditions);
  Request left_request;
  Request right_request;
  if (join.kind != JoinKind::kFull) {
    left_request.filters = take_if(request.filters, [&](const bound::Usage& usage) {
      return !usage.read.overlaps(right_usage.defined);
    });
    right_request.filters = take_if(conditions, [&](const bound::Usage& usage) {
      return !usage.is_volatile && !usage.read.overlaps(left_columns);
    });
    std::ranges::copy(implied_equalities(conditions, left_request.filters, right_usage.defined),
                      std::back_inserter(right_request.filters));
    if (left_columns.contains(columns_of(request.order))) {
      left_request.order = request.order;
      left_request.goal = request.goal / planner.estimator().selectivity(request.filters);
    }
  }
  const ColumnSet needed = request.needed | columns_of(request.filters);
  right_request.needed = needed | columns_of(conditions);
  left_request.needed = right_request.needed | right_usage.free();
  const NodePtr left = planner.plan(join.left, std::move(left_request));
  JoinInput right(planner, join.right, std::move(right_request));
  std::vector<NodePtr> methods =
      join_methods(planner, {join.kind, left, right, std::move(conditions), needed});
  for (NodePtr& method : methods) {
    method = planner.filter(method, request.filters, request.needed);
  }
  return *std::ranges::min_element(methods, {},
                                   [&](const NodePtr& node) { return cost_of(*node, request); });
}

}  // namespace

NodePtr Planner::plan_op(const bound::Join& join, Request request) {
  bound::Join simpler = join;
  if (join.kind != JoinKind::kInner) {
    simpler.kind = weakened(join.kind, request.filters, usage_of(*join.left).defined,
                            usage_of(*join.right).defined);
  }
  if (simpler.kind == JoinKind::kInner) {
    return InnerJoinSearch(*this, simpler, std::move(request)).run();
  }
  if (simpler.kind == JoinKind::kRight) {
    simpler = {JoinKind::kLeft, join.right, join.left, join.condition};
  }
  return plan_fixed_join(*this, simpler, std::move(request));
}

}  // namespace baton::sql::plan
