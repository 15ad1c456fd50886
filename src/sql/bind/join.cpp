#include "sql/bind/join.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/names.h"
#include "types/io.h"

namespace baton::sql::binding {
namespace {

using JoinKind = ast::Join::Kind;
using Columns = std::vector<ScopeColumn>;

std::vector<std::string_view> shared_names(const ast::Join& join, const Columns& left,
                                           const Columns& right) {
  std::vector<std::string_view> names(join.using_columns.begin(), join.using_columns.end());
  for (const ScopeColumn& column : left) {
    if (join.natural && std::ranges::count(right, column.name, &ScopeColumn::name) > 0) {
      names.push_back(column.name);
    }
  }
  return names;
}

// Removes the column from its side.
ScopeColumn take_column(Scope& scope, Columns& columns, std::string_view name,
                        std::string_view side) {
  const auto count = std::ranges::count(columns, name, &ScopeColumn::name);
  if (count == 0) {
    throw SqlError(sqlstate::kUndefinedColumn,
                   "column \"{}\" specified in USING clause does not exist in {} table", name,
                   side);
  }
  if (count > 1) {
    throw SqlError(sqlstate::kAmbiguousColumn,
                   "common column name \"{}\" appears more than once in {} table", name, side);
  }
  const auto found = std::ranges::find(columns, name, &ScopeColumn::name);
  ScopeColumn column = std::move(*found);
  columns.erase(found);
  scope.need_to_read(column);
  record_use(scope, column);
  refuse_renaming(scope, column);
  return column;
}

ScopeColumn merge(Scope& scope, JoinKind kind, const ScopeColumn& left, const ScopeColumn& right) {
  const ExprList written{scope.value_of(left), scope.value_of(right)};
  ExprList values = written;
  const Type type = coerce_to_common_type(scope.binder, values, "JOIN/USING");
  // In an inner join either side will do, and one that needs no cast is better.
  const bool use_right =
      kind == JoinKind::kRight ||
      (kind == JoinKind::kInner && written[0]->type != type && written[1]->type == type);
  ScopeColumn result = use_right ? right : left;
  if (kind != JoinKind::kFull && written[use_right ? 1 : 0]->type == type) {
    return result;
  }
  result.merged = kind == JoinKind::kFull ? make_expr(bound::Coalesce{}, type, std::move(values))
                                          : coerce(scope.binder, values[use_right ? 1 : 0], type,
                                                   CastContext::kExplicit);
  result.origin = {};
  result.need.reset();                   // The join itself has read both sides.
  result.source = scope.entries.size();  // The join's own entry.
  return result;
}

// So that a stored view does not start to join on columns that its tables gain later.
void record_natural(Recording& recording, const ast::Join& join,
                    const std::vector<std::string_view>& names) {
  std::vector<std::string> quoted;
  std::ranges::transform(names, std::back_inserter(quoted), types::quote_identifier);
  recording.substitutions[&join.natural] =
      names.empty() ? " ON true" : fmt::format(" USING ({})", fmt::join(quoted, ", "));
}

struct Matched {
  Columns columns;
  ExprPtr condition;
};

Matched match_sides(Scope& scope, const ast::Join& join, Columns left, Columns right) {
  Matched result;
  ExprList tests;
  const std::vector<std::string_view> names = shared_names(join, left, right);
  for (const std::string_view name : names) {
    if (std::ranges::count(result.columns, name, &ScopeColumn::name) > 0) {
      throw SqlError(sqlstate::kDuplicateColumn,
                     "column name \"{}\" appears more than once in USING clause", name);
    }
    const ScopeColumn a = take_column(scope, left, name, "left");
    const ScopeColumn b = take_column(scope, right, name, "right");
    result.columns.push_back(merge(scope, join.kind, a, b));
    tests.push_back(call_operator(scope.binder, "=", {scope.value_of(a), scope.value_of(b)}));
  }
  if (join.natural && scope.binder.recording != nullptr) {
    record_natural(*scope.binder.recording, join, names);
  }
  if (!tests.empty() || join.kind != JoinKind::kInner) {
    result.condition = all_of(std::move(tests));
  }
  result.columns.insert(result.columns.end(), left.begin(), left.end());
  result.columns.insert(result.columns.end(), right.begin(), right.end());
  return result;
}

// Lets a whole-row reference tell a missing row from a row of NULLs. The planner drops the column
// if nothing reads it.
RelPtr add_witnesses(Scope& scope, std::size_t first, RelPtr side) {
  ColumnMaker maker(scope.binder);
  for (RangeEntry& entry : std::span(scope.entries).subspan(first)) {
    if (entry.name_visible && entry.witness() == nullptr) {
      entry.marker = {.name = "*", .id = maker.column_for(bool_constant(true))};
    }
  }
  return maker.compute(std::move(side));
}

void add_join_entry(Scope& scope, std::size_t first, Columns columns, const ast::Alias& alias) {
  const bool aliased = !alias.name.empty();
  for (RangeEntry& entry : std::span(scope.entries).subspan(first)) {
    entry.columns_visible = false;
    entry.name_visible = entry.name_visible && !aliased;
  }
  for (const ScopeColumn& column : columns) {
    if (aliased && !column.merged) {
      record_use(scope, column);
      refuse_renaming(scope, column);
    }
  }
  rename_columns(columns, alias.columns, "join expression", alias.name);
  scope.add_entry({.kind = RangeEntry::Kind::kJoin,
                   .name = alias.name,
                   .aliased = aliased,
                   .columns = std::move(columns),
                   .name_visible = aliased});
}

}  // namespace

RelPtr bind_join(Scope& scope, const ast::Join& join, const ast::Alias& alias,
                 const std::function<RelPtr(const ast::FromItem&)>& bind_side) {
  const bool left_nullable = join.kind == JoinKind::kRight || join.kind == JoinKind::kFull;
  const bool right_nullable = join.kind == JoinKind::kLeft || join.kind == JoinKind::kFull;
  const auto bind_part = [&](const ast::FromItem& item, bool nullable) {
    if (!nullable) {
      return bind_side(item);
    }
    const Override<std::string_view> side(scope.barrier_to_recursion, "an outer join");
    const std::size_t first_entry = scope.entries.size();
    return add_witnesses(scope, first_entry, bind_side(item));
  };
  const auto set_flag = [&](std::size_t from, std::size_t to, bool RangeEntry::* flag, bool value) {
    for (std::size_t i = from; i < to; ++i) {
      scope.entries[i].*flag = value;
    }
  };

  const std::size_t first = scope.entries.size();
  RelPtr left = bind_part(*join.left, left_nullable);
  const std::size_t middle = scope.entries.size();
  set_flag(first, middle, &RangeEntry::lateral_forbidden, left_nullable);
  RelPtr right = bind_part(*join.right, right_nullable);
  set_flag(first, middle, &RangeEntry::lateral_forbidden, false);

  Matched matched =
      match_sides(scope, join, scope.entries[middle - 1].columns, scope.entries.back().columns);
  if (join.condition) {
    const Override visible(scope.first_visible, first);
    matched.condition = bind_condition(scope, join.condition,
                                       {.name = "JOIN conditions", .inlines = true}, "JOIN/ON");
  }
  set_flag(left_nullable ? first : middle, right_nullable ? scope.entries.size() : middle,
           &RangeEntry::nullable, true);
  add_join_entry(scope, first, std::move(matched.columns), alias);

  const bound::JoinKind kind = join.kind == JoinKind::kLeft    ? bound::JoinKind::kLeft
                               : join.kind == JoinKind::kRight ? bound::JoinKind::kRight
                               : join.kind == JoinKind::kFull  ? bound::JoinKind::kFull
                                                               : bound::JoinKind::kInner;
  return make_rel(
      bound::Join{kind, std::move(left), std::move(right), std::move(matched.condition)});
}

}  // namespace baton::sql::binding
