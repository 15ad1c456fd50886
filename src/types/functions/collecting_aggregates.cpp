// The aggregates that keep all their input: string_agg, array_agg, percentiles and mode.
#include <cmath>

#include "types/array.h"
#include "types/datetime/interval.h"
#include "types/functions/accumulator.h"
#include "types/functions/builtins.h"
#include "types/ordering.h"

namespace baton::types {
namespace {

using enum TypeId;

struct JoinedStrings {
  void add_row(Row row, const Step& step) {
    if (row[0].is_null()) {
      return;
    }
    if (std::exchange(started, true) && !row[1].is_null()) {
      joined.append(row[1].as_bytes(), step.lasting);
    }
    joined.append(row[0].as_bytes(), step.lasting);
  }
  std::optional<Text> finish(const Call& call) const {
    return started ? std::optional(call.arena().copy(joined.view())) : std::nullopt;
  }
  GrowingBytes joined;
  bool started;
};

class ValueList {
 public:
  void push(Value value, Arena& arena) {
    std::string bytes;
    pack_value(value, bytes);
    packed_.append(bytes, arena);
  }
  std::vector<Value> values() const {
    std::vector<Value> values;
    for (ByteReader in(packed_.view()); !in.done();) {
      values.push_back(unpack_value(in));
    }
    return values;
  }

 private:
  GrowingBytes packed_;
};

struct CollectedArray {
  void add_row(Row row, const Step& step) { list.push(row[0], step.lasting); }
  Value finish(const Call& call) const {
    const std::vector<Value> values = list.values();
    const TypeId element = element_of(call.result_type.id);
    if (values.empty()) {
      return Value::null();
    }
    return call.args[0].type.id == element ? make_array(element, values, call.arena())
                                           : stack_arrays(element, values, call.arena());
  }
  ValueList list;
};

using Sorted = std::span<const Value>;

Value discrete(Sorted values, double fraction, TypeId /*type*/, Arena& arena) {
  const auto rank =
      static_cast<std::size_t>(std::ceil(fraction * static_cast<double>(values.size())));
  return values[std::max<std::size_t>(rank, 1) - 1].copy_to(arena);
}

Value continuous(Sorted values, double fraction, TypeId type, Arena& arena) {
  const double position = fraction * static_cast<double>(values.size() - 1);
  const double share = position - std::floor(position);
  const Value low = values[static_cast<std::size_t>(position)];
  if (share == 0) {
    return low.copy_to(arena);
  }
  const Value high = values[static_cast<std::size_t>(position) + 1];
  if (type == kFloat8) {
    return Value::of_double(low.as_double() + share * (high.as_double() - low.as_double()));
  }
  const Interval start = Repr<Interval>::from(low);
  return to_value(start + (Repr<Interval>::from(high) + -start) * share, &arena);
}

// The rows arrive sorted. The first argument is one fraction, or an array of them.
template <Value (*kPick)(Sorted, double, TypeId, Arena&)>
struct Percentile {
  void add_row(Row row, const Step& step) {
    if (fractions.is_null()) {
      fractions = row[0].copy_to(step.lasting);
    }
    if (!row[1].is_null()) {
      list.push(row[1], step.lasting);
    }
  }

  Value finish(const Call& call) const {
    const std::vector<Value> values = list.values();
    const TypeId type = call.args[1].type.id;
    const auto pick = [&](Value fraction) {
      if (std::isnan(fraction.as_double()) || fraction.as_double() < 0 ||
          fraction.as_double() > 1) {
        throw SqlError(sqlstate::kNumericValueOutOfRange,
                       "percentile value {} is not between 0 and 1", fraction.as_double());
      }
      return fraction.is_null() ? fraction
                                : kPick(values, fraction.as_double(), type, call.arena());
    };
    if (values.empty() || !fractions.has_bytes()) {
      return values.empty() ? Value::null() : pick(fractions);
    }
    Array result = Array::unpack(fractions);
    result.element_type = type;
    std::ranges::transform(result.elements, result.elements.begin(), pick);
    return result.pack(call.arena());
  }

  Value fractions;
  ValueList list;
};

// The rows arrive sorted, and the first of the longest runs wins.
struct Mode {
  void add(Value value, const Step& step) {
    if (run == 0 || ordering_of(step.call.args[0].type.id).compare(value, current.get()) != 0) {
      current.set(value, step.lasting);
      run = 0;
    }
    if (++run > longest_run) {
      longest_run = run;
      best.set(current.get(), step.lasting);
    }
  }
  Value finish(const Call& call) const { return best.get().copy_to(call.arena()); }

  KeptValue current;
  KeptValue best;
  Int run;
  Int longest_run;
};

}  // namespace

void add_collecting_aggregates(Registry& registry) {
  for (const TypeId type : {kText, kBytea}) {
    registry.aggregate("string_agg", {type, type}, type, accumulate<JoinedStrings>());
  }
  for (const TypeId type : {kAnyNonArray, kAnyArray}) {
    registry.aggregate("array_agg", {type}, kAnyArray, accumulate<CollectedArray>());
  }
  const auto ordered = [&](Text name, Registry::Params params, TypeId result, Aggregate aggregate) {
    registry.aggregate(name, params, result, aggregate).ordered_set = true;
  };
  for (const TypeId type : {kFloat8, kInterval}) {
    ordered("percentile_cont", {kFloat8, type}, type, accumulate<Percentile<continuous>>());
    ordered("percentile_cont", {kFloat8Array, type}, array_of(type),
            accumulate<Percentile<continuous>>());
  }
  ordered("percentile_disc", {kFloat8, kAnyElement}, kAnyElement,
          accumulate<Percentile<discrete>>());
  ordered("percentile_disc", {kFloat8Array, kAnyElement}, kAnyArray,
          accumulate<Percentile<discrete>>());
  ordered("mode", {kAnyElement}, kAnyElement, accumulate<Mode>());
}

}  // namespace baton::types
