// Functions, operators, aggregates and casts, as the executor calls them: a batch at a time.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "types/context.h"
#include "types/type.h"
#include "types/value.h"

namespace baton::types {

// One argument for a whole batch: a value for each row, or one value for all of them.
struct Argument {
  static Argument column(const Value* values, Type type) { return {values, ~std::size_t{0}, type}; }
  static Argument constant(const Value* value, Type type) { return {value, 0, type}; }

  Value operator[](std::size_t row) const { return values[row & mask]; }
  bool is_constant() const { return mask == 0; }

  const Value* values = nullptr;
  std::size_t mask = 0;
  Type type;
};

struct Call {
  // For the results.
  Arena& arena() const { return *context.arena; }

  Context& context;
  std::span<const Argument> args;  // With their resolved types, never polymorphic ones.
  Type result_type;
  std::size_t rows = 1;
};

// Fills out[0, call.rows), dealing with NULL arguments itself. A result's bytes lie in the
// context's arena, in an argument or in static memory. `out` does not overlap an argument.
using Kernel = void (*)(const Call& call, Value* out);

// Where each row of a batch is accumulated: rows[i] + offset, or rows[0] + offset for all.
struct States {
  static States grouped(char* const* rows, std::size_t offset, Arena& arena) {
    return {rows, ~std::size_t{0}, offset, arena};
  }
  static States single(char* const* state, std::size_t offset, Arena& arena) {
    return {state, 0, offset, arena};
  }

  char* operator[](std::size_t row) const { return rows[row & mask] + offset; }

  char* const* rows;
  std::size_t mask;
  std::size_t offset;
  Arena& arena;  // Lives as long as the states, which keep anything of variable size in it.
};

// A state is state_size bytes, aligned to eight. It starts zeroed and needs no destructor.
// The executor applies FILTER, DISTINCT and ORDER BY before update().
struct Aggregate {
  std::size_t state_size = 0;
  void (*update)(const Call& call, const States& states) = nullptr;
  // Reads only the types of `call`. Updates may follow, as in a window, and leave the result valid.
  Value (*finish)(const Call& call, const char* state) = nullptr;

  // Both or neither, and neither if the state grows with its input. Merging a saved state is like
  // adding its rows. Of `call`, they read the types and the number of rows.
  Value (*save)(const Call& call, const char* state) = nullptr;
  void (*merge)(const Call& call, const Value* saved, const States& states) = nullptr;
  bool merging_rounds = false;  // Floating-point: the last digits depend on how rows were split.

  // For an ordered-set aggregate. If it is set, it sees every row once before any update().
  void (*preview)(const Call& call, const States& states) = nullptr;
};

// The rows of one call of a set-returning function. It keeps its own copy of the arguments.
class RowSource {
 public:
  virtual ~RowSource() = default;

  // Writes up to `capacity` values to each column, and returns how many: zero at the end.
  // Their bytes last while both this source and the context's arena do.
  virtual std::size_t next(Context& context, std::span<Value* const> columns,
                           std::size_t capacity) = 0;
};

// Starts a call with row 0 of the arguments. Returns null for no rows, as after a NULL argument.
using RowSourceOpener = std::unique_ptr<RowSource> (*)(const Call& call);

enum class FunctionKind : std::uint8_t { kScalar, kOperator, kCast, kAggregate, kSetReturning };
enum class Volatility : std::uint8_t { kImmutable, kStable, kVolatile };

// Marks an operator that agrees with compare(), hash() and the keys of either argument's type,
// so that it can drive an index, a hash join or a merge. Both sides share one representation.
enum class Comparison : std::uint8_t { kNone, kEq, kNe, kLt, kLe, kGt, kGe };

struct OutputColumn {
  std::string name;
  TypeId type;
};

struct Function {
  Function& stable() { return set(volatility, Volatility::kStable); }
  Function& varying() { return set(volatility, Volatility::kVolatile); }
  Function& repeat_last() { return set(variadic, true); }
  Function& with_columns(std::vector<OutputColumn> list) { return set(columns, std::move(list)); }

  std::string name;
  FunctionKind kind = FunctionKind::kScalar;
  std::vector<TypeId> params;
  TypeId result = TypeId::kInvalid;
  bool variadic = false;  // The last parameter is given one or more times, as separate arguments.
  bool strict = true;     // Any NULL argument makes the result NULL.
  Volatility volatility = Volatility::kImmutable;
  Comparison comparison = Comparison::kNone;
  bool needs_session = false;  // A layer above added it, so it may use Context::host_as().

  Kernel kernel = nullptr;  // Of a scalar function, operator or cast.
  Aggregate aggregate;
  // Called with WITHIN GROUP: the direct arguments come first, then the sorted expression.
  bool ordered_set = false;
  RowSourceOpener open = nullptr;
  // The named columns of a set-returning function. With two or more, `result` is kRecord.
  std::vector<OutputColumn> columns;

 private:
  template <typename T>
  Function& set(T& field, T value) {
    field = std::move(value);
    return *this;
  }
};

// Runs a kernel for one row.
Value call_function(const Function& function, Context& context, std::span<const Value> args,
                    std::span<const Type> arg_types, Type result_type);

}  // namespace baton::types
