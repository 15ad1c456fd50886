// Arithmetic that reports overflow as PostgreSQL does.
#pragma once

#include <cmath>
#include <cstdint>

#include "types/scan.h"
#include "types/type.h"

namespace baton::types {

template <TypeId kType>
using IntegerOf =
    std::conditional_t<kType == TypeId::kInt2, std::int16_t,
                       std::conditional_t<kType == TypeId::kInt4, std::int32_t, std::int64_t>>;

// Throws 22003 unless `value` fits the integer type.
template <TypeId kType, typename T>
std::int64_t narrow(T value) {
  if (static_cast<IntegerOf<kType>>(value) != value) [[unlikely]] {
    throw_out_of_range(type_info(kType).sql_name);
  }
  return static_cast<std::int64_t>(value);
}

// Rounds `result` to the float type. Throws 22003 if it is infinite or zero where only an
// overflow or underflow could make it so.
template <TypeId kType = TypeId::kFloat8>
double checked_float(double result, bool may_be_infinite, bool may_be_zero = true) {
  const double rounded = kType == TypeId::kFloat4 ? static_cast<float>(result) : result;
  if ((std::isinf(rounded) && !may_be_infinite) || (rounded == 0 && !may_be_zero)) [[unlikely]] {
    throw SqlError(sqlstate::kNumericValueOutOfRange, "value out of range: {}",
                   rounded == 0 ? "underflow" : "overflow");
  }
  return rounded;
}

}  // namespace baton::types
