#include "sql/bind/equality.h"

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "sql/bind/same_value.h"
#include "sql/bind/scope.h"
#include "sql/bind/syntax_functions.h"
#include "sql/bound/walk.h"

namespace baton::sql::binding {
namespace {

template <typename T, typename... Choices>
constexpr bool kIsAmong = (std::is_same_v<T, Choices> || ...);

// All the fields of a part of a tree. One that gains a field does not compile until it is moved.
template <typename T>
auto tied_fields(const T& part) {
  if constexpr (std::is_empty_v<T>) {
    return std::tie();
  } else if constexpr (kIsAmong<T, bound::Parameter, bound::ColumnRef, bound::Call, bound::InList,
                                bound::Let, bound::ExternalRows>) {
    const auto& [a] = part;
    return std::tie(a);
  } else if constexpr (kIsAmong<T, bound::ArrayCompare, bound::NamedExpr, bound::Values,
                                bound::SetCall, bound::Compute, bound::GroupingCall, bound::Sort,
                                bound::Distinct, bound::Lock, bound::Query, bound::With,
                                bound::CteScan>) {
    const auto& [a, b] = part;
    return std::tie(a, b);
  } else if constexpr (kIsAmong<T, bound::SortKey, bound::Filter, bound::OrderedExpr,
                                bound::FrameBound, bound::LockTarget>) {
    const auto& [a, b, c] = part;
    return std::tie(a, b, c);
  } else if constexpr (kIsAmong<T, bound::Join, bound::Frame, bound::Window, bound::Limit,
                                bound::Cte>) {
    const auto& [a, b, c, d] = part;
    return std::tie(a, b, c, d);
  } else if constexpr (kIsAmong<T, bound::Scan, bound::Aggregate, bound::SetOperation,
                                bound::Recursive, bound::ExpandSets>) {
    const auto& [a, b, c, d, e] = part;
    return std::tie(a, b, c, d, e);
  } else {
    static_assert(kIsAmong<T, bound::AggregateCall, bound::WindowCall>);
    const auto& [a, b, c, d, e, f] = part;
    return std::tie(a, b, c, d, e, f);
  }
}

// Matches the ids of one tree with those of another, one to one.
template <typename Id>
class IdPairs {
 public:
  bool match(Id left, Id right) {
    return right_of_.try_emplace(left, right).first->second == right &&
           left_of_.try_emplace(right, left).first->second == left;
  }
  // Whether each id on the left is matched with itself, or else `may_differ`.
  bool differ_only_in(absl::FunctionRef<bool(Id)> may_differ) const {
    return std::ranges::all_of(right_of_, [&](const auto& pair) {
      return pair.first == pair.second || may_differ(pair.first);
    });
  }

 private:
  absl::flat_hash_map<Id, Id> right_of_;
  absl::flat_hash_map<Id, Id> left_of_;
};

class Comparer {
 public:
  explicit Comparer(const bound::Aggregate* groups) : groups_(groups) {}

  bool compare(const ExprPtr& left, const ExprPtr& right) {
    if (!same(left, right)) {
      return false;
    }
    if (!met_own_columns_) {
      return true;
    }
    // Only what the expressions define themselves may have other ids.
    const bound::Usage usage = usage_of(*left);
    return columns_.differ_only_in([&](ColumnId id) { return usage.defined.contains(id); }) &&
           tables_.differ_only_in(
               [&](bound::CteId id) { return std::ranges::count(usage.cte_scans, id) == 0; });
  }

 private:
  // Null unless the column is one of the groups' that repeats a value of their rows.
  ExprPtr value_in_rows(ColumnId id) const {
    if (groups_ == nullptr) {
      return nullptr;
    }
    if (const auto key = std::ranges::find(groups_->keys, id, &bound::NamedExpr::id);
        key != groups_->keys.end()) {
      return key->expr;
    }
    const auto call = std::ranges::find(groups_->calls, id, &bound::AggregateCall::id);
    return call != groups_->calls.end() &&
                   (call->function == &syntax_functions().group_value ||
                    call->function == &syntax_functions().checked_group_value)
               ? call->args.front()
               : nullptr;
  }

  ExprPtr over_rows(const ExprPtr& expr) const {
    const auto* column = in_subquery_ ? expr->as<bound::ColumnRef>() : nullptr;
    const ExprPtr value = column != nullptr ? value_in_rows(column->id) : nullptr;
    return value ? make_expr(value->node, expr->type, value->args) : expr;
  }

  bool same(const ExprPtr& left, const ExprPtr& right) {
    if (!left || !right || (left == right && !met_own_columns_)) {
      return left == right;
    }
    return same(*over_rows(left), *over_rows(right));
  }

  bool same(const bound::Expr& left, const bound::Expr& right) {
    if (left.node.index() != right.node.index() || left.type.base() != right.type.base()) {
      return false;
    }
    if (const auto* call = left.as<bound::Call>();
        call && (left.type != right.type || bound::tells_domains_apart(left, right) ||
                 (in_subquery_ && groups_ == nullptr &&
                  call->function->volatility == types::Volatility::kVolatile))) {
      return false;
    }
    const Override inside(in_subquery_, in_subquery_ || left.as<bound::Subquery>() != nullptr);
    met_own_columns_ |= in_subquery_ || left.as<bound::Let>() != nullptr;
    return same(left.node, right.node) && same(left.args, right.args);
  }

  bool same(ColumnId left, ColumnId right) {
    return met_own_columns_ ? columns_.match(left, right) : left == right;
  }
  bool same(const bound::Subquery& left, const bound::Subquery& right) {
    const bool has_result =
        left.kind == bound::SubqueryKind::kScalar || left.kind == bound::SubqueryKind::kArray;
    return left.kind == right.kind && left.labels == right.labels &&
           (!has_result || same(left.result, right.result)) && same(left.query, right.query);
  }
  bool same(bound::CteId left, bound::CteId right) { return tables_.match(left, right); }
  bool same(const RelPtr& left, const RelPtr& right) { return same(left->node, right->node); }
  static bool same(const bound::Constant& left, const bound::Constant& right) {
    return left.value.identical(right.value);
  }
  static bool same(const bound::Modify& left, const bound::Modify& right) {
    return &left == &right;
  }
  static bool same(const std::string& left, const std::string& right) { return left == right; }

  template <typename T>
  bool same(const std::vector<T>& left, const std::vector<T>& right) {
    return std::ranges::equal(left, right,
                              [this](const T& a, const T& b) { return this->same(a, b); });
  }
  template <typename T>
  bool same(const std::optional<T>& left, const std::optional<T>& right) {
    return left && right ? same(left.value(), right.value()) : !left && !right;
  }
  template <typename... Kinds>
  bool same(const std::variant<Kinds...>& left, const std::variant<Kinds...>& right) {
    return left.index() == right.index() &&
           std::visit([&]<typename T>(const T& one) { return this->same(one, std::get<T>(right)); },
                      left);
  }
  template <typename T>
  bool same(const T& left, const T& right) {
    if constexpr (std::is_scalar_v<T>) {
      return left == right;
    } else {
      const auto a = tied_fields(left);
      const auto b = tied_fields(right);
      return [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
        return (this->same(std::get<kIndex>(a), std::get<kIndex>(b)) && ...);
      }(std::make_index_sequence<std::tuple_size_v<decltype(a)>>());
    }
  }

  const bound::Aggregate* groups_;
  bool in_subquery_ = false;
  bool met_own_columns_ = false;  // From then on ids are paired, and judged at the end.
  IdPairs<ColumnId> columns_;
  IdPairs<bound::CteId> tables_;
};

}  // namespace

bool equal(const ExprPtr& left, const ExprPtr& right) {
  return Comparer(nullptr).compare(left, right);
}

bool equal(const bound::OrderedExpr& left, const bound::OrderedExpr& right) {
  return left.descending == right.descending && left.nulls_first == right.nulls_first &&
         equal(left.expr, right.expr);
}

bool is_same_key(const ExprPtr& left, const ExprPtr& right, const bound::Aggregate& groups) {
  return Comparer(&groups).compare(left, right);
}

}  // namespace baton::sql::binding
