// Ranges of integers, numerics, dates and timestamps. A value names the type of its bounds.
#pragma once

#include <array>
#include <string>

#include "types/kernel.h"

namespace baton::types {

struct RangeType {
  TypeId range;
  TypeId bound;
};
inline constexpr auto kRangeTypes =
    std::to_array<RangeType>({{TypeId::kInt4Range, TypeId::kInt4},
                              {TypeId::kInt8Range, TypeId::kInt8},
                              {TypeId::kNumRange, TypeId::kNumeric},
                              {TypeId::kTsRange, TypeId::kTimestamp},
                              {TypeId::kTsTzRange, TypeId::kTimestampTz},
                              {TypeId::kDateRange, TypeId::kDate}});

inline bool is_range(TypeId id) {
  return std::ranges::count(kRangeTypes, id, &RangeType::range) != 0;
}

inline TypeId bound_type_of(Type range) {
  return std::ranges::find(kRangeTypes, range.id, &RangeType::range)->bound;
}

struct Range {
  // A place between values: just before this one, or just after. NULL lies beyond all, on that
  // side.
  struct Cut {
    Value value;
    bool after = false;
  };

  // `brackets` is such as "[)". Integers and dates always end up with those. Throws 22000 if the
  // bounds are the wrong way round.
  static Range make(TypeId bound, Value lower, Value upper, std::string_view brackets);
  static Range unpack(Value value);
  Value pack(Arena& arena) const;
  std::string sort_key() const;

  int compare(Cut left, Cut right) const;
  Range between(Cut from, Cut to) const { return {bound, compare(from, to) >= 0, from, to}; }
  bool includes_lower() const { return !is_empty && !lower.value.is_null() && !lower.after; }
  bool includes_upper() const { return !is_empty && !upper.value.is_null() && upper.after; }
  bool precedes(const Range& other) const;
  bool overlaps(const Range& other) const;
  bool contains(const Range& other) const;

  TypeId bound{};
  bool is_empty = true;
  Cut lower;
  Cut upper;
};

template <>
struct Repr<Range> {
  static Range from(Value value) { return Range::unpack(value); }
  static Value to(const Range& range, Arena* arena) { return range.pack(*arena); }
};

}  // namespace baton::types
