#include "sql/bind/grouping.h"

#include <algorithm>
#include <functional>

#include "catalog/partitions.h"
#include "sql/bind/call.h"
#include "sql/bind/coerce.h"
#include "sql/bind/equality.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/syntax_functions.h"
#include "sql/bound/walk.h"
#include "types/io.h"

namespace baton::sql::binding {
namespace {

using KeySet = std::vector<std::size_t>;  // Indexes into the aggregate's keys, in order.
using KeySets = std::vector<KeySet>;

constexpr std::size_t kMaxGroupingSets = 4096;
constexpr std::size_t kMaxGroupingArguments = 31;

std::optional<std::size_t> key_index(const Scope& scope, const ExprPtr& expr) {
  const auto& keys = scope.aggregate.keys;
  const auto found = std::ranges::find_if(keys, [&](const bound::NamedExpr& key) {
    return is_same_key(key.expr, expr, scope.aggregate);
  });
  return found == keys.end() ? std::nullopt : std::optional<std::size_t>(found - keys.begin());
}

void check_set_count(std::size_t count) {
  if (count > kMaxGroupingSets) {
    throw SqlError(sqlstate::kStatementTooComplex, "too many grouping sets present (maximum {})",
                   kMaxGroupingSets);
  }
}

// Every union of one set from each side.
KeySets cross(const KeySets& left, const KeySets& right) {
  check_set_count(left.size() * right.size());
  KeySets result;
  for (const KeySet& a : left) {
    for (const KeySet& b : right) {
      std::ranges::set_union(a, b, std::back_inserter(result.emplace_back()));
    }
  }
  return result;
}

class SetExpander {
 public:
  SetExpander(Scope& scope, TargetList& targets, bool has_sets)
      : scope_(scope), targets_(targets), has_sets_(has_sets) {}

  KeySets expand_all(const ast::ExprList& items) {
    KeySets sets(1);
    for (const ast::ExprPtr& item : items) {
      sets = cross(sets, expand(*item));
    }
    return sets;
  }

 private:
  KeySets expand(const ast::Expr& item) {
    if (const auto* row = item.as<ast::RowConstructor>()) {
      return expand_all(row->fields);
    }
    const auto* set = item.as<ast::GroupingSet>();
    return set ? expand_set(*set) : KeySets{{add_key(item)}};
  }

  KeySets expand_set(const ast::GroupingSet& set) {
    using Kind = ast::GroupingSet::Kind;
    KeySets sets(set.kind == Kind::kSets ? 0 : 1);
    for (const ast::ExprPtr& item : set.items) {
      KeySets part = expand(*item);
      if (set.kind == Kind::kRollup) {
        sets.insert(sets.begin(), cross({sets.front()}, part).front());
      } else if (set.kind == Kind::kCube) {
        part.emplace_back();
        sets = cross(sets, part);
      } else {
        sets.insert(sets.end(), part.begin(), part.end());
      }
      check_set_count(sets.size());
    }
    return sets;
  }

  std::size_t add_key(const ast::Expr& item) {
    KeySource source;
    const ExprPtr key = targets_.bind_group_key(item, has_sets_ ? &source : nullptr);
    for (std::size_t index = 0; const KeySource& other : scope_.key_sources) {
      const bool same_source = source.target && other.target
                                   ? source.target == other.target
                                   : !source.is_repeat && !other.is_repeat;
      if (same_source && is_same_key(scope_.aggregate.keys[index].expr, key, scope_.aggregate)) {
        return index;
      }
      ++index;
    }
    scope_.key_sources.push_back(source);
    located(item.offset, [&] { require_equality(scope_.binder, key->type); });
    const auto* column = key->as<bound::ColumnRef>();
    const std::string name = column ? scope_.binder.statement.columns[raw(column->id)].name : "";
    scope_.aggregate.keys.push_back({scope_.binder.new_column(key->type, name), key});
    return scope_.aggregate.keys.size() - 1;
  }

  Scope& scope_;
  TargetList& targets_;
  bool has_sets_;
};

bool same_call(const bound::AggregateCall& a, const bound::AggregateCall& b) {
  return a.function == b.function && a.distinct == b.distinct && equal(a.args, b.args) &&
         equal(a.filter, b.filter) && equal(a.order, b.order);
}

bool is_volatile(const bound::AggregateCall& call) {
  const auto varies = [](const ExprPtr& expr) {
    return expr && any_node(*expr, [](const bound::Expr& node) {
             const auto* function = node.as<bound::Call>();
             const auto* subquery = node.as<bound::Subquery>();
             return function ? function->function->volatility == types::Volatility::kVolatile
                             : subquery && usage_of(*subquery->query).is_volatile;
           });
  };
  return std::ranges::any_of(call.args, varies) || varies(call.filter) ||
         std::ranges::any_of(call.order, varies, &bound::OrderedExpr::expr);
}

ExprPtr add_aggregate(Scope& scope, bound::AggregateCall call, Type type) {
  auto& calls = scope.aggregate.calls;
  auto found =
      is_volatile(call)
          ? calls.end()
          : std::ranges::find_if(calls, [&](const auto& other) { return same_call(call, other); });
  if (found == calls.end()) {
    call.id = scope.binder.new_column(type, call.function->name);
    found = calls.insert(found, std::move(call));
  }
  return scope.binder.reference(found->id);
}

bool is_key_of_every_set(const Scope& scope, ColumnId column) {
  const auto index = key_index(scope, scope.binder.reference(column));
  return index && std::ranges::all_of(scope.aggregate.grouping_sets, [&](const KeySet& set) {
           return std::ranges::binary_search(set, *index);
         });
}

// Then each of the table's other columns has one value in a group.
bool groups_by_primary_key(const Scope& scope, const RangeEntry& entry) {
  const catalog::Index* key = entry.table ? entry.table->declared_primary_key() : nullptr;
  return key != nullptr && !key->is_deferrable() &&
         std::ranges::all_of(key->parts, [&](const catalog::IndexPart& part) {
           return std::ranges::any_of(entry.columns, [&](const ScopeColumn& column) {
             return column.origin.number == *part.column + 1 &&
                    is_key_of_every_set(scope, column.id);
           });
         });
}

int first_use(const Scope& scope, ColumnId id) {
  for (const RangeEntry& entry : scope.entries) {
    for (const ScopeColumn& column : entry.columns) {
      if (!column.merged && column.id == id && column.used_at >= 0) {
        return column.used_at;
      }
    }
  }
  return -1;
}

// Reports an ungrouped column by its name and id.
using Ungrouped = std::function<void(const std::string&, ColumnId)>;

// Or the hidden row, which tableoid and ctid are computed from.
const ScopeColumn* column_with_id(const RangeEntry& entry, ColumnId id) {
  const auto is_it = [&](const ScopeColumn& column) { return !column.merged && column.id == id; };
  if (entry.row && is_it(*entry.row)) {
    return &*entry.row;
  }
  const auto found = std::ranges::find_if(entry.columns, is_it);
  return found != entry.columns.end() ? &*found : nullptr;
}

ExprPtr regroup_column(Scope& scope, const ExprPtr& expr, const Ungrouped& report) {
  const ColumnId id = expr->as<bound::ColumnRef>()->id;
  const ExprPtr column = scope.binder.reference(id);  // Without any relabelling.
  if (const ExprPtr key = find_key(scope, column)) {
    return make_expr(key->node, expr->type);
  }
  for (const PendingSet& set : std::span(scope.sets).first(scope.sets_beneath_grouping)) {
    if (std::ranges::count(set.call.columns, id) > 0) {
      throw unsupported("a set-returning call both inside a GROUP BY expression and outside it");
    }
  }
  for (const RangeEntry& entry : scope.entries) {
    if (entry.marker && entry.marker->id == id) {
      report(fmt::format("{}.*", entry.name), id);
    }
    const ScopeColumn* found = column_with_id(entry, id);
    if (found == nullptr) {
      continue;
    }
    if (!groups_by_primary_key(scope, entry)) {
      report(fmt::format("{}.{}", entry.name, found->name), id);
      break;
    }
    if (Recording* recording = scope.binder.recording) {
      recording->grouped_by_key.insert(entry.table->oid);
    }
    const types::Function& function = catalog::has_doubtful_key(scope.binder.catalog, *entry.table)
                                          ? syntax_functions().checked_group_value
                                          : syntax_functions().group_value;
    const ExprPtr value =
        add_aggregate(scope, {.function = &function, .args = {column}}, column->type);
    return make_expr(value->node, expr->type);
  }
  return expr;
}

ExprPtr regroup(Scope& scope, const ExprPtr& expr, const Ungrouped& report) {
  if (!expr || expr->as<bound::Constant>() || expr->as<bound::Parameter>()) {
    return expr;
  }
  if (ExprPtr key = find_key(scope, expr)) {
    return key;
  }
  if (expr->as<bound::ColumnRef>()) {
    return regroup_column(scope, expr, report);
  }
  if (const auto* subquery = expr->as<bound::Subquery>()) {
    if (const auto use = scope.ungrouped_subqueries.find(subquery->query);
        use != scope.ungrouped_subqueries.end()) {
      throw SqlError(*use->second);
    }
  }
  ExprList args;
  args.reserve(expr->args.size());
  for (const ExprPtr& arg : expr->args) {
    args.push_back(regroup(scope, arg, report));
  }
  return args == expr->args ? expr : make_expr(expr->node, expr->type, std::move(args));
}

BoundAggregate bind_over_rows_of(Scope& owner, Scope& scope, const ast::FunctionCall& call) {
  const Override in_aggregate(owner.in_aggregate, true);
  // The direct arguments of an ordered-set aggregate are matched with the keys.
  const Override inlines(scope.clause.inlines,
                         !call.within_group && (scope.clause.inlines || &owner == &scope));
  const std::size_t sets = scope.set_calls;
  BoundAggregate result = bind_aggregate_call(scope, call);
  if (scope.set_calls > sets) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "aggregate function calls cannot contain set-returning function calls");
  }
  return result;
}

// What binding an aggregate's arguments may change in an enclosing query.
struct OuterState {
  bool was_read() const { return scope->column_uses > column_uses; }

  Scope* scope;
  std::uint64_t column_uses;
  bool had_ungrouped_use;
  std::uint64_t common_table_uses;
};

// From the innermost query outwards.
std::vector<OuterState> states_of(Scope& scope) {
  std::vector<OuterState> states;
  for (Scope* level = &scope; level != nullptr; level = level->parent) {
    states.push_back(
        {level, level->column_uses, level->ungrouped_use != nullptr, level->common_table_uses});
  }
  return states;
}

// Like an aggregate, GROUPING belongs to the innermost query whose columns it reads.
Scope& owner_of_grouping(Scope& scope, const ast::ExprList& arguments) {
  const std::vector<OuterState> before = states_of(scope);
  for (const ast::ExprPtr& argument : arguments) {
    bind_expr(scope, *argument);
  }
  const auto innermost = std::ranges::find_if(before, &OuterState::was_read);
  if (innermost == before.end()) {
    return scope;
  }
  if (!innermost->had_ungrouped_use) {
    innermost->scope->ungrouped_use.reset();
  }
  return *innermost->scope;
}

}  // namespace

void bind_group_by(Scope& scope, const ast::Select& select, TargetList& targets) {
  scope.has_group_by = true;
  const bool has_sets = std::ranges::any_of(select.group_by, [](const ast::ExprPtr& item) {
    return item->as<ast::GroupingSet>() != nullptr;
  });
  KeySets sets = SetExpander(scope, targets, has_sets).expand_all(select.group_by);
  if (select.distinct_groupings) {
    std::set<KeySet> seen;
    std::erase_if(sets, [&](const KeySet& set) { return !seen.insert(set).second; });
  }
  if (sets.size() > 1) {
    scope.aggregate.grouping_sets = std::move(sets);
  }
}

ExprPtr bind_group_aggregate(Scope& scope, const ast::FunctionCall& call) {
  const std::vector<OuterState> before = states_of(scope);
  BoundAggregate aggregate = bind_over_rows_of(scope, scope, call);
  const auto innermost = std::ranges::find_if(before, &OuterState::was_read);
  Scope& owner = innermost == before.end() ? scope : *innermost->scope;
  if (owner.in_aggregate && owner.clause.aggregates) {
    throw SqlError(sqlstate::kGroupingError, "aggregate function calls cannot be nested");
  }
  if (!owner.clause.aggregates) {
    throw SqlError(sqlstate::kGroupingError, "aggregate functions are not allowed in {}",
                   owner.clause.name);
  }
  if (&owner != &scope) {
    if (std::any_of(before.begin(), innermost, [](const OuterState& state) {
          return state.scope->common_table_uses > state.common_table_uses;
        })) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "outer-level aggregate cannot use a nested CTE");
    }
    // The arguments were taken to read that query's groups, but they read its rows.
    if (!innermost->had_ungrouped_use) {
      owner.ungrouped_use.reset();
    }
    aggregate = bind_over_rows_of(owner, scope, call);
  }
  ExprPtr result = add_aggregate(owner, std::move(aggregate.call), aggregate.type);
  if (&owner != &scope) {
    scope.note_outer_value(*result);
  }
  return result;
}

ExprPtr bind_grouping_call(Scope& scope, const ast::ExprList& arguments) {
  Scope& owner = scope.parent != nullptr ? owner_of_grouping(scope, arguments) : scope;
  if (!owner.above_grouping()) {
    throw SqlError(sqlstate::kGroupingError, "grouping operations are not allowed in {}",
                   owner.in_aggregate ? "aggregate function calls" : owner.clause.name);
  }
  if (arguments.size() > kMaxGroupingArguments) {
    throw SqlError(sqlstate::kTooManyArguments, "GROUPING must have fewer than {} arguments",
                   kMaxGroupingArguments + 1);
  }
  KeySet keys;
  const Override reads_rows(owner.in_aggregate, true);
  const Override keeps_calls(scope.clause.inlines, false);
  for (const ast::ExprPtr& argument : arguments) {
    const auto index = key_index(owner, bind_expr(scope, *argument));
    if (!index) {
      throw SqlError(sqlstate::kGroupingError,
                     "arguments to GROUPING must be grouping expressions of the associated query "
                     "level")
          .at(argument->offset);
    }
    keys.push_back(*index);
  }
  if (owner.aggregate.grouping_sets.empty()) {
    return int_constant(0);
  }
  auto& calls = owner.aggregate.groupings;
  auto found = std::ranges::find(calls, keys, &bound::GroupingCall::keys);
  if (found == calls.end()) {
    found = calls.insert(found, {scope.binder.new_column(TypeId::kInt4, "grouping"), keys});
  }
  ExprPtr result = scope.binder.reference(found->id);
  if (&owner != &scope) {
    scope.note_outer_value(*result);
  }
  return result;
}

ExprPtr find_key(const Scope& scope, const ExprPtr& expr, std::optional<std::size_t> target) {
  std::optional<std::size_t> index = key_index(scope, expr);
  for (std::size_t i = index.value_or(scope.key_sources.size()); i < scope.key_sources.size();
       ++i) {
    const KeySource& source = scope.key_sources[i];
    if (target && source.target == target) {
      index = i;
      break;
    }
    if (!source.is_repeat && is_same_key(scope.aggregate.keys[i].expr, expr, scope.aggregate)) {
      index = i;
    }
  }
  return index ? scope.binder.reference(scope.aggregate.keys[*index].id) : nullptr;
}

bool reads_a_rolled_up_key(const Scope& scope, const bound::Expr& expr) {
  return std::ranges::any_of(free_columns(expr).list(), [&](ColumnId column) {
    return key_index(scope, scope.binder.reference(column)) && !is_key_of_every_set(scope, column);
  });
}

ExprPtr read_group(Scope& scope, const ExprPtr& expr) {
  return regroup(scope, expr, [&](const std::string& name, ColumnId id) {
    throw SqlError(sqlstate::kGroupingError,
                   "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate "
                   "function",
                   name)
        .at(first_use(scope, id));
  });
}

ExprPtr read_group_from_subquery(Scope& scope, const ExprPtr& column, int offset) {
  return regroup(scope, column, [&](const std::string& name, ColumnId /*id*/) {
    if (!scope.ungrouped_use) {
      scope.ungrouped_use = std::make_unique<SqlError>(
          SqlError(sqlstate::kGroupingError,
                   "subquery uses ungrouped column \"{}\" from outer query", name)
              .at(offset));
    }
  });
}

}  // namespace baton::sql::binding
