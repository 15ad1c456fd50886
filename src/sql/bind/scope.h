// The names that one query can see, and what its expressions have asked of it so far.
#pragma once

#include <optional>

#include "sql/bind/binder.h"

namespace baton::sql::binding {

// The table column that a result column shows, for RowDescription.
struct Origin {
  catalog::Oid table = catalog::kNoOid;
  std::int16_t number = 0;
};

// A column of a query's result.
struct NamedValue {
  std::string_view name;
  ExprPtr expr;
  Origin origin;
};

struct ScopeColumn {
  std::string_view name;
  ColumnId id{};
  ExprPtr merged;  // In place of `id`, for a column of USING or NATURAL.
  Origin origin;
  std::uint32_t source = 0;  // The entry that first had it. A join repeats its inputs' columns.
  std::optional<std::uint32_t> need;  // For a relation's column: the SELECT that reading it takes.
  catalog::ColumnPosition position = 0;  // In that relation.
  int used_at = -1;                      // The offset of its first use outside an aggregate.
};

// One table, view, subquery, function or join of a FROM clause.
struct RangeEntry {
  enum class Kind { kTable, kSubquery, kCommonTable, kFunction, kJoin };

  // A column that is NULL only where an outer join found no row, or null if there is none.
  ScopeColumn* witness();

  Kind kind = Kind::kTable;
  std::string_view name;
  const catalog::Table* table = nullptr;  // For kTable, which includes views.
  TypeId row_type = TypeId::kInvalid;     // For kFunction, if its rows have a named type.
  bool may_not_fit_row_type = false;      // Its columns lack that type's modifiers and domains.
  std::size_t aliased_columns = 0;        // How many of that type's fields go by an alias.
  bool aliased = false;
  std::vector<ScopeColumn> columns;
  std::optional<ScopeColumn> marker;  // Added by an outer join, if there is no other witness.
  std::optional<ScopeColumn> row;     // For a partitioned table: bound::Scan::row.
  bool name_visible = true;           // False under a join that has an alias.
  bool columns_visible = true;        // False under any join, whose own entry lists them.
  bool lateral_forbidden = false;     // While the right side of its RIGHT or FULL join is bound.
  bool nullable = false;              // An outer join may find no row for it.
  bool scalar = false;                // A function whose one column stands for the whole row.
  bool locked = false;
};

// Where in a statement an expression stands, and so what it may contain.
struct Clause {
  std::string_view name;  // As in "aggregate functions are not allowed in WHERE".
  bool aggregates = false;
  bool windows = false;
  bool sets = false;
  bool subqueries = true;
  bool sets_are_tables = false;
  bool inlines = false;  // No other clause has to recognize its calls.
};

struct Scope;

struct CommonTable {
  enum class State { kUnbound, kBinding, kBindingStart, kBindingStep, kBound };

  const ast::CommonTable* syntax = nullptr;
  State state = State::kUnbound;
  bound::CteId id{};                // Of the Recursive, until it is bound.
  std::vector<NamedValue> columns;  // Only their names, types and origins matter.
  bool returns_rows = true;
  const Scope* definition = nullptr;  // Of its UNION, while that is bound.
  int self_references = 0;
};

// The calls that share one PARTITION BY and ORDER BY.
struct PendingWindow {
  ExprList partition;
  std::vector<bound::OrderedExpr> order;
  std::vector<bound::WindowCall> calls;
};

// A set-returning call runs after those in its arguments, whose generation is lower.
struct PendingSet {
  bound::SetCall call;
  int generation = 0;
  const ast::FunctionCall* syntax = nullptr;
  std::vector<RecordField> columns;  // Empty if its one column has no name.
};

// The target that GROUP BY named for a key. Grouping sets keep two such targets apart, even if they
// are one expression.
struct KeySource {
  std::optional<std::size_t> target;
  bool is_repeat = false;  // An earlier target is the same, and so is what the expression means.
};

struct Scope {
  Scope(Binder& statement_binder, Scope* outer) : binder(statement_binder), parent(outer) {}
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;

  RangeEntry& add_entry(RangeEntry entry);
  // Lists the live columns. `ids` has one for each position. The statement's last need is then
  // SELECT on whichever of them come to be read.
  RangeEntry& add_table(const catalog::Table& table, std::string_view alias,
                        std::span<const ColumnId> ids);
  std::span<RangeEntry> visible_entries() { return std::span(entries).subspan(first_visible); }
  ExprPtr value_of(const ScopeColumn& column) const;
  void need_to_read(const ScopeColumn& column) const;
  void note_outer_value(const bound::Expr& value);

  // Whether an expression here reads groups, if the query turns out to have them.
  bool above_grouping() const { return clause.aggregates && !in_aggregate; }

  Binder& binder;
  Scope* parent;
  // Names the place being bound, such as "an outer join", if no recursive reference may be in it.
  std::string_view barrier_to_recursion;
  std::vector<RangeEntry> entries;
  std::size_t first_visible = 0;  // ON sees only its join, and a plain subquery in FROM nothing.
  std::uint64_t column_uses = 0;
  std::vector<ColumnId> outer_columns;  // Of enclosing queries, that its own expressions read.
  Clause clause;

  bool recursive = false;       // Then each common table can read any of them.
  bool reads_own_rows = false;  // It is the step of a recursive query.
  std::vector<CommonTable> common_tables;
  std::uint64_t common_table_uses = 0;
  std::vector<bound::Cte> bound_tables;  // In the order that they can run.
  std::vector<bound::LockTarget> locks;

  bound::Aggregate aggregate;
  std::vector<KeySource> key_sources;  // For each of the aggregate's keys.
  bool has_group_by = false;
  bool in_aggregate = false;
  // A subquery read a column that is not grouped, which is wrong only if this query aggregates.
  std::unique_ptr<SqlError> ungrouped_use;
  // The same under GROUP BY, for each such subquery. It is wrong unless a key holds that one.
  std::map<RelPtr, std::unique_ptr<SqlError>> ungrouped_subqueries;

  std::vector<ast::Window> named_windows;
  std::vector<PendingWindow> windows;
  std::size_t window_calls = 0;  // Counts repeated ones too.
  // The call in FROM that has a list of columns, until a user's function takes that.
  const ast::FunctionCall* listed_for = nullptr;
  std::vector<RecordField> listed_columns;
  // The last call of a user's function, and the name of its only output.
  std::pair<const ast::FunctionCall*, std::string_view> last_call;
  std::vector<PendingSet> sets;
  std::vector<const ast::FunctionCall*> written_sets;
  bool shares_sets = true;                // Equal calls are then one.
  std::size_t set_calls = 0;              // Counts repeated ones too.
  std::size_t sets_beneath_grouping = 0;  // The first ones, which GROUP BY asked for.
};

// Changes a variable until the end of the block.
template <typename T>
class [[nodiscard]] Override {
 public:
  Override(T& variable, T value)
      : variable_(variable), saved_(std::exchange(variable, std::move(value))) {}
  Override(const Override&) = delete;
  Override& operator=(const Override&) = delete;
  ~Override() { variable_ = std::move(saved_); }

 private:
  T& variable_;
  T saved_;
};

std::vector<ColumnId> new_table_columns(Binder& binder, const catalog::Table& table);

// Gives the first columns the alias's names. `what` is as in "table \"t\" has 2 columns".
template <typename Column>
void rename_columns(std::vector<Column>& columns, const ast::Names& names, std::string_view what,
                    std::string_view owner) {
  if (names.size() > columns.size()) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "{} \"{}\" has {} columns available but {} columns specified", what, owner,
                   columns.size(), names.size());
  }
  for (std::size_t i = 0; i < names.size(); ++i) {
    columns[i].name = names[i];
  }
}

}  // namespace baton::sql::binding
