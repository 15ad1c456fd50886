// generate_series, and the functions that turn arrays into rows.
#include "types/array.h"
#include "types/datetime/interval.h"
#include "types/functions/builtins.h"
#include "types/numeric.h"
#include "types/row_list.h"

namespace baton::types {
namespace {

using enum TypeId;

// Each kind of series: which way a step goes, how values compare, and the value after one.
// Stepping beyond the type's range gives NULL.
struct IntegerSteps {
  static int direction(Value step) { return three_way<Int>(step.as_int(), 0); }
  static int compare(Value a, Value b) { return three_way(a.as_int(), b.as_int()); }
  static Value after(Value value, Value step, Context& /*context*/) {
    Int sum = 0;
    return __builtin_add_overflow(value.as_int(), step.as_int(), &sum) ? Value::null()
                                                                       : Value::of_int(sum);
  }
};

struct NumericSteps {
  static int direction(Value step) { return numeric::sign(step); }
  static int compare(Value a, Value b) { return numeric::compare(a, b); }
  static Value after(Value value, Value step, Context& context) {
    return numeric::add(value, step, *context.arena);
  }
};

template <bool kZoned>
struct TimestampSteps : IntegerSteps {
  static int direction(Value step) {
    return three_way<__int128_t>(Repr<Interval>::from(step).span(), 0);
  }
  static Value after(Value value, Value step, Context& context) {
    return Value::of_int(add_interval(value.as_int(), Repr<Interval>::from(step),
                                      kZoned ? context.zone : TimeZone()));
  }
};

template <typename Steps>
class Series final : public RowSource {
 public:
  static std::unique_ptr<RowSource> open(const Call& call) {
    const Row row{call, 0};
    if (row.has_null()) {
      return nullptr;
    }
    for (std::size_t i = 0; std::is_same_v<Steps, NumericSteps> && i < row.size(); ++i) {
      if (!numeric::is_finite(row[i])) {
        throw SqlError(sqlstate::kInvalidParameterValue, "the values of a series must be finite");
      }
    }
    return std::make_unique<Series>(row[0], row[1], row.size() > 2 ? row[2] : Value::of_int(1));
  }

  Series(Value start, Value stop, Value step)
      : stop_(stop.copy_to(arena_)), step_(step.copy_to(arena_)) {
    keep(start);
    if (Steps::direction(step) == 0) {
      throw SqlError(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
    }
  }

  std::size_t next(Context& context, std::span<Value* const> columns,
                   std::size_t capacity) override {
    const int direction = Steps::direction(step_);
    Value value = next_.copy_to(*context.arena);
    std::size_t rows = 0;
    while (rows < capacity && !value.is_null() && Steps::compare(value, stop_) != direction) {
      columns[0][rows++] = value;
      value = Steps::after(value, step_, context);
    }
    keep(value);
    return rows;
  }

 private:
  void keep(Value value) {
    next_ = value.has_bytes() ? Value::of_bytes(next_bytes_ = value.as_bytes()) : value;
  }

  Arena arena_;
  Value stop_;
  Value step_;
  Value next_;
  std::string next_bytes_;
};

void add_array_rows(Registry& registry) {
  registry.set_function("unnest", {kAnyArray}, kAnyElement, list_opener([](Row row, RowList& rows) {
                          for (const Value element : Array::unpack(row[0]).elements) {
                            rows.add(element);
                          }
                        }));
  const RowSourceOpener subscripts = list_opener([](Row row, RowList& rows) {
    const Dimensions dimensions = Array::unpack(row[0]).dimensions;
    if (row[1].as_int() >= 1 && row[1].as_int() <= std::ssize(dimensions)) {
      const auto [length, lower] = dimensions[row[1].as_int() - 1];
      const bool reverse = row.size() > 2 && row[2].as_bool();
      for (Int i = 0; i < length; ++i) {
        rows.add(Value::of_int(lower + (reverse ? length - 1 - i : i)));
      }
    }
  });
  registry.set_function("generate_subscripts", {kAnyArray, kInt4}, kInt4, subscripts);
  registry.set_function("generate_subscripts", {kAnyArray, kInt4, kBool}, kInt4, subscripts);
  registry
      .set_function("_pg_expandarray", {kAnyArray}, kRecord,
                    list_opener([](Row row, RowList& rows) {
                      Int position = 0;
                      for (const Value element : Array::unpack(row[0]).elements) {
                        rows.add(element);
                        rows.add(Value::of_int(++position));
                      }
                    }))
      .with_columns({{"x", kAnyElement}, {"n", kInt4}});
}

}  // namespace

void add_series(Registry& registry) {
  constexpr Text kSeries = "generate_series";
  for (const TypeId type : {kInt4, kInt8, kNumeric}) {
    const auto open = type == kNumeric ? Series<NumericSteps>::open : Series<IntegerSteps>::open;
    registry.set_function(kSeries, {type, type}, type, open);
    registry.set_function(kSeries, {type, type, type}, type, open);
  }
  registry.set_function(kSeries, {kTimestamp, kTimestamp, kInterval}, kTimestamp,
                        Series<TimestampSteps<false>>::open);
  registry
      .set_function(kSeries, {kTimestampTz, kTimestampTz, kInterval}, kTimestampTz,
                    Series<TimestampSteps<true>>::open)
      .stable();
  add_array_rows(registry);
}

}  // namespace baton::types
