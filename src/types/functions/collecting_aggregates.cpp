// The aggregates that collect their input, and those that take it sorted: percentiles and mode.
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
    if (call.args[0].type.id == element) {
      return make_array(element, values, call.arena());
    }
    if (call.result_type.id == kInt2Vector || call.result_type.id == kOidVector) {
      throw unsupported("array_agg of int2vector or oidvector").with_hint("Use ARRAY(SELECT ...).");
    }
    if (!values[0].is_null() && Array::unpack(values[0]).elements.empty()) {
      throw SqlError(sqlstate::kArraySubscriptError, "cannot accumulate empty arrays");
    }
    if (std::ranges::any_of(values, &Value::is_null)) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "cannot accumulate null arrays");
    }
    return stack_arrays(element, values, call.arena());
  }
  ValueList list;
};

// A percentile lies `share` of the way from the row at `rank`, counted from zero, to the next.
struct Position {
  Int rank;
  double share;
};

Position discrete(double fraction, Int rows) {
  return {std::max<Int>(static_cast<Int>(std::ceil(fraction * static_cast<double>(rows))), 1) - 1,
          0};
}

Position continuous(double fraction, Int rows) {
  const double position = fraction * static_cast<double>(rows - 1);
  return {static_cast<Int>(position), position - std::floor(position)};
}

Value between(Value low, Value high, double share, TypeId type, Arena& arena) {
  if (type == kFloat8) {
    return Value::of_double(low.as_double() + share * (high.as_double() - low.as_double()));
  }
  const Interval start = Repr<Interval>::from(low);
  return to_value(start + (Repr<Interval>::from(high) + -start) * share, &arena);
}

// Counts the rows first, and then keeps only the few that it needs as they arrive in order. The
// first argument is one fraction, or an array of them.
template <Position (*kLocate)(double, Int)>
struct Percentile {
  struct Pick {
    Int rank;
    Value value;
  };

  void preview(Row row, const Step& step) {
    if (fractions.is_null()) {
      fractions = row[0].copy_to(step.lasting);
    }
    rows += row[1].is_null() ? 0 : 1;
  }

  void add_row(Row row, const Step& step) {
    if (row[1].is_null()) {
      return;
    }
    if (seen == 0) {
      choose_ranks(step.lasting);
    }
    for (; picked < picks.size() && picks[picked].rank == seen; ++picked) {
      picks[picked].value = row[1].copy_to(step.lasting);
    }
    ++seen;
  }

  Position locate(Value fraction) const {
    if (std::isnan(fraction.as_double()) || fraction.as_double() < 0 || fraction.as_double() > 1) {
      throw SqlError(sqlstate::kNumericValueOutOfRange,
                     "percentile value {} is not between 0 and 1", fraction.as_double());
    }
    return kLocate(fraction.as_double(), rows);
  }

  void choose_ranks(Arena& arena) {
    const std::vector<Value> list =
        fractions.has_bytes() ? Array::unpack(fractions).elements : std::vector{fractions};
    picks = arena.allocate_array<Pick>(2 * list.size());
    for (std::size_t i = 0; i < list.size(); ++i) {
      const Position position = locate(list[i]);
      picks[2 * i] = {position.rank, {}};
      picks[2 * i + 1] = {position.rank + (position.share != 0 ? 1 : 0), {}};
    }
    std::ranges::sort(picks, {}, &Pick::rank);
  }

  Value finish(const Call& call) const {
    const TypeId type = call.args[1].type.id;
    const auto at = [&](Int rank) {
      return std::ranges::lower_bound(picks, rank, {}, &Pick::rank)->value;
    };
    const auto pick = [&](Value fraction) {
      const auto [rank, share] = locate(fraction);
      return fraction.is_null() ? fraction
             : share == 0       ? at(rank).copy_to(call.arena())
                                : between(at(rank), at(rank + 1), share, type, call.arena());
    };
    if (rows == 0 || !fractions.has_bytes()) {
      return rows == 0 ? Value::null() : pick(fractions);
    }
    Array result = Array::unpack(fractions);
    result.element_type = type;
    std::ranges::transform(result.elements, result.elements.begin(), pick);
    return result.pack(call.arena());
  }

  Value fractions;
  Int rows;
  Int seen;
  std::span<Pick> picks;
  std::size_t picked;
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
