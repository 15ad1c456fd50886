// The steps of a plan. Each gives batches of Node::columns, in that order.
//
// An expression reads its node's input. Any other column that it names is an outer reference, which
// an enclosing NestedLoop or subquery sets before it starts this part of the plan.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "sql/plan/condition_order.h"
#include "sql/plan/plan.h"

namespace baton::sql::plan {

// What one part of an index's key may be.
struct KeyMatch {
  // kAnything is only for the first part, whose values are then found one by one in the index.
  enum class Kind : std::uint8_t { kValues, kArrayElements, kNull, kAnything };

  bool is_single() const {
    return kind == Kind::kNull || (kind == Kind::kValues && values.size() == 1);
  }

  Kind kind;
  std::vector<ExprPtr> values;
};

struct KeyBound {
  ExprPtr value;  // Null if there is no bound.
  bool inclusive = true;
  // Inclusive bounds on the following parts, at the same end of the key range. Each holds among the
  // entries that equal the values before it.
  std::vector<ExprPtr> further;
};

// Names what the pieces of a parallel fragment are cut from: one scan's key range, or the parts of
// one or two Exchanges. The other leaves of the fragment give no rows in such a piece.
enum class PieceSource : std::uint32_t { kNone };

// A condition that an inverted index can rule rows out for.
struct TokenSearch {
  const catalog::Index* index;
  std::size_t part;
  types::TokenTest test;
  ExprPtr operand;  // It reads no column of the table.
  ExprPtr condition;
};

// Reads the entries whose first parts match `prefix` and whose next part lies within the bounds.
struct TableScan {
  // Whether the prefix names whole keys, each of which has one row at most.
  bool is_lookup() const;
  TreeId tree() const { return index != nullptr ? index->tree : table->table->tree; }
  bool skips() const { return !prefix.empty() && prefix.front().kind == KeyMatch::Kind::kAnything; }
  // Whether the bounds stand for no condition, and only follow from the filter.
  bool has_implied_bounds() const {
    return (low.value || high.value) && key_conditions.size() == prefix.size() - (skips() ? 1 : 0);
  }
  bool has_key_range() const { return !prefix.empty() || low.value || high.value; }

  const bound::Scan* table;
  const catalog::Index* index = nullptr;  // Null for a table with no primary key.
  std::vector<KeyMatch> prefix;
  KeyBound low;
  KeyBound high;
  // Any bounds on the first part, if the prefix has it too. The filter repeats their conditions.
  std::shared_ptr<const TableScan> within;
  txn::Direction direction = txn::Direction::kForward;
  bool index_only = false;    // A secondary index's key holds every column that is read.
  bool uses_stripes = false;  // It may cover whole stripes of the table (txn/stripes.h).
  double chunk_share = 0;     // Of its entries, those that it expects to find in steady ones.
  Conditions key_conditions;  // What the prefix and bounds stand for.
  ExprPtr filter;
  PieceSource source = PieceSource::kNone;  // If it has one, it reads only the current piece.
  // For some of the filter's conditions, in a forward scan of the table's own tree. They only spare
  // it rows, so it is right without them.
  std::vector<TokenSearch> searches;
  // The values that the filter allows for ctid, in a scan of all of the table's own tree that gives
  // no order. These too only spare it rows.
  std::optional<KeyMatch> ctids;
  // Its place among the scans that a Spread above shares out. It then reads only the current share.
  std::optional<std::uint32_t> spread_number;
};

struct VirtualScan {
  const bound::Scan* table;
  // The filter above keeps only rows with these. They may read an enclosing row.
  std::vector<std::pair<catalog::VirtualKey, ExprPtr>> keys;
};

// A table as it was in another snapshot. That has a catalog of its own, so the table is read by a
// query that is planned when the snapshot is known.
struct PastScan {
  const catalog::Table* table;  // As it is now.
  ExprPtr snapshot;
  std::vector<catalog::ColumnPosition> positions;  // Of the node's columns.
  // For that query. They mean the same under any catalog, and only spare rows: a Filter above
  // repeats them. They read the node's columns, and parameters that stand for the `arguments`.
  Conditions conditions;
  std::vector<ExprPtr> arguments;
  double goal = 0;  // As in a Request.
};

struct Values {
  std::vector<std::vector<ExprPtr>> rows;
};

struct ExternalRows {};

struct ExpandSets {
  const bound::ExpandSets* sets;
};

struct Filter {
  ExprPtr condition;
};

// Runs its input only if the condition, which reads no column of it, is true.
struct Gate {
  ExprPtr condition;
};

// Gives each input row once for each list of expressions. Only grouping sets have several.
struct Project {
  std::vector<std::vector<ExprPtr>> lists;
  bool row_at_a_time = false;  // See side_effects.h.
};

// Which partitions a run has to read.
struct Pruning {
  // What the conditions say of the partition key, as if it were an index. It may say nothing.
  TableScan keys;
  absl::flat_hash_map<catalog::Oid, std::size_t> inputs;  // By partition.
};

// Its inputs one after another. Each has this node's columns.
struct Append {
  std::shared_ptr<const Pruning> pruning;  // Set if they are partitions of one table.
};

// Like Append, for inputs that are each in this node's order, which it keeps.
struct MergeAppend {};

// For a key range whose size only a run can know. Its first input is the TableScan of that range,
// or a Sort of it, and the second gives the same rows another way, for when the range is large.
struct Either {
  static const Node& range_of(const Node& either);

  double most_entries;  // For the first.
};

// Its inputs give the same few rows. The first should be far quicker, but may be far slower. So its
// rows are held back, and if it has not ended after so much work, the second runs instead.
struct Attempt {
  double most_work;
};

// Runs its second input again for each row of the first. The join's condition is inside it.
struct NestedLoop {
  bound::JoinKind kind;  // Not kRight or kFull.
  std::vector<ColumnId> outer_references;
};

// Looks up a batch of input rows at a time in a unique index.
struct LookupJoin {
  bound::JoinKind kind;  // Not kRight or kFull.
  TableScan lookup;      // Its prefix reads the input, and its filter both sides.
};

// Which of one side's rows a join gives by themselves, with NULLs for the other side.
enum class Lone : std::uint8_t { kNone, kMatched, kUnmatched };

// The first input probes a table built from the second. With no keys, every pair is a candidate.
struct HashJoin {
  std::vector<ColumnId> probe_keys;
  std::vector<ColumnId> build_keys;
  ExprPtr condition;
  bool pairs = true;
  Lone probe_rows = Lone::kNone;
  Lone build_rows = Lone::kNone;
  bool keeps_table = false;  // The second input is the same whenever the join starts again.
};

// An aggregate whose arguments are all columns.
struct AggregateCall {
  ColumnId id;
  const types::Function* function;
  std::vector<ColumnId> args;
  std::optional<ColumnId> filter;
  bool distinct = false;
  std::vector<SortKey> order;   // With DISTINCT, it covers every argument.
  bool arrives_sorted = false;  // Only with no keys and no DISTINCT.
};

// Its columns are the keys, then the calls. With no keys there is always one group.
struct Aggregate {
  // A partial step gives saved states in place of results. A final one merges its input's columns
  // of that kind, and reads no arguments.
  enum class Stage : std::uint8_t { kWhole, kPartial, kFinal };

  std::vector<ColumnId> keys;
  std::vector<AggregateCall> calls;
  std::vector<std::vector<types::Value>> certain_groups;  // Those of the empty grouping sets.
  Stage stage = Stage::kWhole;
  bool sorted = false;        // Equal keys arrive together, and the order is kept.
  bool gives_states = false;  // In any stage, since another step will merge them.
};

// Keeps the first row for each key.
struct Distinct {
  std::vector<ColumnId> keys;
  bool sorted = false;  // Equal keys arrive together, and the order is kept.
};

// The input has this node's columns and one more, which is true for the right side's rows.
struct SetCompare {
  bound::SetKind kind;
  bool all;
};

// Its columns are the input's, then the calls. The input is sorted by partition, then order. The
// calls' arguments, filters and RANGE expressions are columns.
struct Window {
  // How far past a row the calls read.
  struct Reach {
    std::size_t rows = 0;
    bool peers = false;
  };

  std::vector<ColumnId> partition;
  std::vector<SortKey> order;
  std::vector<bound::WindowCall> calls;
  std::optional<Reach> reach;  // Without one, to the end of the partition.
  // If set, a partition's rows may be left out once the call `ranked` has passed this integer.
  ExprPtr most_rank;
  std::size_t ranked = 0;
};

struct Sort {
  std::vector<SortKey> keys;
  double goal = std::numeric_limits<double>::infinity();  // How many rows are likely to be read.
};

struct Limit {
  ExprPtr count;
  ExprPtr offset;
  std::vector<ColumnId> ties;
  bool gives_skipped = false;  // The offset only adds to the count.
};

// Runs its input once, and keeps the rows.
struct Materialize {
  bool is_lazy = false;  // It takes each row only once that is read, and not all before the first.
};

// Its inputs are the main query, then one for each CTE.
struct With {
  struct Cte {
    bound::CteId id;
    std::string name;
    std::vector<ColumnId> columns;
    bool varies;    // It reads outer references.
    bool modifies;  // It runs to the end even if nothing reads it.
  };
  std::vector<Cte> ctes;
};

struct CteScan {
  bound::CteId cte;
  std::string name;
};

// Its inputs are the start and the step.
struct Recursive {
  const bound::Recursive* query;
};

// How to decide again, under READ COMMITTED, whether a row that another transaction has changed
// still qualifies. The tables' columns are read afresh, the row's other columns stay as they were,
// and then the steps run in order.
struct Recheck {
  struct Require {
    ExprPtr condition;
  };
  struct NullUnless {  // An outer join.
    ExprPtr condition;
    ColumnSet columns;
  };
  using Step = std::variant<Require, NamedExpr, NullUnless>;

  std::vector<const bound::Scan*> tables;
  std::vector<Step> steps;
};

struct Lock {
  std::vector<bound::LockTarget> targets;  // One for each of the recheck's tables.
  Recheck recheck;
};

// It has no columns, and gives no rows, unless something reads its result.
struct Modify {
  const bound::Modify* change;
  Recheck recheck;
  bool returns_rows;
  bool counts_rows;  // False inside a CTE.
};

// Runs its input, a fragment, once for each piece and on several cores, and stores the rows in the
// order of the pieces. An input with no PieceSource is one piece. Only parallel.h makes these.
struct Exchange {
  enum class Kind : std::uint8_t {
    kGather,     // Gives all the rows to a step that is in no fragment.
    kPartition,  // Splits them by the keys' hash, and gives a fragment the current piece's parts.
    kBroadcast,  // Gives a fragment all of them, in every piece.
    kStore,      // Like kPartition, with each piece's rows in one part.
    kDeal,       // Like kPartition, with an equal run of the rows in each part. It reads a kStore.
    kRange,      // Like kPartition, with parts that follow each other in order. It reads a kStore.
  };

  Kind kind;
  std::vector<ColumnId> keys;
  PieceSource source = PieceSource::kNone;
  std::vector<SortKey> order;
  std::size_t pieces = 1;  // How many its input is worth cutting into.
};

// Cuts some scans below into shares, runs its input once for each, here or on another replica, and
// gives the rows in the order of the shares. Only spreading.h makes these.
struct Spread {
  NodePtr portable;  // What the input was before it was split among this node's cores.
  std::size_t most_shares;
};

using Step =
    std::variant<TableScan, VirtualScan, PastScan, Values, ExternalRows, ExpandSets, Filter, Gate,
                 Project, Append, MergeAppend, Either, Attempt, NestedLoop, LookupJoin, HashJoin,
                 Aggregate, Distinct, SetCompare, Window, Sort, Limit, Materialize, With, CteScan,
                 Recursive, Lock, Modify, Exchange, Spread>;

// Costs are in rough nanoseconds, inputs included.
struct Estimate {
  double rows = 1;
  double startup = 0;  // Before the first row.
  double total = 0;
};

struct Node {
  template <typename T>
  const T* as() const {
    return std::get_if<T>(&step);
  }
  const Node& input(std::size_t index = 0) const { return *inputs[index]; }

  Step step;
  std::vector<NodePtr> inputs;
  std::vector<ColumnId> columns;
  Estimate estimate;
  std::vector<SortKey> order;  // What its rows are known to be sorted by.
};

// Every expression that the node itself evaluates.
void for_each_expression(const Node& node, absl::FunctionRef<void(const Expr&)> visit);

// The subqueries in those expressions, but not the ones nested inside these.
void for_each_subquery(const Node& node, absl::FunctionRef<void(const Expr&)> visit);
bool has_subquery(const Node& node);

// And the same key ranges. Where only the second has an Either, one of its inputs will do.
bool have_same_steps(const Node& special, const Node& generic);

}  // namespace baton::sql::plan
