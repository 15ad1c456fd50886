// Logical operators, as the binder makes them. Immutable.
//
// An operator's columns are a set of ColumnIds with no order. The binder need not prune them, push
// filters down or choose join orders. A SELECT is, from the bottom:
//
//   FROM, Filter, Aggregate, Filter, Window, Compute, ExpandSets, Sort, Distinct, Lock, Limit
//
// with a Compute wherever an operator needs an expression as a column, and ExpandSets after
// Distinct if it is not sorted on. A Sort's order lasts through Filter, Compute, ExpandSets,
// Distinct, Lock and Limit.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "catalog/shape.h"
#include "sql/bound/expr.h"
#include "txn/types.h"

namespace baton::sql::bound {

struct NamedExpr {
  ColumnId id;
  ExprPtr expr;
};

struct SortKey {
  ColumnId column;
  bool descending = false;
  bool nulls_first = false;

  friend bool operator==(const SortKey&, const SortKey&) = default;
};

// A stored table, a system table or a sequence. The binder expands views.
struct Scan {
  const catalog::Table* table;
  std::string alias;
  std::vector<ColumnId> columns;  // One for each column position, dropped ones too.
  ColumnId row{};  // A bytea by which Lock and Modify find the row again. It starts with the OID of
                   // the table or partition that holds the row.
  bool only = false;  // It leaves out the table's partitions.
};

// A SELECT with no FROM has one row of no columns.
struct Values {
  std::vector<ColumnId> columns;
  std::vector<std::vector<ExprPtr>> rows;
};

// If the function does not return a set, or `call` is not a Call, it gives one row.
struct SetCall {
  ExprPtr call;
  std::vector<ColumnId> columns;  // One for each of the function's result columns.
};

// Repeats each input row beside the rows of its calls, which run in step and are padded with NULLs.
// This is a set-returning function in a SELECT list and, over a Values of one empty row, in FROM.
struct ExpandSets {
  RelPtr input;
  std::vector<SetCall> calls;
  std::optional<ColumnId> ordinality;  // A bigint.
  bool is_in_from = false;  // Then it runs once for a statement, unless it reads outer columns.
  // For baton_rows_at(): the one call's last argument names a snapshot, and its columns are this
  // table's live ones as they were then.
  const catalog::Table* past_of = nullptr;
};

struct Filter {
  RelPtr input;
  ExprPtr condition;  // May be null if it hides rows.
  // In a view. No condition from above that could show a value in an error sees a row that this,
  // or a join below it, turns away.
  bool hides_rows = false;
};

// The input's columns and some more, which read only the input's.
struct Compute {
  RelPtr input;
  std::vector<NamedExpr> columns;
};

// Only the planner makes kSemi and kAnti.
enum class JoinKind : std::uint8_t { kInner, kLeft, kRight, kFull, kSemi, kAnti };

// The join is lateral if the right side reads the left side's columns.
struct Join {
  JoinKind kind;
  RelPtr left;
  RelPtr right;
  ExprPtr condition;  // Null for a cross join.
};

struct OrderedExpr {
  ExprPtr expr;
  bool descending = false;
  bool nulls_first = false;
};

// An ordered-set aggregate has its direct arguments first in `args`, then its WITHIN GROUP
// expression, which is also its `order`.
struct AggregateCall {
  ColumnId id;
  const types::Function* function;
  std::vector<ExprPtr> args;  // None for count(*).
  bool distinct = false;
  ExprPtr filter;
  std::vector<OrderedExpr> order;
};

// GROUPING(...): an integer with a bit for each key, the last lowest, set if the row's set lacks
// it.
struct GroupingCall {
  ColumnId id;
  std::vector<std::size_t> keys;  // Indexes into Aggregate::keys.
};

// Its columns are its keys and calls, all with new ids.
struct Aggregate {
  RelPtr input;
  std::vector<NamedExpr> keys;
  std::vector<AggregateCall> calls;
  std::vector<std::vector<std::size_t>> grouping_sets;  // Empty for a plain GROUP BY.
  std::vector<GroupingCall> groupings;
};

enum class WindowFunction : std::uint8_t {
  kAggregate,
  kRowNumber,
  kRank,
  kDenseRank,
  kPercentRank,
  kCumeDist,
  kNtile,
  kLag,
  kLead,
  kFirstValue,
  kLastValue,
  kNthValue,
};

enum class FrameUnit : std::uint8_t { kRows, kRange, kGroups };
enum class FrameEdge : std::uint8_t { kUnbounded, kPreceding, kCurrentRow, kFollowing };
enum class FrameExclusion : std::uint8_t { kNone, kCurrentRow, kGroup, kTies };

struct FrameBound {
  FrameEdge edge;
  // For kPreceding and kFollowing. In ROWS and GROUPS, a bigint. In RANGE, the value at the edge,
  // in the type of `range_key`: the key plus or minus the offset, as the edge and direction say.
  ExprPtr offset;
  ExprPtr range_key;  // In RANGE: the one sort key, cast to the type of that sum.
};

struct Frame {
  FrameUnit unit = FrameUnit::kRange;
  FrameBound start{FrameEdge::kUnbounded};
  FrameBound end{FrameEdge::kCurrentRow};
  FrameExclusion exclusion = FrameExclusion::kNone;
};

struct WindowCall {
  ColumnId id;
  WindowFunction function;
  const types::Function* aggregate = nullptr;
  std::vector<ExprPtr> args;  // Counts and offsets are integers.
  ExprPtr filter;
  Frame frame;
};

// The input's columns and one for each call. Stack one Window for each distinct window.
struct Window {
  RelPtr input;
  std::vector<ColumnId> partition;
  std::vector<SortKey> order;
  std::vector<WindowCall> calls;
};

struct Sort {
  RelPtr input;
  std::vector<SortKey> keys;
};

// Keeps the first row for each value of the keys: DISTINCT, and DISTINCT ON over a Sort.
struct Distinct {
  RelPtr input;
  std::vector<ColumnId> keys;
};

struct Limit {
  RelPtr input;
  ExprPtr count;  // Each a bigint, or null if absent.
  ExprPtr offset;
  std::vector<ColumnId> ties;  // The sort keys, for WITH TIES.
};

struct LockTarget {
  ColumnId row;  // Scan::row of a stored table below.
  txn::LockMode mode;
  txn::WaitPolicy policy;
};

struct Lock {
  RelPtr input;
  std::vector<LockTarget> targets;
};

// A relation with its columns in order.
struct Query {
  RelPtr rel;
  std::vector<ColumnId> columns;
};

enum class SetKind : std::uint8_t { kUnion, kIntersect, kExcept };

// Both sides are already cast to the types of `columns`, which are new.
struct SetOperation {
  SetKind kind;
  bool all = false;
  Query left;
  Query right;
  std::vector<ColumnId> columns;
};

enum class CteId : std::uint32_t {};  // Unique in its statement.

enum class Materialize : std::uint8_t { kDefault, kAlways, kNever };

struct Cte {
  CteId id;
  std::string name;
  Query query;  // May be a Modify, in the statement's outermost With.
  Materialize materialize = Materialize::kDefault;
};

// The input's columns. The input and later CTEs can read a CTE.
struct With {
  std::vector<Cte> ctes;
  RelPtr input;
};

// Reads a CTE, or the last round's rows of the enclosing Recursive with this id.
struct CteScan {
  CteId cte;
  std::vector<ColumnId> columns;  // New, one for each of the query's.
};

// start UNION [ALL] step. Its id differs from that of the Cte that holds it.
struct Recursive {
  CteId id;
  bool all = false;
  Query start;
  Query step;
  std::vector<ColumnId> columns;
};

// Values are already cast to the column's type and modifier.
struct Assignment {
  catalog::ColumnPosition column;
  ExprPtr value;
};

// The assignments and condition read `existing` and, for EXCLUDED, Modify::result.
struct OnConflict {
  std::vector<const catalog::Index*> arbiters;  // Every unique index, if none is named.
  std::vector<Assignment> assignments;          // None for DO NOTHING.
  std::vector<ColumnId> existing;               // New, one for each column position.
  ExprPtr condition;
  bool names_no_key = false;
  // Set if the arbiters were found by their keys: the WHERE that follows those, or else true. The
  // planner drops each partial index whose predicate it does not imply.
  ExprPtr index_condition;
};

enum class ModifyKind : std::uint8_t { kInsert, kUpdate, kDelete, kMerge };

// One WHEN of a MERGE, over the input's columns.
struct MergeAction {
  bool matched;
  ExprPtr condition;
  std::optional<ModifyKind> kind;  // None for DO NOTHING.
  std::vector<Assignment> assignments;
};

// Its columns are `result` and, except for an insert, the input's. RETURNING is a Compute above it.
struct Modify {
  ModifyKind kind;
  const catalog::Table* table;
  // For UPDATE and DELETE, the table's Scan, joined with FROM or USING and filtered by WHERE.
  // For MERGE, an inner or left Join of the source with that Scan.
  RelPtr input;
  ColumnId row{};  // That Scan's.
  // Over the input's columns. An insert has one for every live column, defaults included.
  std::vector<Assignment> assignments;
  // New, one for each position: the row as written, or as deleted. An upsert has one more, an xid
  // that is zero unless it updated the row.
  std::vector<ColumnId> result;
  std::optional<OnConflict> on_conflict;
  std::vector<MergeAction> actions;
  // Over `result`, if the table has row security. Each fails for a row that the policies refuse.
  ExprPtr inserted_check;
  ExprPtr updated_check;
};

// Rows from outside, as for COPY FROM (exec::RowSource).
struct ExternalRows {
  std::vector<ColumnId> columns;
};

using RelNode =
    std::variant<Scan, Values, ExpandSets, Filter, Compute, Join, Aggregate, Window, Sort, Distinct,
                 Limit, Lock, SetOperation, With, CteScan, Recursive, Modify, ExternalRows>;

struct Rel {
  RelNode node;

  template <typename T>
  const T* as() const {
    return std::get_if<T>(&node);
  }
};

inline RelPtr make_rel(RelNode node) { return std::make_shared<const Rel>(Rel{std::move(node)}); }

}  // namespace baton::sql::bound
