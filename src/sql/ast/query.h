// SELECT, VALUES, INSERT, UPDATE and DELETE as written.
#pragma once

#include "sql/ast/expr.h"

namespace baton::sql::ast {

struct FromItem;
using FromPtr = std::shared_ptr<const FromItem>;

struct Alias {
  std::string name;  // Empty if there is none.
  Names columns;
  std::vector<TypeName> column_types;  // For a function that gives records: `AS r (a int, b text)`.
};

struct FromTable {
  QualifiedName name;
  ExprPtr sampled_percent;  // TABLESAMPLE.
  ExprPtr seed;             // Its REPEATABLE.
};

struct FromSubquery {
  QueryPtr query;
  bool lateral = false;
};

struct FromFunctions {
  ExprList calls;  // Several for ROWS FROM (...).
  bool with_ordinality = false;
};

struct Join {
  enum class Kind { kInner, kLeft, kRight, kFull };
  Kind kind = Kind::kInner;
  FromPtr left;
  FromPtr right;
  bool natural = false;
  Names using_columns;
  ExprPtr condition;  // Null for a cross join, NATURAL and USING.
};

struct FromItem {
  std::variant<FromTable, FromSubquery, FromFunctions, Join> node;
  Alias alias;
};

struct Target {
  ExprPtr expr;
  std::string alias;  // Empty if there is none.
};

struct Select {
  bool distinct = false;  // Also set by DISTINCT ON.
  ExprList distinct_on;
  std::vector<Target> targets;
  std::vector<FromPtr> from;
  ExprPtr where;
  ExprList group_by;
  bool distinct_groupings = false;
  ExprPtr having;
  std::vector<Window> windows;
};

struct Values {
  std::vector<ExprList> rows;
};

struct SetOperation {
  enum class Kind { kUnion, kIntersect, kExcept };
  Kind kind = Kind::kUnion;
  bool all = false;
  QueryPtr left;
  QueryPtr right;
};

struct ColumnName {
  std::string name;
  int offset = -1;
  ExprPtr part;  // All of `a[1].b`, if only that is assigned.
};

// `SET a = x`. `SET (a, b) = (x, y)` arrives as two of these. `SET (a, b) = (SELECT ...)` has
// several columns and a Subquery. So has `SET (a, b) = ROW(t.*)`, with a RowConstructor.
struct Assignment {
  std::vector<ColumnName> columns;
  ExprPtr value;
  bool spreads_row = false;  // Marks that last form, which may have only one column.
};

// One key of an index, in CREATE INDEX or ON CONFLICT.
struct IndexKey {
  std::string column;  // Empty for an expression.
  ExprPtr expr;
  bool descending = false;
  bool nulls_first = false;  // Already defaulted from the direction.
  std::string operator_class;
};

struct OnConflict {
  std::vector<IndexKey> keys;
  ExprPtr index_predicate;
  std::string constraint;
  std::vector<Assignment> assignments;  // Empty for DO NOTHING.
  ExprPtr where;
  int offset = -1;
};

struct Insert {
  enum class Overriding { kNone, kUserValue, kSystemValue };
  QualifiedName table;
  std::string alias;
  std::vector<ColumnName> columns;
  Overriding overriding = Overriding::kNone;
  QueryPtr source;  // Null for DEFAULT VALUES.
  std::optional<OnConflict> on_conflict;
  std::vector<Target> returning;
};

struct Update {
  QualifiedName table;
  std::string alias;
  std::vector<Assignment> assignments;
  std::vector<FromPtr> from;
  ExprPtr where;
  std::vector<Target> returning;
};

struct Delete {
  QualifiedName table;
  std::string alias;
  std::vector<FromPtr> from;  // USING.
  ExprPtr where;
  std::vector<Target> returning;
};

// Of a change, only the columns and values are set.
struct MergeAction {
  bool matched = false;
  ExprPtr condition;
  std::variant<std::monostate, Insert, Update, Delete> change;  // The first is DO NOTHING.
};

struct Merge {
  QualifiedName table;
  std::string alias;
  FromPtr source;
  ExprPtr condition;
  std::vector<MergeAction> actions;
};

struct CommonTable {
  enum class Materialize { kDefault, kAlways, kNever };
  std::string name;
  Names columns;
  Materialize materialize = Materialize::kDefault;
  QueryPtr query;
  int offset = -1;
};

struct RowLocking {
  enum class Strength { kKeyShare, kShare, kNoKeyUpdate, kUpdate };
  enum class Wait { kBlock, kSkipLocked, kNoWait };
  Strength strength = Strength::kUpdate;
  Wait wait = Wait::kBlock;
  std::vector<QualifiedName> tables;  // FOR UPDATE OF; empty for all.
};

// Everything that the binder takes. The clauses after `body` belong to the first three kinds.
struct Query {
  bool recursive = false;
  std::vector<CommonTable> with;
  std::variant<Select, Values, SetOperation, Insert, Update, Delete, Merge> body;
  std::vector<SortKey> order_by;
  ExprPtr limit;
  ExprPtr offset;
  bool with_ties = false;
  std::vector<RowLocking> locking;

  template <typename Body>
  const Body* as() const {
    return std::get_if<Body>(&body);
  }
  bool is_write() const { return as<Insert>() || as<Update>() || as<Delete>() || as<Merge>(); }
};

}  // namespace baton::sql::ast
