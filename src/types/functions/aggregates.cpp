// count, sum, avg, min, max, and the boolean and bitwise aggregates.
#include "types/checked.h"
#include "types/datetime/interval.h"
#include "types/functions/accumulator.h"
#include "types/functions/builtins.h"
#include "types/ordering.h"

namespace baton::types {
namespace {

using enum TypeId;

struct Count {
  void save(std::string& out, const Call& /*call*/) const { ByteWriter(out).varint(count); }
  void merge(ByteReader& in, const Step& /*step*/) { count += in.varint<Int>(); }
  Int finish(const Call& /*call*/) const { return count; }
  Int count;
};

struct CountRows : Count {
  void add_row(Row /*row*/, const Step& /*step*/) { ++count; }
};

struct CountValues : Count {
  void add(Value /*value*/, const Step& /*step*/) { ++count; }
};

// Each total has add(), save(), merge(), sum() and mean().
struct IntegerTotal {
  void add(Value value, const Step& /*step*/) {
    store(bytes.data(), load<__int128_t>(bytes.data()) + value.as_int());
  }
  std::size_t add_run(std::span<const Value> values) {
    auto total = load<__int128_t>(bytes.data());
    std::size_t done = 0;
    for (; done < values.size() && !values[done].is_null(); ++done) {
      total += values[done].as_int();
    }
    store(bytes.data(), total);
    return done;
  }
  void save(std::string& out, const Call& /*call*/) const { ByteWriter(out).fixed(bytes); }
  void merge(ByteReader& in, const Step& /*step*/) {
    store(bytes.data(), load<__int128_t>(bytes.data()) + in.fixed<__int128_t>());
  }
  Value sum(const Call& call) const {
    const auto total = load<__int128_t>(bytes.data());
    return call.result_type.id == kInt8 ? Value::of_int(narrow<kInt8>(total))
                                        : numeric::from_int128(total, 0, call.arena());
  }
  Value mean(Int count, const Call& call) const {
    return numeric::divide(sum(call), Value::of_int(count), call.arena());
  }
  std::array<char, sizeof(__int128_t)> bytes;  // States are aligned only to eight.
};

struct NumericTotal : NumericSum {
  Value sum(const Call& call) const { return total(call.arena()); }
  Value mean(Int count, const Call& call) const {
    return numeric::divide(sum(call), Value::of_int(count), call.arena());
  }
};

template <TypeId kType>
struct FloatTotal {
  static constexpr bool kRounds = true;

  void add(Value value, const Step& /*step*/) {
    const double term = value.as_double();
    total = checked_float<kType>(total + term, std::isinf(total) || std::isinf(term));
  }
  void save(std::string& out, const Call& /*call*/) const { ByteWriter(out).fixed(total); }
  void merge(ByteReader& in, const Step& step) { add(Value::of_double(in.fixed<double>()), step); }
  Value sum(const Call& /*call*/) const { return Value::of_double(total); }
  Value mean(Int count, const Call& /*call*/) const {
    return Value::of_double(total / static_cast<double>(count));
  }
  double total;
};

struct IntervalTotal {
  void add(Value value, const Step& /*step*/) { total = total + Repr<Interval>::from(value); }
  void save(std::string& out, const Call& /*call*/) const { ByteWriter(out).fixed(total); }
  void merge(ByteReader& in, const Step& /*step*/) { total = total + in.fixed<Interval>(); }
  Value sum(const Call& call) const { return to_value(total, &call.arena()); }
  Value mean(Int count, const Call& call) const {
    return to_value(total / static_cast<double>(count), &call.arena());
  }
  Interval total;
};

template <typename Total, bool kMean>
struct Summary {
  static constexpr bool kRounds = requires { Total::kRounds; };

  void add(Value value, const Step& step) {
    total.add(value, step);
    ++count;
  }
  std::size_t add_run(std::span<const Value> values)
    requires requires { &Total::add_run; }
  {
    const std::size_t done = total.add_run(values);
    count += static_cast<Int>(done);
    return done;
  }
  void save(std::string& out, const Call& call) const {
    ByteWriter(out).varint(count);
    total.save(out, call);
  }
  void merge(ByteReader& in, const Step& step) {
    count += in.varint<Int>();
    total.merge(in, step);
  }
  Value finish(const Call& call) const {
    if (count == 0) {
      return Value::null();
    }
    return kMean ? total.mean(count, call) : total.sum(call);
  }
  Total total;
  Int count;
};

// For a state whose result can stand for all its rows.
template <typename State>
struct MergedByResult : State {
  void save(std::string& out, const Call& call) const { pack_value(State::finish(call), out); }
  void merge(ByteReader& in, const Step& step) {
    if (const Value value = unpack_value(in); !value.is_null()) {
      State::add(value, step);
    }
  }
};

// Folds values that are held as integers.
template <typename Combine>
struct Fold {
  void add(Value value, const Step& /*step*/) {
    result = result.is_null() ? value : Value::of_int(Combine{}(result.as_int(), value.as_int()));
  }
  Value finish(const Call& /*call*/) const { return result; }
  Value result;
};

using Least = decltype([](Int a, Int b) { return std::min(a, b); });
using Greatest = decltype([](Int a, Int b) { return std::max(a, b); });

// Of equal values, such as 1.0 and 1.00, the last one wins.
template <int kSign, bool kIsNumeric = false>
struct Extreme {
  void add(Value value, const Step& step) {
    if (ordering == nullptr) {
      ordering = &ordering_of(step.call.args[0].type.id);
    }
    if (best.get().is_null() || compare(value, best.get()) * Int{kSign} >= 0) {
      best.set(value, step.lasting);
    }
  }
  int compare(Value left, Value right) const {
    return kIsNumeric ? numeric::compare(left, right) : ordering->compare(left, right);
  }
  Value finish(const Call& call) const { return best.get().copy_to(call.arena()); }
  const Ordering* ordering;
  KeptValue best;
};

template <typename Total, typename MeanTotal = Total>
void add_sum_and_avg(Registry& registry, TypeId type, TypeId sum_type, TypeId mean_type) {
  registry.aggregate("sum", {type}, sum_type, accumulate<Summary<Total, false>>());
  registry.aggregate("avg", {type}, mean_type, accumulate<Summary<MeanTotal, true>>());
}

}  // namespace

void add_aggregates(Registry& registry) {
  registry.aggregate("count", {}, kInt8, accumulate<CountRows>());
  registry.aggregate("count", {kAny}, kInt8, accumulate<CountValues>());
  add_sum_and_avg<IntegerTotal>(registry, kInt2, kInt8, kNumeric);
  add_sum_and_avg<IntegerTotal>(registry, kInt4, kInt8, kNumeric);
  add_sum_and_avg<IntegerTotal>(registry, kInt8, kNumeric, kNumeric);
  add_sum_and_avg<NumericTotal>(registry, kNumeric, kNumeric, kNumeric);
  add_sum_and_avg<FloatTotal<kFloat4>, FloatTotal<kFloat8>>(registry, kFloat4, kFloat4, kFloat8);
  add_sum_and_avg<FloatTotal<kFloat8>>(registry, kFloat8, kFloat8, kFloat8);
  add_sum_and_avg<IntervalTotal>(registry, kInterval, kInterval, kInterval);
  for (const TypeId type :
       {kInt2, kInt4, kInt8, kOid, kXid8, kDate, kTime, kTimestamp, kTimestampTz}) {
    registry.aggregate("min", {type}, type, accumulate<MergedByResult<Fold<Least>>>());
    registry.aggregate("max", {type}, type, accumulate<MergedByResult<Fold<Greatest>>>());
  }
  registry.aggregate("min", {kNumeric}, kNumeric, accumulate<MergedByResult<Extreme<-1, true>>>());
  registry.aggregate("max", {kNumeric}, kNumeric, accumulate<MergedByResult<Extreme<1, true>>>());
  for (const TypeId type :
       {kFloat4, kFloat8, kLsn, kText, kBpchar, kInterval, kAnyArray, kAnyEnum, kInet, kTid}) {
    registry.aggregate("min", {type}, type, accumulate<MergedByResult<Extreme<-1>>>());
    registry.aggregate("max", {type}, type, accumulate<MergedByResult<Extreme<1>>>());
  }
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    registry.aggregate("bit_and", {type}, type, accumulate<MergedByResult<Fold<std::bit_and<>>>>());
    registry.aggregate("bit_or", {type}, type, accumulate<MergedByResult<Fold<std::bit_or<>>>>());
    registry.aggregate("bit_xor", {type}, type, accumulate<MergedByResult<Fold<std::bit_xor<>>>>());
  }
  registry.aggregate("bool_and", {kBool}, kBool, accumulate<MergedByResult<Fold<Least>>>());
  registry.aggregate("every", {kBool}, kBool, accumulate<MergedByResult<Fold<Least>>>());
  registry.aggregate("bool_or", {kBool}, kBool, accumulate<MergedByResult<Fold<Greatest>>>());
}

}  // namespace baton::types
