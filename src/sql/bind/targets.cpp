#include "sql/bind/targets.h"

#include <algorithm>

#include "sql/bind/call.h"
#include "sql/bind/coerce.h"
#include "sql/bind/equality.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/names.h"
#include "types/io.h"

namespace baton::sql::binding {
namespace {

constexpr std::size_t kMaxTargets = 1664;

// A weak name, such as a cast's type, gives way to a strong one from further in.
struct Name {
  std::string_view text = "?column?";
  bool strong = false;
};

Name choose_name(const ast::Expr& expr);

Name name_of_subquery(const ast::Subquery& subquery) {
  using Kind = ast::Subquery::Kind;
  if (subquery.kind != Kind::kScalar) {
    return subquery.left ? Name{} : Name{subquery.kind == Kind::kExists ? "exists" : "array", true};
  }
  const ast::Query* query = subquery.query.get();
  while (const auto* operation = query->as<ast::SetOperation>()) {
    query = operation->left.get();
  }
  const auto* select = query->as<ast::Select>();
  if (select == nullptr || select->targets.empty()) {
    return {"column1", true};
  }
  const ast::Target& target = select->targets.front();
  return {target.alias.empty() ? name_of(*target.expr) : target.alias, true};
}

Name strong_or(const ast::ExprPtr& inner, std::string_view weak) {
  const Name name = inner ? choose_name(*inner) : Name{};
  return name.strong ? name : Name{weak};
}

Name choose_name(const ast::Expr& expr) {
  static constexpr std::array<std::string_view, 5> kSpecialCalls = {
      "coalesce", "nullif", "greatest", "least", "grouping"};
  if (const auto* column = expr.as<ast::ColumnRef>()) {
    return column->path.empty() ? Name{} : Name{column->path.back(), true};
  }
  if (const auto* call = expr.as<ast::FunctionCall>()) {
    return {call->name.name, true};
  }
  if (const auto* call = expr.as<ast::SpecialCall>()) {
    return {kSpecialCalls.at(raw(call->kind)), true};
  }
  if (const auto* value = expr.as<ast::SessionValue>()) {
    return {value->keyword, true};
  }
  if (const auto* field = expr.as<ast::FieldSelection>()) {
    return {field->name, true};
  }
  if (const auto* cast = expr.as<ast::Cast>()) {
    return strong_or(cast->argument, cast->type.name.name);
  }
  if (const auto* choice = expr.as<ast::Case>()) {
    return strong_or(choice->otherwise, "case");
  }
  if (const auto* collate = expr.as<ast::Collate>()) {
    return choose_name(*collate->argument);
  }
  if (const auto* subscript = expr.as<ast::Subscript>()) {
    return choose_name(*subscript->argument);
  }
  if (const auto* subquery = expr.as<ast::Subquery>()) {
    return name_of_subquery(*subquery);
  }
  return expr.as<ast::ArrayConstructor>() ? Name{"array", true}
         : expr.as<ast::RowConstructor>() ? Name{"row", true}
                                          : Name{};
}

const std::string* bare_name(const ast::Expr& expr) {
  const auto* column = expr.as<ast::ColumnRef>();
  return column && !column->star && column->path.size() == 1 ? column->path.data() : nullptr;
}

// A stored view's column keeps its name when the table's column gets another.
void record_name(const Binder& binder, const ast::Target& target, std::string_view name) {
  const Renaming& renaming = binder.recording->renaming;
  if (renaming.column && target.alias.empty() &&
      binder.catalog.table(renaming.relation).columns[*renaming.column].name == name) {
    binder.recording->substitutions[&target.alias] = " AS " + types::quote_identifier(name);
  }
}

void check_count(std::size_t count) {
  if (count > kMaxTargets) {
    throw SqlError(sqlstate::kTooManyColumns, "target lists can have at most {} entries",
                   kMaxTargets);
  }
}

}  // namespace

std::string_view name_of(const ast::Expr& expr) { return choose_name(expr).text; }

TargetList::TargetList(Scope& scope, const std::vector<ast::Target>& targets) : scope_(scope) {
  values_.reserve(targets.size());
  syntax_.reserve(targets.size());
  for (const ast::Target& target : targets) {
    if (const auto columns = expand_star(scope, *target.expr)) {
      values_.insert(values_.end(), columns->begin(), columns->end());
      syntax_.resize(values_.size());
    } else {
      values_.push_back({target.alias.empty() ? name_of(*target.expr) : target.alias});
      syntax_.push_back(&target);
    }
    check_count(values_.size());
  }
  result_width_ = values_.size();
  for (const NamedValue& value : values_) {
    scope.binder.note_label(value.name);
  }
}

TargetList::TargetList(Scope& scope, std::vector<NamedValue> columns)
    : scope_(scope), values_(std::move(columns)), result_width_(values_.size()) {}

void TargetList::bind(std::size_t index) {
  NamedValue& value = values_[index];
  if (value.expr) {
    return;
  }
  const ast::Expr& expr = *syntax_[index]->expr;
  if (expr.as<ast::ColumnRef>()) {
    NamedValue column = located(expr.offset, [&] { return bind_column(scope_, expr); });
    value.expr = std::move(column.expr);
    value.origin = column.origin;
  } else {
    value.expr = bind_expr(scope_, expr);
  }
  if (scope_.binder.recording != nullptr) {
    record_name(scope_.binder, *syntax_[index], value.name);
  }
}

void TargetList::bind_all() {
  for (std::size_t i = 0; i < result_width_; ++i) {
    bind(i);
  }
}

void TargetList::separate_sets() {
  if (scope_.sets.empty()) {
    return;
  }
  std::vector<const ast::Expr*> written(syntax_.size());
  std::ranges::transform(syntax_, written.begin(), [](const ast::Target* target) {
    return target != nullptr ? target->expr.get() : nullptr;
  });
  binding::separate_sets(scope_, written, [&](std::size_t index) {
    values_[index].expr = bind_expr(scope_, *written[index]);
  });
}

std::size_t TargetList::settle(std::size_t index) {
  bind(index);
  values_[index].expr = settle_type(scope_.binder, values_[index].expr);
  return index;
}

std::optional<std::size_t> TargetList::find_by_name(std::string_view name,
                                                    std::string_view clause) {
  std::optional<std::size_t> found;
  for (std::size_t i = 0; i < result_width_; ++i) {
    if (values_[i].name != name) {
      continue;
    }
    settle(i);
    if (found && !is_same_key(values_[*found].expr, values_[i].expr, scope_.aggregate)) {
      throw SqlError(sqlstate::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause, name);
    }
    found = found.value_or(i);
  }
  return found;
}

// An item with a target's very text is not bound again, and a view stores it as that target.
std::optional<std::size_t> TargetList::find_by_text(const ast::Expr& item) {
  std::string text;
  for (std::size_t i = 0; i < syntax_.size(); ++i) {
    if (syntax_[i] == nullptr || syntax_[i]->expr->node.index() != item.node.index()) {
      continue;
    }
    if (text.empty()) {
      text = to_sql(item);
    }
    if (to_sql(*syntax_[i]->expr) == text) {
      settle(i);
      if (Recording* recording = scope_.binder.recording) {
        recording->substitutions.emplace(&item,
                                         to_sql(*syntax_[i]->expr, recording->substitutions));
      }
      return i;
    }
  }
  return std::nullopt;
}

std::optional<std::size_t> TargetList::find_by_label(const ast::Expr& item,
                                                     std::string_view clause) {
  if (const std::string* name = bare_name(item)) {
    return located(item.offset, [&] { return find_by_name(*name, clause); });
  }
  const auto* literal = item.as<ast::Literal>();
  if (literal == nullptr) {
    return item.as<ast::ColumnRef>() ? std::nullopt : find_by_text(item);
  }
  if (literal->kind != ast::Literal::Kind::kInteger) {
    throw SqlError(sqlstate::kSyntaxError, "non-integer constant in {}", clause).at(item.offset);
  }
  if (literal->integer < 1 || std::cmp_greater(literal->integer, result_width_)) {
    throw SqlError(sqlstate::kInvalidColumnReference, "{} position {} is not in select list",
                   clause, literal->integer)
        .at(item.offset);
  }
  return settle(literal->integer - 1);
}

// A target that is still waiting is bound on trial, since its subqueries must later read groups.
ExprPtr TargetList::as_key(std::size_t index) {
  if (values_[index].expr) {
    return values_[index].expr;
  }
  const auto [trial, is_new] = trials_.try_emplace(index);
  if (is_new) {
    const Override sets(scope_.sets, scope_.sets);
    const Override written_sets(scope_.written_sets, scope_.written_sets);
    const Override<Recording*> unrecorded(scope_.binder.recording, nullptr);
    try {
      trial->second = bind_expr(scope_, *syntax_[index]->expr);
      if (trial->second->as<bound::Constant>()) {
        trial->second = settle_type(scope_.binder, trial->second);
      }
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kGroupingError && error.state != sqlstate::kWindowingError) {
        throw;
      }
    }
  }
  return trial->second;
}

std::size_t TargetList::first_like(std::size_t index) {
  std::size_t first = 0;
  while (first < index && !is_same_key(as_key(first), values_[index].expr, scope_.aggregate)) {
    ++first;
  }
  return first;
}

ExprPtr TargetList::bind_group_key(const ast::Expr& item, KeySource* source) {
  const std::string* name = bare_name(item);
  if (name == nullptr || !located(item.offset, [&] { return has_column(scope_, *name); })) {
    if (auto index = find_by_label(item, "GROUP BY")) {
      if (source != nullptr) {
        const std::size_t first = first_like(*index);
        if (name == nullptr && !item.as<ast::Literal>()) {
          index = settle(first);  // Only a name or a number can pick a later one.
        }
        *source = {index, first != *index};
      }
      if (Recording* recording = scope_.binder.recording) {
        // By number, since a table may later gain a column of that name, which would win.
        recording->substitutions[&item] = std::to_string(*index + 1);
      }
      return values_[*index].expr;
    }
  }
  return settle_type(scope_.binder, bind_expr(scope_, item));
}

std::size_t TargetList::find_or_add(const ast::Expr& item, std::string_view clause) {
  if (const auto index = find_by_label(item, clause)) {
    return *index;
  }
  const ExprPtr value = settle_type(scope_.binder, bind_expr(scope_, item));
  const auto found = std::ranges::find_if(values_, [&](const NamedValue& other) {
    return is_same_key(other.expr, value, scope_.aggregate);
  });
  if (found != values_.end()) {
    return found - values_.begin();
  }
  values_.push_back({.expr = value});
  check_count(values_.size());
  return values_.size() - 1;
}

}  // namespace baton::sql::binding
