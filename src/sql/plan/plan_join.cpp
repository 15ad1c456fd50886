// Chooses the order of joins.
//
// A run of joins is searched by adding one relation at a time, keeping the cheapest plan for each
// set of relations, and another that is in the wanted order. Each round keeps only the best few, so
// the search is exhaustive for small joins and stays quick for large ones.
//
// The right side of a left, semi or anti join is one relation, which keeps its own conditions and
// may come anywhere after those that they read. A full join keeps its place.
#include <algorithm>
#include <array>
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
constexpr std::size_t kMaxWithOuterJoins = 16;
constexpr std::size_t kMaxDeferredTests = 4;
constexpr std::size_t kMaxEqualColumns = 6;
constexpr std::size_t kSearchEffort = 2000;  // Divided by the square of the number of relations.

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

// With a right join turned round, and as weak as the filters allow.
bound::Join simplest_form(bound::Join join, const Conditions& filters) {
  if (join.kind != JoinKind::kInner) {
    join.kind =
        weakened(join.kind, filters, usage_of(*join.left).defined, usage_of(*join.right).defined);
  }
  return join.kind == JoinKind::kRight
             ? bound::Join{JoinKind::kLeft, join.right, join.left, join.condition}
             : join;
}

std::size_t count_relations(const bound::Join& join) {
  const auto count = [](const RelPtr& side) {
    return side->as<bound::Join>() != nullptr ? count_relations(*side->as<bound::Join>()) : 1;
  };
  return count(join.left) + count(join.right);
}

bool may_move_outer_joins(const bound::Join& join) {
  return count_relations(join) <= kMaxWithOuterJoins && !usage_of(bound::Rel{join}).is_volatile;
}

// What an OR asks of one relation, whichever branch holds. Null if a branch asks nothing.
ExprPtr implied_by_branches(const Expr& either, const ColumnSet& columns) {
  std::vector<ExprPtr> branches;
  for (const ExprPtr& branch : either.args) {
    Conditions parts;
    add_conditions(branch, parts);
    std::erase_if(parts, [&](const ExprPtr& part) {
      const ColumnSet read = free_columns(*part);
      return read.empty() || !columns.contains(read) || !cannot_fail(*part);
    });
    if (parts.empty()) {
      return nullptr;
    }
    branches.push_back(conjunction(std::move(parts)));
  }
  return make_expr(bound::Or{}, either.type, std::move(branches));
}

class JoinSearch {
 public:
  // With `defers_tests`, a filter that runs a subquery for each row is placed by its cost too.
  JoinSearch(Planner& planner, const bound::Join& join, Request request, bool defers_tests)
      : planner_(planner),
        request_(std::move(request)),
        defers_tests_(defers_tests),
        conditions_(request_.filters) {
    flatten(join, may_move_outer_joins(join));
    if (rels_.size() > kMaxRelations) {
      nest_surplus();
    }
    outer_.resize(rels_.size());
    late_ = take_if(conditions_, [](const bound::Usage& usage) { return usage.is_volatile; });
    needed_ = request_.needed | columns_of(late_);
    describe_relations();
  }

  NodePtr run() {
    std::vector<Partial> round = starts();
    const std::size_t steps = inputs_.size() + (defers_tests_ ? tests_.size() : 0);
    for (std::size_t size = 1; size < steps; ++size) {
      std::vector<Partial> next;
      for (const Partial& partial : round) {
        extend(partial, next);
      }
      std::ranges::stable_sort(next, {}, &Partial::cost);
      const std::size_t width = 2 + kSearchEffort / (steps * steps);
      next.resize(std::min(next.size(), width));
      round = std::move(next);
    }
    return planner_.filter(round.front().node, std::move(late_), request_.needed);
  }

  // What such filters cost where they are not deferred. No node's estimate includes it.
  double cost_of_early_tests() {
    double total = 0;
    for (const Link& test : tests_) {
      total += inputs_[std::countr_zero(test.members)].alone()->estimate.rows /
               planner_.estimator().selectivity(*test.condition) *
               planner_.subquery_cost(*test.condition, 1);
    }
    return total * fraction_;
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
    Members owner = 0;  // The relation whose outer, semi or anti join it belongs to.
    // If not zero, the links with this number join each two of some equal columns. So a relation
    // needs only one of them to join those before it.
    std::size_t family = 0;
    bool is_derived = false;
  };
  // How a relation is joined, if not by an inner join.
  struct Outer {
    JoinKind kind = JoinKind::kInner;
    ExprPtr condition;
  };

  void flatten(const bound::Join& join, bool moves_outer) {
    const auto add = [&](const RelPtr& side) {
      const auto* below = side->as<bound::Join>();
      if (below != nullptr && (moves_outer || below->kind == JoinKind::kInner)) {
        if (const bound::Join simpler = simplest_form(*below, conditions_);
            simpler.kind != JoinKind::kFull) {
          return flatten(simpler, moves_outer);
        }
      }
      rels_.push_back(side);
    };
    if (join.kind == JoinKind::kInner) {
      add_conditions(join.condition, conditions_);
      add(join.left);
      add(join.right);
      return;
    }
    add(join.left);
    outer_.resize(rels_.size());
    outer_.push_back({join.kind, join.condition});
    rels_.push_back(join.right);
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
    Members padded = 0;
    std::vector<Conditions> implied(rels_.size());
    std::vector<Conditions> filters(rels_.size());
    for (std::size_t i = 0; i < rels_.size(); ++i) {
      const Members own = Members{1} << i;
      padded |= outer_[i].kind != JoinKind::kInner ? own : 0;
      Members before = members_of(usages[i].free());
      Conditions on;
      add_conditions(outer_[i].condition, on);
      implied[i] = implied_equalities(outer_[i].kind != JoinKind::kInner ? on : conditions_,
                                      conditions_, usages[i].defined);
      for (const ExprPtr& condition : on) {
        const ColumnSet columns = free_columns(*condition);
        if (const Members others = members_of(columns) & ~own; others == 0) {
          filters[i].push_back(condition);
        } else {
          links_.push_back({condition, columns, others | own, own});
          before |= others;
        }
      }
      prerequisites_.push_back(before);
    }
    for (const ExprPtr& condition : conditions_) {
      const ColumnSet columns = free_columns(*condition);
      const Members members = members_of(columns);
      if (std::popcount(members) > 1 || (members & padded) != 0) {
        links_.push_back({condition, columns, members});
        continue;
      }
      const std::size_t only = members == 0 ? 0 : std::countr_zero(members);
      const bool is_test = members != 0 && prerequisites_[only] == 0 &&
                           tests_.size() < kMaxDeferredTests && usage_of(*condition).has_subquery;
      if (is_test) {
        tests_.push_back({condition, columns, members});
      }
      if (is_test && defers_tests_) {
        all_needed.add(columns);
      } else {
        filters[only].push_back(condition);
      }
    }
    complete_equalities(members_of, padded);
    for (const Link& link : links_) {
      all_needed.add(link.columns);
      for (std::size_t i = 0; link.condition->as<bound::Or>() != nullptr && i < rels_.size(); ++i) {
        const bool may_filter = (link.owner != 0 ? link.owner : link.members & ~padded) >> i & 1;
        if (const ExprPtr part =
                may_filter ? implied_by_branches(*link.condition, usages[i].defined) : nullptr) {
          add_conditions(part, implied[i]);
          planner_.estimator().note_applied(link.condition, part);
        }
      }
    }
    // A test may guard a link that can fail.
    if (!defers_tests_ && !std::ranges::all_of(links_, [](const Link& link) {
          return cannot_fail(*link.condition);
        })) {
      tests_.clear();
    }
    for (std::size_t i = 0; i < rels_.size(); ++i) {
      std::ranges::copy(implied[i], std::back_inserter(filters[i]));
      inputs_.emplace_back(planner_, rels_[i], Request{all_needed, std::move(filters[i])});
    }
  }

  // From a = b and b = c, a = c.
  void complete_equalities(absl::FunctionRef<Members(const ColumnSet&)> members_of,
                           Members padded) {
    const auto is_plain = [&](const Link& link) {
      return link.owner == 0 && (link.members & padded) == 0 && std::popcount(link.members) == 2 &&
             is_column_equality(*link.condition);
    };
    const std::size_t written = rels_.size() <= kMaxWithOuterJoins ? links_.size() : 0;
    ColumnSet done;
    for (std::size_t first = 0; first < written && rels_.size() > 2; ++first) {
      if (!is_plain(links_[first]) || done.overlaps(links_[first].columns)) {
        continue;
      }
      ColumnSet equal = links_[first].columns;
      for (bool grew = true; std::exchange(grew, false); runtime::yield_point()) {
        for (const Link& link : links_) {
          if (link.columns.overlaps(equal) && !equal.contains(link.columns) && is_plain(link)) {
            equal.add(link.columns);
            grew = true;
          }
        }
      }
      done.add(equal);
      const std::vector<ColumnId> ids = equal.list();
      // Two columns of one relation would each need a link.
      if (ids.size() == 2 || ids.size() > kMaxEqualColumns ||
          std::cmp_not_equal(std::popcount(members_of(equal)), ids.size())) {
        continue;
      }
      for (std::size_t i = 0; i < ids.size(); ++i) {
        for (std::size_t j = 0; j < i; ++j) {
          const ColumnSet pair(std::array{ids[i], ids[j]});
          const auto found = std::ranges::find_if(links_, [&](const Link& link) {
            return pair.contains(link.columns) && is_plain(link);
          });
          if (found != links_.end()) {
            found->family = first + 1;
            continue;
          }
          const Expr& model = *links_[first].condition;
          links_.push_back({make_expr(model.node, model.type,
                                      {planner_.statement().reference(ids[i]),
                                       planner_.statement().reference(ids[j])}),
                            pair, members_of(pair), 0, first + 1, true});
        }
      }
    }
  }

  Conditions links_of(Members owner) const {
    Conditions conditions;
    for (const Link& link : links_) {
      if (link.owner == owner && !link.is_derived) {
        conditions.push_back(link.condition);
      }
    }
    return conditions;
  }

  // How much of the join's result the caller will read.
  double fraction_read() {
    if (request_.goal == kAllRows) {
      return 1;
    }
    double rows = 1;
    for (std::size_t i = 0; i < inputs_.size(); ++i) {
      const double own = inputs_[i].outer_references().empty() || prerequisites_[i] == 0
                             ? inputs_[i].alone()->estimate.rows
                             : 1;
      rows = joined_rows(outer_[i].kind, rows,
                         own * planner_.estimator().selectivity(links_of(Members{1} << i)), 0);
    }
    return std::min(1.0, request_.goal / (rows * planner_.estimator().selectivity(links_of(0))));
  }

  // A semi join on equalities is an inner join with the right side's distinct keys, which can then
  // come first. Null if this relation cannot.
  [[gnu::noinline]] NodePtr distinct_keys(std::size_t input) {
    if (outer_[input].kind != JoinKind::kSemi || !inputs_[input].outer_references().empty()) {
      return nullptr;
    }
    const ColumnSet& own = inputs_[input].columns();
    ColumnSet keys;
    for (const ExprPtr& condition : links_of(Members{1} << input)) {
      const auto equality = as_equality(*condition, free_columns(*condition) - own, own);
      const auto* key = equality ? equality->right->as<bound::ColumnRef>() : nullptr;
      if (key == nullptr ||
          !same_ordering(equality->right->type, planner_.statement().type_of(key->id))) {
        return nullptr;
      }
      keys.add(key->id);
    }
    if (keys.empty()) {
      return nullptr;
    }
    Node node = passing(Distinct{keys.list()}, inputs_[input].alone(), cost::kHashInsert);
    node.estimate.rows = planner_.estimator().group_count(keys.list(), node.estimate.rows);
    node.order.clear();
    return make_node(std::move(node));
  }

  // Null unless there is one key, and it gives the wanted order.
  [[gnu::noinline]] NodePtr distinct_keys_in_order(std::size_t input, const Node& hashed) {
    const std::vector<ColumnId>& keys = hashed.as<Distinct>()->keys;
    const bool may = keys.size() == 1 && request_.order.size() == 1 && fraction_ < 1 &&
                     std::ranges::count(partners_of(request_.order[0].column), keys[0]) != 0;
    const NodePtr rows = may ? start_in_order(input) : nullptr;
    if (!rows) {
      return nullptr;
    }
    Node node = passing(Distinct{keys, true}, rows, cost::kExpression);
    node.estimate.rows = hashed.estimate.rows;
    return make_node(std::move(node));
  }

  std::vector<Partial> starts() {
    fraction_ = fraction_read();
    std::vector<Partial> round;
    for (std::size_t i = 0; i < inputs_.size(); ++i) {
      if (NodePtr keys = distinct_keys(i)) {
        if (NodePtr sorted = distinct_keys_in_order(i, *keys)) {
          offer(Members{1} << i, std::move(sorted), round);
        }
        offer(Members{1} << i, std::move(keys), round);
      }
      if (prerequisites_[i] != 0 || outer_[i].kind != JoinKind::kInner) {
        continue;
      }
      const NodePtr& plain = inputs_[i].alone();
      offer(Members{1} << i, plain, round);
      if (NodePtr ordered = start_in_order(i)) {
        offer(Members{1} << i, std::move(ordered), round);
      }
    }
    return round;
  }

  // The columns of other relations that every joined row has equal to this one.
  std::vector<ColumnId> partners_of(ColumnId column) const {
    std::vector<ColumnId> partners;
    for (const Link& link : links_) {
      if (link.columns.contains(column) && std::popcount(link.members) == 2 &&
          is_column_equality(*link.condition) &&
          (link.owner == 0 || outer_[std::countr_zero(link.owner)].kind == JoinKind::kSemi)) {
        const std::vector<ColumnId> both = link.columns.list();
        partners.push_back(both[both[0] == column ? 1 : 0]);
      }
    }
    return partners;
  }

  // From a = b and b > 5, a > 5, so that a scan in the order of a starts there.
  Conditions bounds_of_partners(ColumnId column) const {
    Conditions bounds;
    const ExprPtr own = planner_.statement().reference(column);
    for (const ColumnId partner : partners_of(column)) {
      for (const ExprPtr& test : conditions_) {
        const auto* tested = as_comparison(*test) ? test->args[0]->as<bound::ColumnRef>() : nullptr;
        if (tested != nullptr && tested->id == partner && test->args[0]->type.id == own->type.id &&
            planner_.statement().type_of(partner).id == own->type.id &&
            (test->args[1]->as<bound::Constant>() != nullptr ||
             test->args[1]->as<bound::Parameter>() != nullptr)) {
          bounds.push_back(make_expr(test->node, test->type, {own, test->args[1]}));
        }
      }
    }
    return bounds;
  }

  bool is_column_equality(const Expr& condition) const {
    const std::optional<Comparison> test = as_comparison(condition);
    return test && test->op == types::Comparison::kEq &&
           std::ranges::all_of(condition.args, [&](const ExprPtr& arg) {
             const auto* column = arg->as<bound::ColumnRef>();
             return column != nullptr &&
                    same_ordering(arg->type, planner_.statement().type_of(column->id));
           });
  }

  // Null unless the relation has the wanted order's columns, or ones that will equal them.
  NodePtr start_in_order(std::size_t input) {
    const ColumnSet& own = inputs_[input].columns();
    std::vector<SortKey> order = request_.order;
    for (SortKey& key : order) {
      for (const ColumnId partner :
           own.contains(key.column) ? std::vector<ColumnId>() : partners_of(key.column)) {
        if (own.contains(partner) && same_ordering(planner_.statement().type_of(partner),
                                                   planner_.statement().type_of(key.column))) {
          key.column = partner;
        }
      }
    }
    if (order.empty() || !own.contains(columns_of(order))) {
      return nullptr;
    }
    const double goal = std::max(1.0, inputs_[input].alone()->estimate.rows * fraction_);
    Node node = *sort(inputs_[input].in_order(order, goal, bounds_of_partners(order[0].column)),
                      order, own, kAllRows);
    if (order != request_.order) {
      if (node.as<MergeAppend>() != nullptr || request_.goal == kAllRows) {
        return nullptr;
      }
      node.order = request_.order;
    }
    // The rows before a partner's range are all read, and looked up, before the first is joined.
    constexpr double kSamplingError = 0.02;
    for (const ColumnId partner : partners_of(order[0].column)) {
      const double wasted = fraction_ < 1 && node.estimate.total > cost::kWorthASecondLook
                                ? planner_.estimator().fraction_before(order[0], partner)
                                : 0;
      if (wasted > kSamplingError) {
        const double work = wasted *
                            (node.estimate.total + node.estimate.rows * cost::kBatchedLookup) *
                            (1 - fraction_);
        node.estimate.startup += work;
        node.estimate.total += work;
      }
    }
    return make_node(std::move(node));
  }

  Members bit_of_test(std::size_t test) const { return Members{1} << (inputs_.size() + test); }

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
    for (std::size_t test = 0; defers_tests_ && test < tests_.size(); ++test) {
      if ((members & bit_of_test(test)) == 0) {
        needed.add(tests_[test].columns);
      }
    }
    return needed;
  }

  [[gnu::noinline]] void apply_tests(const Partial& partial, std::vector<Partial>& next) {
    for (std::size_t i = 0; defers_tests_ && i < tests_.size(); ++i) {
      const Members members = partial.members | bit_of_test(i);
      if (members != partial.members && (tests_[i].members & ~members) == 0) {
        Node node = *planner_.filter(partial.node, {tests_[i].condition}, needed_after(members));
        node.estimate.total +=
            planner_.subquery_cost(*tests_[i].condition, partial.node->estimate.rows * fraction_) /
            fraction_;
        offer(members, make_node(std::move(node)), next);
      }
    }
  }

  // After a left join, IS NULL mostly asks for the rows with no partner, which no sample has.
  [[gnu::noinline]] NodePtr with_unmatched_rows(NodePtr filtered, const Node& left,
                                                std::size_t input, Conditions tests) {
    const auto asks_for_padding = [&](const ExprPtr& test) {
      return test->as<bound::IsNull>() != nullptr &&
             inputs_[input].columns().contains(free_columns(*test));
    };
    if (outer_[input].kind != JoinKind::kLeft || !inputs_[input].outer_references().empty() ||
        std::erase_if(tests, asks_for_padding) == 0) {
      return filtered;
    }
    Estimator& estimator = planner_.estimator();
    const double matches = inputs_[input].alone()->estimate.rows *
                           estimator.selectivity(links_of(Members{1} << input));
    Node node = *filtered;
    node.estimate.rows +=
        joined_rows(JoinKind::kAnti, left.estimate.rows, matches, 0) * estimator.selectivity(tests);
    return make_node(std::move(node));
  }

  // A cross product is tried only when nothing is linked to what is joined so far.
  void extend(const Partial& partial, std::vector<Partial>& next) {
    runtime::yield_point();
    apply_tests(partial, next);
    for (const bool cross : {false, true}) {
      bool extended = false;
      for (std::size_t i = 0; i < inputs_.size(); ++i) {
        const Members own = Members{1} << i;
        const Members members = partial.members | own;
        if (members == partial.members || (prerequisites_[i] & ~partial.members) != 0) {
          continue;
        }
        const JoinKind kind = outer_[i].kind;
        Conditions conditions;
        Conditions afterwards;
        std::vector<std::size_t> families;
        for (const Link& link : links_) {
          if ((link.members & ~partial.members) == own &&
              std::ranges::count(families, link.family) == 0) {
            if (link.family != 0) {
              families.push_back(link.family);
            }
            (kind == JoinKind::kInner || link.owner == own ? conditions : afterwards)
                .push_back(link.condition);
          }
        }
        if (!cross && conditions.empty() && prerequisites_[i] == 0) {
          continue;
        }
        extended = true;
        const ColumnSet needed = needed_after(members);
        for (NodePtr& node :
             join_methods(planner_, {kind, partial.node, inputs_[i], std::move(conditions),
                                     needed | columns_of(afterwards)})) {
          NodePtr filtered = planner_.filter(std::move(node), afterwards, needed);
          offer(members, with_unmatched_rows(std::move(filtered), *partial.node, i, afterwards),
                next);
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
  const bool defers_tests_;
  Conditions conditions_;
  Conditions late_;  // Volatile, so tested once for each joined row.
  ColumnSet needed_;
  std::vector<RelPtr> rels_;
  std::vector<Outer> outer_;
  std::deque<JoinInput> inputs_;
  std::vector<Members> prerequisites_;  // What each must follow.
  std::vector<Link> links_;
  std::vector<Link> tests_;  // Filters on one relation that hold a subquery.
  double fraction_ = 1;
};

[[gnu::noinline]] NodePtr plan_fixed_join(Planner& planner, const bound::Join& join,
                                          Request request) {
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
  const bound::Join simpler = simplest_form(join, request.filters);
  if (simpler.kind == JoinKind::kFull ||
      (simpler.kind != JoinKind::kInner && !may_move_outer_joins(simpler))) {
    return plan_fixed_join(*this, simpler, std::move(request));
  }
  const auto search = std::make_unique<JoinSearch>(*this, simpler, request, false);
  NodePtr early = search->run();
  const double tests = search->cost_of_early_tests();
  if (tests < cost::kWorthASecondLook) {
    return early;
  }
  NodePtr deferred = on_trial([&] { return JoinSearch(*this, simpler, request, true).run(); });
  return deferred && cost_of(*deferred, request) < cost_of(*early, request) + tests / 2 ? deferred
                                                                                        : early;
}

}  // namespace baton::sql::plan
