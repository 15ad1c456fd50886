#include <cmath>
#include <numbers>
#include <random>

#include "types/checked.h"
#include "types/functions/builtins.h"
#include "types/numeric.h"

namespace baton::types {
namespace {

using enum TypeId;
using numeric::Rounding;

constexpr double kRadiansPerDegree = std::numbers::pi / 180;

[[noreturn]] void throw_domain(SqlState state, Text message) {
  throw SqlError(state, "{}", message);
}

double power(double base, double exponent) {
  if (base == 0 && exponent < 0) {
    throw_domain(sqlstate::kInvalidArgumentForPowerFunction,
                 "zero raised to a negative power is undefined");
  }
  if (base < 0 && std::floor(exponent) != exponent && !std::isnan(exponent)) {
    throw_domain(sqlstate::kInvalidArgumentForPowerFunction,
                 "a negative number raised to a non-integer power yields a complex result");
  }
  const bool infinite = std::isinf(base) || std::isinf(exponent);
  return checked_float(std::pow(base, exponent), infinite, infinite || base == 0);
}

double logarithm_argument(double value) {
  if (value <= 0) {
    throw_domain(sqlstate::kInvalidArgumentForLogarithm,
                 value == 0 ? "cannot take logarithm of zero"
                            : "cannot take logarithm of a negative number");
  }
  return value;
}

// For a function that gives NaN outside its domain.
template <double (*kFunction)(double)>
constexpr auto kOnDomain = [](double value) {
  const double result = kFunction(value);
  if (std::isnan(result) && !std::isnan(value)) {
    throw_domain(sqlstate::kNumericValueOutOfRange, "input is out of range");
  }
  return result;
};

void add_float_functions(Registry& registry) {
  const auto unary = [&](Text name, auto body) {
    registry.function(name, {kFloat8}, kFloat8, body);
  };
  const auto square_root = [](double value) {
    if (value < 0) {
      throw_domain(sqlstate::kInvalidArgumentForPowerFunction,
                   "cannot take square root of a negative number");
    }
    return std::sqrt(value);
  };
  const auto raise = [](double base, double exponent) { return power(base, exponent); };
  const auto common_log = [](double value) { return std::log10(logarithm_argument(value)); };
  unary("sqrt", square_root);
  unary("cbrt", kOnDomain<std::cbrt>);
  unary("ceil", kOnDomain<std::ceil>);
  unary("ceiling", kOnDomain<std::ceil>);
  unary("floor", kOnDomain<std::floor>);
  unary("round", kOnDomain<std::rint>);
  unary("trunc", kOnDomain<std::trunc>);
  unary("sin", kOnDomain<std::sin>);
  unary("cos", kOnDomain<std::cos>);
  unary("tan", kOnDomain<std::tan>);
  unary("asin", kOnDomain<std::asin>);
  unary("acos", kOnDomain<std::acos>);
  unary("atan", kOnDomain<std::atan>);
  unary("sinh", kOnDomain<std::sinh>);
  unary("cosh", kOnDomain<std::cosh>);
  unary("tanh", kOnDomain<std::tanh>);
  unary("asinh", kOnDomain<std::asinh>);
  unary("acosh", kOnDomain<std::acosh>);
  unary("atanh", kOnDomain<std::atanh>);
  unary("log", common_log);
  unary("log10", common_log);
  unary("ln", [](double value) { return std::log(logarithm_argument(value)); });
  unary("exp", [](double x) { return checked_float(std::exp(x), std::isinf(x), std::isinf(x)); });
  unary("sign", [](double value) -> double { return three_way(value, 0.0); });
  unary("degrees", [](double x) { return checked_float(x / kRadiansPerDegree, std::isinf(x)); });
  unary("radians", [](double degrees) { return degrees * kRadiansPerDegree; });
  registry.op("|/", {kFloat8}, kFloat8, square_root);
  registry.op("||/", {kFloat8}, kFloat8, kOnDomain<std::cbrt>);
  registry.op("^", {kFloat8, kFloat8}, kFloat8, raise);
  registry.function("power", {kFloat8, kFloat8}, kFloat8, raise);
  registry.function("pow", {kFloat8, kFloat8}, kFloat8, raise);
  registry.function("atan2", {kFloat8, kFloat8}, kFloat8,
                    [](double y, double x) { return std::atan2(y, x); });
  registry.function("pi", {}, kFloat8, [] { return std::numbers::pi; });
  registry
      .function("random", {}, kFloat8,
                [] {
                  thread_local std::mt19937_64 generator{std::random_device{}()};
                  return static_cast<double>(generator() >> 11) * 0x1p-53;
                })
      .varying();
}

template <Value (*kFunction)(Value, Arena&)>
constexpr auto kOnNumeric =
    [](const Call& call, Value value) { return kFunction(value, call.arena()); };

template <Rounding kRounding>
constexpr auto kRound = [](Row row) {
  const auto scale = static_cast<int>(row.size() > 1 ? row[1].as_int() : 0);
  return numeric::round(row[0], scale, kRounding, row.call.arena());
};

void add_numeric_functions(Registry& registry) {
  const auto unary = [&](Text name, auto body) {
    registry.function(name, {kNumeric}, kNumeric, body);
  };
  const auto common_log = [](const Call& call, Value value) {
    return numeric::log(Value::of_int(10), value, call.arena());
  };
  add_with_optional(registry, "round", {kNumeric, kInt4}, 1, kNumeric, kRound<Rounding::kNearest>);
  add_with_optional(registry, "trunc", {kNumeric, kInt4}, 1, kNumeric,
                    kRound<Rounding::kTowardZero>);
  add_with_optional(registry, "floor", {kNumeric}, 1, kNumeric, kRound<Rounding::kDown>);
  add_with_optional(registry, "ceil", {kNumeric}, 1, kNumeric, kRound<Rounding::kUp>);
  add_with_optional(registry, "ceiling", {kNumeric}, 1, kNumeric, kRound<Rounding::kUp>);
  unary("sqrt", kOnNumeric<numeric::sqrt>);
  unary("exp", kOnNumeric<numeric::exp>);
  unary("ln", kOnNumeric<numeric::ln>);
  unary("log", common_log);
  unary("log10", common_log);
  registry.function("min_scale", {kNumeric}, kInt4, [](const Call& call, Value value) {
    return numeric::is_finite(value)
               ? std::optional(numeric::scale_of(numeric::trim_scale(value, call.arena())))
               : std::nullopt;
  });
  unary("trim_scale", kOnNumeric<numeric::trim_scale>);
  unary("sign", [](Value a) { return numeric::is_nan(a) ? a : Value::of_int(numeric::sign(a)); });
  registry.function("scale", {kNumeric}, kInt4, [](Value value) {
    return numeric::is_finite(value) ? std::optional(numeric::scale_of(value)) : std::nullopt;
  });
}

// `order` compares the operand with the first bound and the second, and the two bounds.
template <typename Inside>
Int width_bucket(std::array<int, 3> order, bool well_formed, Int count, Inside bucket_inside) {
  const auto [to_first, to_second, bounds] = order;
  if (count <= 0 || !well_formed || bounds == 0) {
    throw_domain(sqlstate::kInvalidArgumentForWidthBucketFunction,
                 count <= 0     ? "count must be greater than zero"
                 : !well_formed ? "the bounds must be finite, and the operand cannot be NaN"
                                : "lower bound cannot equal upper bound");
  }
  if (to_first * bounds > 0) {
    return 0;
  }
  return narrow<kInt4>(to_second * bounds <= 0 ? count + 1 : std::min(bucket_inside() + 1, count));
}

void add_width_bucket(Registry& registry) {
  registry.function(
      "width_bucket", {kFloat8, kFloat8, kFloat8, kInt4}, kInt4,
      [](double x, double first, double second, Int count) {
        return width_bucket(
            {three_way(x, first), three_way(x, second), three_way(first, second)},
            !std::isnan(x) && std::isfinite(first - second), count, [&] {
              const auto buckets = static_cast<double>(count);
              const double scaled = buckets * (x - first);
              return static_cast<Int>(std::isfinite(scaled)
                                          ? scaled / (second - first) + 1
                                          : buckets * ((x - first) / (second - first)) + 1) -
                     1;
            });
      });
  registry.function(
      "width_bucket", {kNumeric, kNumeric, kNumeric, kInt4}, kInt4,
      [](const Call& call, Value x, Value first, Value second, Int count) {
        using namespace numeric;
        Arena& arena = call.arena();
        return width_bucket(
            {compare(x, first), compare(x, second), compare(first, second)},
            !is_nan(x) && is_finite(first) && is_finite(second), count, [&] {
              const Value scaled = multiply(subtract(x, first, arena), Value::of_int(count), arena);
              return divide_truncating(scaled, subtract(second, first, arena), arena).as_int();
            });
      });
}

}  // namespace

void add_math_functions(Registry& registry) {
  add_float_functions(registry);
  add_numeric_functions(registry);
  add_width_bucket(registry);
}

}  // namespace baton::types
