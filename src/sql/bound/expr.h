// Typed expressions, as the binder makes them. Immutable, so trees may share parts.
//
// Every cast is explicit, and the binder writes the rest of SQL's syntax in these few forms: IS NOT
// NULL as NOT over IS NULL, BETWEEN as two comparisons, NULLIF and IS DISTINCT FROM as CASE, and so
// on. An operand that such a form uses twice can be shared, unless it is volatile or holds a
// subquery: then use Let.
#pragma once

#include <cstdint>
#include <memory>
#include <variant>
#include <vector>

#include "types/function.h"
#include "types/type.h"
#include "types/value.h"

namespace baton::sql::bound {

// Names one column of one relation, and is unique in its statement. Exactly one operator defines
// it, and operators above pass it on under the same name. A column that an operator's input lacks
// is an outer reference, to an enclosing query's row or to the left side of a lateral join.
enum class ColumnId : std::uint32_t {};

struct Expr;
using ExprPtr = std::shared_ptr<const Expr>;
struct Rel;
using RelPtr = std::shared_ptr<const Rel>;

// Whatever the value points to lives in Statement::arena.
struct Constant {
  types::Value value;
  bool is_stored = false;  // As in ast::Literal, while its type is unknown.
};

struct Parameter {
  std::uint32_t index;  // $1 is 0.
};

struct ColumnRef {
  ColumnId id;
};

// A function, operator or cast over `args`. The kernel is told the types of the arguments and
// result.
struct Call {
  const types::Function* function;
};

// And and Or take any number of arguments. They, Case and Coalesce evaluate an argument only for
// the rows that are still undecided.
struct And {};
struct Or {};
struct Not {};
struct IsNull {};
struct Case {};  // WHEN, THEN, WHEN, THEN... and always an ELSE.
struct Coalesce {};

// args[0] IN (args[1], ...). The items all have one type.
struct InList {
  const types::Function* equals;
};

// args[0] op ANY or ALL (args[1]), where args[1] is an array.
struct ArrayCompare {
  const types::Function* op;
  bool all = false;
};

// Evaluates args[0] once and gives args[1], which can read that value as the column `name`.
struct Let {
  ColumnId name;
};

enum class SubqueryKind : std::uint8_t {
  kScalar,  // The one row's value, NULL for no row, and 21000 for several.
  kExists,
  kArray,
  kAny,  // The OR of args[0] over the rows. Write ALL as NOT ANY (NOT ...).
};

// For kAny, args[0] is the comparison, which reads the query's columns and the enclosing row's.
struct Subquery {
  SubqueryKind kind;
  RelPtr query;
  ColumnId result{};         // For kScalar and kArray.
  std::uint64_t labels = 0;  // For the binder: a hash of the names of its tables and results.
};

using ExprNode = std::variant<Constant, Parameter, ColumnRef, Call, And, Or, Not, IsNull, Case,
                              Coalesce, InList, ArrayCompare, Let, Subquery>;

struct Expr {
  ExprNode node;
  types::Type type;
  std::vector<ExprPtr> args;

  template <typename T>
  const T* as() const {
    return std::get_if<T>(&node);
  }
};

inline ExprPtr make_expr(ExprNode node, types::Type type, std::vector<ExprPtr> args = {}) {
  return std::make_shared<const Expr>(Expr{std::move(node), type, std::move(args)});
}

}  // namespace baton::sql::bound
