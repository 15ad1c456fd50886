// The arithmetic and bitwise operators of integers, floats and numeric.
#include <numeric>

#include "runtime/task.h"
#include "types/checked.h"
#include "types/functions/builtins.h"
#include "types/numeric.h"

namespace baton::types {
namespace {

using enum TypeId;

template <TypeId kType>
Int checked_divide(Int left, Int right) {
  if (right == 0) {
    throw_division_by_zero();
  }
  return right == -1 ? narrow<kType>(-__int128_t{left}) : left / right;
}

Int modulo(Int left, Int right) {
  if (right == 0) {
    throw_division_by_zero();
  }
  return right == -1 ? 0 : left % right;
}

template <TypeId kResult>
void add_integer_pair(Registry& registry, TypeId left, TypeId right) {
  const auto pair = {left, right};
  registry.op("+", pair, kResult, [](Int a, Int b) { return narrow<kResult>(__int128_t{a} + b); });
  registry.op("-", pair, kResult, [](Int a, Int b) { return narrow<kResult>(__int128_t{a} - b); });
  registry.op("*", pair, kResult, [](Int a, Int b) { return narrow<kResult>(__int128_t{a} * b); });
  registry.op("/", pair, kResult, [](Int a, Int b) { return checked_divide<kResult>(a, b); });
}

template <TypeId kType>
void add_integer(Registry& registry, std::initializer_list<TypeId> narrower) {
  using Integer = IntegerOf<kType>;
  constexpr Int kShiftMask = kType == kInt8 ? 63 : 31;
  const auto pair = {kType, kType};
  add_integer_pair<kType>(registry, kType, kType);
  for (const TypeId other : narrower) {
    add_integer_pair<kType>(registry, kType, other);
    add_integer_pair<kType>(registry, other, kType);
  }
  const auto remainder = [](Int a, Int b) { return modulo(a, b); };
  const auto absolute = [](Int a) { return narrow<kType>(__int128_t{magnitude(a)}); };
  registry.op("%", pair, kType, remainder);
  registry.function("mod", pair, kType, remainder);
  registry.op("@", {kType}, kType, absolute);
  registry.function("abs", {kType}, kType, absolute);
  registry.op("-", {kType}, kType, [](Int a) { return narrow<kType>(-__int128_t{a}); });
  registry.op("&", pair, kType, [](Int a, Int b) { return a & b; });
  registry.op("|", pair, kType, [](Int a, Int b) { return a | b; });
  registry.op("#", pair, kType, [](Int a, Int b) { return a ^ b; });
  registry.op("~", {kType}, kType, [](Int a) { return ~a; });
  registry.op("<<", {kType, kInt4}, kType,
              [](Int a, Int bits) { return static_cast<Integer>(a << (bits & kShiftMask)); });
  registry.op(">>", {kType, kInt4}, kType,
              [](Int a, Int bits) { return a >> (bits & kShiftMask); });
  if (kType != kInt2) {
    registry.function("gcd", pair, kType, [](Int a, Int b) {
      return narrow<kType>(__int128_t{std::gcd(magnitude(a), magnitude(b))});
    });
    registry.function("lcm", pair, kType, [](Int a, Int b) {
      const std::uint64_t divisor =
          std::max<std::uint64_t>(std::gcd(magnitude(a), magnitude(b)), 1);
      return narrow<kType>(__int128_t{magnitude(a) / divisor} * magnitude(b));
    });
  }
}

template <TypeId kResult>
void add_float_pair(Registry& registry, TypeId left, TypeId right) {
  const auto pair = {left, right};
  registry.op("+", pair, kResult, [](double a, double b) {
    return checked_float<kResult>(a + b, std::isinf(a) || std::isinf(b));
  });
  registry.op("-", pair, kResult, [](double a, double b) {
    return checked_float<kResult>(a - b, std::isinf(a) || std::isinf(b));
  });
  registry.op("*", pair, kResult, [](double a, double b) {
    return checked_float<kResult>(a * b, std::isinf(a) || std::isinf(b), a == 0 || b == 0);
  });
  registry.op("/", pair, kResult, [](double a, double b) {
    if (b == 0 && !std::isnan(a)) {
      throw_division_by_zero();
    }
    return checked_float<kResult>(a / b, std::isinf(a), a == 0 || std::isinf(b));
  });
}

void add_floats(Registry& registry) {
  add_float_pair<kFloat4>(registry, kFloat4, kFloat4);
  add_float_pair<kFloat8>(registry, kFloat4, kFloat8);
  add_float_pair<kFloat8>(registry, kFloat8, kFloat4);
  add_float_pair<kFloat8>(registry, kFloat8, kFloat8);
  const auto absolute = [](double a) { return std::fabs(a); };
  for (const TypeId type : {kFloat4, kFloat8}) {
    registry.op("-", {type}, type, [](double a) { return -a; });
    registry.op("@", {type}, type, absolute);
    registry.function("abs", {type}, type, absolute);
  }
}

template <Value (*kOperation)(Value, Value, Arena&)>
constexpr auto kOnNumerics =
    [](const Call& call, Value a, Value b) { return kOperation(a, b, call.arena()); };

// A batch's rows mostly have the scales that its first has, so what follows from those is worked
// out once. `quickly` gives a mantissa from two, or false on an overflow.
template <Value (*kOperation)(Value, Value, Arena&), typename Quickly>
void on_like_numerics(const Call& call, Value* out, std::uint32_t scale, const Quickly quickly) {
  const Argument left = call.args[0];
  const Argument right = call.args[1];
  const auto is_like = [](Value value, std::uint32_t its_scale) {
    return value.identical(Value::of_decimal(value.as_int(), its_scale));
  };
  const std::uint32_t left_scale = left[0].scale();
  const std::uint32_t right_scale = right[0].scale();
  for (std::size_t row = 0, rows = call.rows; row < rows; ++row) {
    const Value a = left[row];
    const Value b = right[row];
    if (Int result = 0; is_like(a, left_scale) && is_like(b, right_scale) &&
                        quickly(a.as_int(), b.as_int(), result) && result != INT64_MIN) [[likely]] {
      out[row] = Value::of_decimal(result, scale);
    } else {
      out[row] = a.is_null() || b.is_null() ? Value::null() : kOperation(a, b, call.arena());
    }
  }
}

template <Value (*kOperation)(Value, Value, Arena&), int kSign>
void sum_numerics(const Call& call, Value* out) {
  Value left = Value::of_decimal(1, call.rows > 1 ? call.args[0][0].scale() : 0);
  Value right = Value::of_decimal(kSign, call.rows > 1 ? call.args[1][0].scale() : 0);
  if (call.rows <= 1 || !numeric::align(left, right)) {
    return strict_kernel(kOnNumerics<kOperation>)(call, out);
  }
  on_like_numerics<kOperation>(
      call, out, left.scale(), [x = left.as_int(), y = right.as_int()](Int a, Int b, Int& sum) {
        return !__builtin_mul_overflow(a, x, &a) && !__builtin_mul_overflow(b, y, &b) &&
               !__builtin_add_overflow(a, b, &sum);
      });
}

void multiply_numerics(const Call& call, Value* out) {
  const std::uint32_t scale = call.rows > 1 ? call.args[0][0].scale() + call.args[1][0].scale() : 0;
  if (call.rows <= 1 || scale > numeric::kMaxScale) {
    return strict_kernel(kOnNumerics<numeric::multiply>)(call, out);
  }
  on_like_numerics<numeric::multiply>(call, out, scale, [](Int a, Int b, Int& product) {
    return !__builtin_mul_overflow(a, b, &product);
  });
}

// The result is not negative, and has the larger of the arguments' scales.
Value like_arguments(Value result, Value left, Value right, Arena& arena) {
  return numeric::round(numeric::sign(result) < 0 ? numeric::negate(result, arena) : result,
                        std::max(numeric::scale_of(left), numeric::scale_of(right)),
                        numeric::Rounding::kNearest, arena);
}

Value numeric_gcd(Value left, Value right, Arena& arena) {
  if (!numeric::is_finite(left) || !numeric::is_finite(right)) {
    return numeric::nan();
  }
  // A remainder is needed for two more steps, and a long pair takes very many.
  std::array<Arena, 3> steps;
  Value last = left;
  Value next = right;
  for (std::size_t step = 0; numeric::sign(next) != 0; ++step, runtime::yield_point()) {
    Arena& scratch = steps[step % steps.size()];
    scratch.reset();
    last = std::exchange(next, numeric::modulo(last, next, scratch).copy_to(scratch));
  }
  return like_arguments(last.copy_to(arena), left, right, arena);
}

Value numeric_lcm(Value left, Value right, Arena& arena) {
  const Value divisor = numeric_gcd(left, right, arena);
  if (numeric::is_nan(divisor) || numeric::sign(divisor) == 0) {
    return divisor;
  }
  return like_arguments(
      numeric::multiply(numeric::divide_truncating(left, divisor, arena), right, arena), left,
      right, arena);
}

void add_numerics(Registry& registry) {
  const auto pair = {kNumeric, kNumeric};
  const auto absolute = [](const Call& call, Value a) {
    return numeric::sign(a) < 0 ? numeric::negate(a, call.arena()) : a;
  };
  const auto add_kernel = [&](Text name, Kernel kernel) {
    registry.add(FunctionKind::kOperator, name, std::array{kNumeric, kNumeric}, kNumeric, kernel);
  };
  add_kernel("+", sum_numerics<numeric::add, 1>);
  add_kernel("-", sum_numerics<numeric::subtract, -1>);
  add_kernel("*", multiply_numerics);
  registry.op("/", pair, kNumeric, kOnNumerics<numeric::divide>);
  registry.op("%", pair, kNumeric, kOnNumerics<numeric::modulo>);
  registry.op("^", pair, kNumeric, kOnNumerics<numeric::power>);
  registry.function("mod", pair, kNumeric, kOnNumerics<numeric::modulo>);
  registry.function("div", pair, kNumeric, kOnNumerics<numeric::divide_truncating>);
  registry.function("gcd", pair, kNumeric, kOnNumerics<numeric_gcd>);
  registry.function("lcm", pair, kNumeric, kOnNumerics<numeric_lcm>);
  registry.function("power", pair, kNumeric, kOnNumerics<numeric::power>);
  registry.function("pow", pair, kNumeric, kOnNumerics<numeric::power>);
  registry.function("log", pair, kNumeric, kOnNumerics<numeric::log>);
  registry.op("-", {kNumeric}, kNumeric,
              [](const Call& call, Value a) { return numeric::negate(a, call.arena()); });
  registry.op("@", {kNumeric}, kNumeric, absolute);
  registry.function("abs", {kNumeric}, kNumeric, absolute);
}

Int move_position(std::uint64_t position, Value bytes) {
  const __int128_t moved = __int128_t{position} + numeric::to_int(bytes, "pg_lsn");
  if (moved < 0 || moved > UINT64_MAX) {
    throw SqlError(sqlstate::kInvalidParameterValue, "pg_lsn out of range");
  }
  return static_cast<Int>(moved);
}

void add_log_positions(Registry& registry) {
  const auto distance = [](const Call& call, std::uint64_t later, std::uint64_t earlier) {
    return numeric::from_int128(__int128_t{later} - earlier, 0, call.arena());
  };
  registry.op("-", {kLsn, kLsn}, kNumeric, distance);
  registry.function("pg_wal_lsn_diff", {kLsn, kLsn}, kNumeric, distance);
  registry.op("+", {kLsn, kNumeric}, kLsn,
              [](std::uint64_t position, Value bytes) { return move_position(position, bytes); });
  registry.op("-", {kLsn, kNumeric}, kLsn,
              [](const Call& call, std::uint64_t position, Value bytes) {
                return move_position(position, numeric::negate(bytes, call.arena()));
              });
}

}  // namespace

void add_arithmetic(Registry& registry) {
  add_integer<kInt2>(registry, {});
  add_integer<kInt4>(registry, {kInt2});
  add_integer<kInt8>(registry, {kInt2, kInt4});
  add_floats(registry);
  add_numerics(registry);
  for (const TypeId type : {kInt2, kInt4, kInt8, kFloat4, kFloat8, kNumeric}) {
    registry.op("+", {type}, type, [](Value a) { return a; });
  }
  add_log_positions(registry);
}

}  // namespace baton::types
