// Each step lists its members once, in members_of(), for both ways. They are taken apart by
// structured bindings, so a member that is added to a step and not listed here does not compile.
#include "sql/plan/shipping.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "sql/bind/syntax_functions.h"
#include "sql/plan/parallel_rules.h"
#include "sql/plan/planner.h"
#include "types/cast.h"
#include "types/registry.h"

namespace baton::sql::plan {
namespace {

struct NotShipped : std::exception {};

template <typename T>
concept ShippedAsItIs = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_empty_v<T>;

template <typename T, typename... Others>
concept OneOf = (std::is_same_v<std::remove_const_t<T>, Others> || ...);

template <typename T, typename Visit>
void members_of(T& whole, Visit& visit) {
  if constexpr (OneOf<T, Values, Filter, Gate, bound::Parameter, bound::ColumnRef, bound::Let,
                      bound::Call, bound::InList>) {
    auto& [a] = whole;
    visit(a);
  } else if constexpr (OneOf<T, KeyMatch, Project, NestedLoop, LookupJoin, Distinct,
                             bound::Constant, bound::ArrayCompare, bound::ColumnInfo>) {
    auto& [a, b] = whole;
    visit(a, b);
  } else if constexpr (OneOf<T, KeyBound, Estimate, SortKey, types::Type>) {
    auto& [a, b, c] = whole;
    visit(a, b, c);
  } else if constexpr (OneOf<T, Node, TokenSearch, bound::Scan>) {
    auto& [a, b, c, d, e] = whole;
    visit(a, b, c, d, e);
  } else if constexpr (OneOf<T, Aggregate>) {
    auto& [a, b, c, d, e, f] = whole;
    visit(a, b, c, d, e, f);
  } else if constexpr (OneOf<T, HashJoin, AggregateCall>) {
    auto& [a, b, c, d, e, f, g] = whole;
    visit(a, b, c, d, e, f, g);
  } else if constexpr (OneOf<T, TableScan>) {
    // It is right without the two that are named.
    auto& [a, b, c, d, e, within, f, g, h, i, j, k, l, m, ctids, n] = whole;
    visit(a, b, c, d, e, f, g, h, i, j, k, l, m, n);
  } else {
    throw NotShipped();
  }
}

// A function is named by its place among these. `call` is null for an aggregate.
std::vector<const types::Function*> functions_named(std::string_view name, const Expr* call,
                                                    const catalog::Catalog& catalog) {
  const binding::SyntaxFunctions& syntax = binding::syntax_functions();
  std::vector<const types::Function*> found{&syntax.relabel,    &syntax.array,    &syntax.element,
                                            &syntax.slice,      &syntax.greatest, &syntax.least,
                                            &syntax.group_value};
  std::ranges::copy(catalog.functions().overloads(name), std::back_inserter(found));
  if (call != nullptr && call->args.size() == 1) {
    const types::Type from = call->args[0]->type;
    found.push_back(types::find_comparison_cast(from.id, call->type.id));
    for (const types::CastStep& step :
         types::find_cast(from, call->type, types::CastContext::kExplicit)
             .value_or(types::CastPlan())) {
      found.push_back(step.function);
    }
  }
  return found;
}

class PlanWriter {
 public:
  PlanWriter(std::string& out, const catalog::Catalog& catalog, AskSession ask)
      : out_(out), catalog_(catalog), ask_(ask) {}

  template <typename... Parts>
  void operator()(const Parts&... parts) {
    stack_.check();
    (put(parts), ...);
  }

 private:
  template <typename T>
  void put(const T& whole) {
    if constexpr (!ShippedAsItIs<T>) {
      members_of(whole, *this);
    } else if constexpr (!std::is_empty_v<T>) {
      ByteWriter(out_).fixed(whole);
    }
  }
  template <typename T>
  void put(const std::vector<T>& items) {
    put(items.size());
    std::ranges::for_each(items, std::ref(*this));
  }
  template <typename T>
  void put(const std::optional<T>& item) {
    item ? (*this)(true, *item) : put(false);
  }
  template <typename T>
  void put(const std::shared_ptr<const T>& item) {
    item ? (*this)(true, *item) : put(false);
  }
  template <typename... Kinds>
  void put(const std::variant<Kinds...>& item) {
    put(item.index());
    std::visit(std::ref(*this), item);
  }
  void put(const std::string& text) { ByteWriter(out_).sized(text); }
  void put(const types::Value& value) { types::pack_value(value, out_); }
  // Each partition's scan has all the conditions, so it is right without the pruning.
  void put(const Append& append) { put(append.pruning != nullptr); }
  bool only_asks_session(const Expr& expr) const {
    const auto* call = expr.as<bound::Call>();
    return call != nullptr && call->function->needs_session &&
           call->function->volatility != types::Volatility::kVolatile &&
           std::ranges::count(catalog_.functions().overloads(call->function->name),
                              call->function) != 0 &&
           std::ranges::all_of(expr.args, &Expr::as<bound::Constant>);
  }
  void put(const Expr& expr) {
    if (only_asks_session(expr)) {
      const std::optional<types::Value> value = ask_(std::make_shared<Expr>(expr));
      return value ? put(*constant(*value, expr.type)) : throw NotShipped();
    }
    constexpr std::size_t kMostBytes = 1 << 20;
    if (out_.size() > kMostBytes) {
      throw NotShipped();
    }
    (*this)(expr.type, expr.args);
    call_ = &expr;
    put(expr.node);
    call_ = nullptr;
  }
  void put(const types::Function* function) {
    const auto all = functions_named(function->name, call_, catalog_);
    const std::size_t place = std::ranges::find(all, function) - all.begin();
    if (place == all.size()) {
      throw NotShipped();
    }
    (*this)(function->name, place);
  }
  void put(const bound::Scan* scan) { put(*scan); }
  void put(const catalog::Table* table) {
    if (txn::is_private(table->tree)) {
      throw NotShipped();
    }
    (*this)(table->oid, table->tree, table->layout_version);
  }
  void put(const catalog::Index* index) { put(index != nullptr ? index->oid : catalog::kNoOid); }

  std::string& out_;
  const catalog::Catalog& catalog_;
  AskSession ask_;
  const Expr* call_ = nullptr;
  StackLimit stack_;
};

class PlanReader {
 public:
  PlanReader(std::string_view bytes, Plan& plan)
      : in_(plan.statement.arena.copy(bytes)), plan_(plan) {}

  template <typename... Parts>
  void operator()(Parts&... parts) {
    stack_.check();
    (get(parts), ...);
  }
  template <typename T>
  T take() {
    T item{};
    (*this)(item);
    return item;
  }
  static void require(bool fits) {
    if (!fits) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     "a plan is from another release or schema");
    }
  }

 private:
  template <typename T>
  void get(T& whole) {
    if constexpr (!ShippedAsItIs<T>) {
      members_of(whole, *this);
    } else if constexpr (!std::is_empty_v<T>) {
      whole = in_.fixed<T>();
    }
  }
  template <typename T>
  void get(std::vector<T>& items) {
    for (auto left = take<std::size_t>(); left > 0; --left) {
      items.push_back(take<T>());
    }
  }
  template <typename T>
  void get(std::optional<T>& item) {
    item = take<bool>() ? std::optional(take<T>()) : std::nullopt;
  }
  template <typename T>
  void get(std::shared_ptr<const T>& item) {
    if (take<bool>()) {
      const auto made = std::make_shared<T>();
      get(*made);
      item = made;
    }
  }
  template <typename... Kinds>
  void get(std::variant<Kinds...>& item) {
    auto index = take<std::size_t>();
    require(index < sizeof...(Kinds));
    ((index-- == 0 ? get(item.template emplace<Kinds>()) : void()), ...);
  }
  void get(std::string& text) { text = in_.sized(); }
  void get(types::Value& value) { value = types::unpack_value(in_); }
  void get(Append& append) {
    append.pruning = take<bool>() ? std::make_shared<Pruning>() : nullptr;
  }
  void get(Expr& expr) {
    (*this)(expr.type, expr.args);
    call_ = &expr;
    get(expr.node);
    call_ = nullptr;
  }
  void get(const types::Function*& function) {
    const auto all = functions_named(in_.sized(), call_, *plan_.catalog);
    const auto place = take<std::size_t>();
    require(place < all.size() && all[place] != nullptr);
    function = all[place];
  }
  void get(const bound::Scan*& scan) {
    scan = plan_.rewritten.emplace_back(make_rel(take<bound::Scan>()))->as<bound::Scan>();
  }
  void get(const catalog::Table*& table) {
    table_ = table = plan_.catalog->find_table(take<catalog::Oid>());
    require(table != nullptr && table->tree == take<TreeId>() &&
            table->layout_version == take<decltype(table->layout_version)>());
  }
  void get(const catalog::Index*& index) {
    if (const auto oid = take<catalog::Oid>(); oid != catalog::kNoOid) {
      const auto found = std::ranges::find(table_->indexes, oid, &catalog::Index::oid);
      require(found != table_->indexes.end());
      index = &*found;
    }
  }

  ByteReader in_;
  Plan& plan_;
  const Expr* call_ = nullptr;
  const catalog::Table* table_ = nullptr;  // The last, whose indexes follow it.
  StackLimit stack_;
};

}  // namespace

std::optional<std::string> ship(const Node& root, const Plan& plan, AskSession ask) try {
  if (plan.statement.calls_stable_routine) {
    return std::nullopt;
  }
  std::string bytes;
  PlanWriter(bytes, *plan.catalog, ask)(std::string(BATON_VERSION), plan.statement.columns,
                                        plan.statement.parameters, root);
  const PlanPtr arrived = plan_of_shipped(bytes, plan.catalog);
  return is_portable_tree(*arrived->root, *arrived) ? std::optional(bytes) : std::nullopt;
} catch (const NotShipped&) {
  return std::nullopt;
}

PlanPtr plan_of_shipped(std::string_view bytes, catalog::CatalogPtr catalog) {
  const auto plan = std::make_shared<Plan>();
  plan->catalog = std::move(catalog);
  plan->is_large = true;
  bound::Statement& statement = plan->statement;
  PlanReader reader(bytes, *plan);
  PlanReader::require(reader.take<std::string>() == BATON_VERSION);
  reader(statement.columns, statement.parameters);
  plan->root = make_node(reader.take<Node>());
  statement.root = make_rel(bound::Values{});
  for (const ColumnId id : plan->root->columns) {
    statement.output.push_back({.id = id, .type = statement.type_of(id)});
  }
  return plan;
}

}  // namespace baton::sql::plan
