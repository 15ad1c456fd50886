// Expressions as written, before any name or type is resolved.
//
// The syntax tree is plain immutable data: copying a node shares its children, and any thread may
// read it. Every `offset` is a byte offset in the parsed text, or -1.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace baton::sql::ast {

struct Expr;
struct Query;
using ExprPtr = std::shared_ptr<const Expr>;
using ExprList = std::vector<ExprPtr>;
using QueryPtr = std::shared_ptr<const Query>;
using Names = std::vector<std::string>;

// Names a table, index, sequence, view, type or function.
struct QualifiedName {
  std::string schema;  // Empty if none was written.
  std::string name;
  int offset = -1;
  bool only = false;     // ONLY: the table without its partitions.
  std::string overload;  // Of a call, from its mark (parse/overload_marks.h).
};

// SQL's spellings arrive under their catalog names: `bigint` is pg_catalog.int8, `char(3)` is
// pg_catalog.bpchar with modifier 3. `serial` and its kin arrive as written.
struct TypeName {
  QualifiedName name;
  std::vector<std::int32_t> modifiers;
  bool is_array = false;
};

struct SortKey {
  ExprPtr expr;
  bool descending = false;
  bool nulls_first = false;  // Already defaulted from the direction.
};

struct FrameBound {
  enum class Kind { kUnboundedPreceding, kPreceding, kCurrentRow, kFollowing, kUnboundedFollowing };
  Kind kind = Kind::kCurrentRow;
  ExprPtr distance;  // For kPreceding and kFollowing.
};

struct Frame {
  enum class Unit { kRange, kRows, kGroups };
  enum class Exclusion { kNone, kCurrentRow, kGroup, kTies };
  Unit unit = Unit::kRange;
  FrameBound start;
  FrameBound end;
  Exclusion exclusion = Exclusion::kNone;
};

struct Window {
  std::string name;  // Defined by a WINDOW clause, or referred to by `OVER name`.
  std::string base;  // `OVER (base ORDER BY ...)`.
  ExprList partition_by;
  std::vector<SortKey> order_by;
  std::optional<Frame> frame;
  int offset = -1;
};

struct Literal {
  enum class Kind { kNull, kBoolean, kInteger, kDecimal, kString };
  Kind kind = Kind::kNull;
  std::int64_t integer = 0;  // kInteger, and 0 or 1 for kBoolean.
  std::string text;          // kDecimal and kString.
  bool is_stored = false;    // It is from the catalog's text, which no session's DateStyle changes.
};

// `a`, `t.a` or `s.t.a`; with `star`, `*`, `t.*` or `s.t.*`.
struct ColumnRef {
  Names path;
  bool star = false;
};

struct Parameter {
  int number = 0;  // $1 is 1.
};

// LIKE is "~~", ILIKE "~~*", and their negations "!~~" and "!~~*".
struct Operator {
  std::string name;
  ExprPtr left;  // Null for a prefix operator.
  ExprPtr right;
};

// `left op ANY (array)` or `left op ALL (array)`.
struct ArrayComparison {
  std::string name;
  bool all = false;
  ExprPtr left;
  ExprPtr array;
};

struct Logical {
  enum class Kind { kAnd, kOr, kNot };
  Kind kind = Kind::kAnd;
  ExprList arguments;
};

// `argument IS [NOT] NULL`, TRUE, FALSE or UNKNOWN.
struct IsTest {
  enum class Kind { kNull, kTrue, kFalse, kUnknown };
  Kind kind = Kind::kNull;
  bool negated = false;
  ExprPtr argument;
};

struct IsDistinct {
  bool negated = false;
  ExprPtr left;
  ExprPtr right;
};

struct InList {
  bool negated = false;
  ExprPtr left;
  ExprList items;
};

struct Between {
  bool negated = false;
  bool symmetric = false;
  ExprPtr argument;
  ExprPtr low;
  ExprPtr high;
};

// Special syntax arrives as calls: `extract(year from d)` is pg_catalog.extract('year', d).
struct FunctionCall {
  QualifiedName name;
  ExprList arguments;
  Names argument_names;       // Of the last arguments, for `f(1, days => 2)`.
  bool variadic = false;      // The last argument is marked VARIADIC.
  bool is_procedure = false;  // As in CALL.
  bool star = false;
  bool distinct = false;
  bool within_group = false;
  std::vector<SortKey> order_by;
  ExprPtr filter;
  std::shared_ptr<const Window> over;
};

// The forms that look like calls but are keywords.
struct SpecialCall {
  enum class Kind { kCoalesce, kNullIf, kGreatest, kLeast, kGrouping };
  Kind kind = Kind::kCoalesce;
  ExprList arguments;
};

// CURRENT_TIMESTAMP, CURRENT_USER and their kin.
struct SessionValue {
  std::string keyword;  // In lower case.
  int precision = -1;
};

struct Cast {
  ExprPtr argument;
  TypeName type;
};

struct Collate {
  ExprPtr argument;
  std::string collation;
};

struct Case {
  struct When {
    ExprPtr condition;
    ExprPtr result;
  };
  ExprPtr argument;  // Null in the searched form.
  std::vector<When> whens;
  ExprPtr otherwise;  // May be null.
};

// `x IN (SELECT ...)` is kAny with "=".
struct Subquery {
  enum class Kind { kScalar, kExists, kAny, kAll, kArray };
  Kind kind = Kind::kScalar;
  ExprPtr left;  // For kAny and kAll.
  std::string comparison;
  QueryPtr query;
};

struct ArrayConstructor {
  ExprList elements;
};

struct RowConstructor {
  ExprList fields;
};

// `argument[upper]`, or a slice in which either bound may be null.
struct Subscript {
  ExprPtr argument;
  bool slice = false;
  ExprPtr lower;
  ExprPtr upper;
  bool after_parentheses = false;  // `(a[1:2])[1]` is two steps, but `a[1:2][1]` is one.
};

// `(argument).name`, or `(argument).*` if the name is empty.
struct FieldSelection {
  ExprPtr argument;
  std::string name;
};

// The keyword DEFAULT in VALUES or SET.
struct Default {};

// Only in GROUP BY. `()` is kEmpty, and `(a, b)` among the items is a RowConstructor.
struct GroupingSet {
  enum class Kind { kEmpty, kRollup, kCube, kSets };
  Kind kind = Kind::kEmpty;
  ExprList items;
};

struct Expr {
  std::variant<Literal, ColumnRef, Parameter, Operator, ArrayComparison, Logical, IsTest,
               IsDistinct, InList, Between, FunctionCall, SpecialCall, SessionValue, Cast, Collate,
               Case, Subquery, ArrayConstructor, RowConstructor, Subscript, FieldSelection, Default,
               GroupingSet>
      node;
  int offset = -1;

  template <typename Node>
  const Node* as() const {
    return std::get_if<Node>(&node);
  }
};

template <typename Node>
ExprPtr make_expr(Node node, int offset = -1) {
  return std::make_shared<const Expr>(Expr{std::move(node), offset});
}

}  // namespace baton::sql::ast
