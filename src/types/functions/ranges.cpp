#include "base/error.h"
#include "types/functions/builtins.h"
#include "types/range.h"

namespace baton::types {
namespace {

using enum TypeId;
using Span = const Range&;

bool holds_value(Span range, Value value) {
  return range.contains(range.between({value}, {value, true}));
}

bool are_adjacent(Span a, Span b) {
  return !a.is_empty && !b.is_empty &&
         (a.compare(a.upper, b.lower) == 0 || a.compare(b.upper, a.lower) == 0);
}

Range hull_of(Span a, Span b) {
  return a.is_empty   ? b
         : b.is_empty ? a
                      : a.between((a.compare(a.lower, b.lower) < 0 ? a : b).lower,
                                  (a.compare(a.upper, b.upper) > 0 ? a : b).upper);
}

Range intersection_of(Span a, Span b) {
  return a.overlaps(b) ? a.between((a.compare(a.lower, b.lower) >= 0 ? a : b).lower,
                                   (a.compare(a.upper, b.upper) <= 0 ? a : b).upper)
                       : Range{a.bound};
}

Range difference_of(Span a, Span b) {
  if (!a.overlaps(b)) {
    return a;
  }
  const Range before = a.between(a.lower, b.lower);
  const Range after = a.between(b.upper, a.upper);
  if (!before.is_empty && !after.is_empty) {
    throw SqlError(SqlState{"22000"}, "result of range difference would not be contiguous");
  }
  return before.is_empty ? after : before;
}

void add_range_operators(Registry& registry, TypeId type, TypeId bound) {
  registry.op("@>", {type, type}, kBool, [](Span a, Span b) { return a.contains(b); });
  registry.op("<@", {type, type}, kBool, [](Span a, Span b) { return b.contains(a); });
  registry.op("@>", {type, bound}, kBool, [](Span a, Value b) { return holds_value(a, b); });
  registry.op("<@", {bound, type}, kBool, [](Value a, Span b) { return holds_value(b, a); });
  registry.op("&&", {type, type}, kBool, [](Span a, Span b) { return a.overlaps(b); });
  registry.op("<<", {type, type}, kBool, [](Span a, Span b) { return a.precedes(b); });
  registry.op(">>", {type, type}, kBool, [](Span a, Span b) { return b.precedes(a); });
  registry.op("-|-", {type, type}, kBool, [](Span a, Span b) { return are_adjacent(a, b); });
  registry.op("*", {type, type}, type, [](Span a, Span b) { return intersection_of(a, b); });
  registry.op("-", {type, type}, type, [](Span a, Span b) { return difference_of(a, b); });
  registry.op("+", {type, type}, type, [](Span a, Span b) {
    if ((a.precedes(b) || b.precedes(a)) && !are_adjacent(a, b)) {
      throw SqlError(SqlState{"22000"}, "result of range union would not be contiguous");
    }
    return hull_of(a, b);
  });
}

}  // namespace

void add_ranges(Registry& registry) {
  const auto make = [](Row row) {
    if (row.size() == 3 && row[2].is_null()) {
      throw SqlError(SqlState{"22000"}, "range constructor flags argument must not be null");
    }
    return Range::make(bound_type_of(row.call.result_type), row[0], row[1],
                       row.size() == 3 ? row[2].as_bytes() : "[)");
  };
  for (const auto [type, bound] : kRangeTypes) {
    add_range_operators(registry, type, bound);
    registry.function(type_info(type).name, {bound, bound}, type, make);
    registry.function(type_info(type).name, {bound, bound, kText}, type, make);
    registry.function("lower", {type}, bound, [](Span a) { return a.lower.value; });
    registry.function("upper", {type}, bound, [](Span a) { return a.upper.value; });
    registry.function("isempty", {type}, kBool, [](Span a) { return a.is_empty; });
    registry.function("lower_inc", {type}, kBool, [](Span a) { return a.includes_lower(); });
    registry.function("upper_inc", {type}, kBool, [](Span a) { return a.includes_upper(); });
    registry.function("lower_inf", {type}, kBool,
                      [](Span a) { return !a.is_empty && a.lower.value.is_null(); });
    registry.function("upper_inf", {type}, kBool,
                      [](Span a) { return !a.is_empty && a.upper.value.is_null(); });
    registry.function("range_merge", {type, type}, type,
                      [](Span a, Span b) { return hull_of(a, b); });
  }
}

}  // namespace baton::types
