// Variance, standard deviation, correlation and regression.
#include <cmath>

#include "types/functions/accumulator.h"
#include "types/functions/builtins.h"

namespace baton::types {
namespace {

using enum TypeId;

// A sum that neither rounds nor overflows.
class UnlimitedSum {
 public:
  void add(Value value, const Step& step) {
    if (!value.has_bytes() && value.scale() <= numeric::kMaxScale) [[likely]] {
      ordinary_.add(value, step);
      return;
    }
    if (large_ == nullptr) {
      large_ = new (step.lasting.allocate(sizeof(KeptValue))) KeptValue{};
    } else {
      value = numeric::add_unlimited(large_->get(), value, step.call.arena());
    }
    large_->set(value, step.lasting);
  }
  void save(std::string& out, const Call& call) const { pack_value(total(call.arena()), out); }
  void merge(ByteReader& in, const Step& step) { add(unpack_value(in), step); }

  Value total(Arena& arena) const {
    const Value sum = ordinary_.total(arena);
    return large_ == nullptr ? sum : numeric::add_unlimited(large_->get(), sum, arena);
  }

 private:
  NumericSum ordinary_;
  KeptValue* large_;
};

// kLost is the degrees of freedom that the estimate gives up: one for a sample. Only the last
// division rounds.
template <int kLost, bool kRoot>
struct ExactSpread {
  void add(Value value, const Step& step) {
    Arena& arena = step.call.arena();
    const Value number =
        step.call.args[0].type.id == kNumeric ? value : numeric::from_int(value.as_int(), arena);
    sum.add(number, step);
    squares.add(numeric::multiply_unlimited(number, number, arena), step);
    ++count;
  }
  void save(std::string& out, const Call& call) const {
    sum.save(out, call);
    squares.save(out, call);
    ByteWriter(out).varint(count);
  }
  void merge(ByteReader& in, const Step& step) {
    sum.merge(in, step);
    squares.merge(in, step);
    count += in.varint<Int>();
  }

  Value finish(const Call& call) const {
    using namespace numeric;
    Arena& arena = call.arena();
    if (count <= kLost) {
      return Value::null();
    }
    const Value total = sum.total(arena);
    const Value excess = add_unlimited(
        multiply_unlimited(Value::of_int(count), squares.total(arena), arena),
        multiply_unlimited(total, multiply_unlimited(Value::of_int(-1), total, arena), arena),
        arena);
    if (!is_finite(excess) || sign(excess) <= 0) {
      return is_finite(excess) ? Value::of_int(0) : nan();
    }
    const Value variance =
        divide_unlimited(excess, from_int128(__int128_t{count} * (count - kLost), 0, arena), arena);
    return kRoot ? sqrt_to_scale(variance, scale_of(variance), arena) : limited(variance, arena);
  }

  UnlimitedSum sum;
  UnlimitedSum squares;
  Int count;
};

using Estimate = std::optional<double>;

// Sums of squared and crossed distances from the means, updated as Youngs and Cramer describe,
// which loses little precision.
struct Moments {
  // PostgreSQL divides for one argument and multiplies for two, which the last digit shows.
  void add(double y, double x, bool paired) {
    ++count;
    sum_x += x;
    sum_y += y;
    const double dx = x * count - sum_x;
    const double dy = y * count - sum_y;
    const double weight = count > 1 ? 1 / (count * (count - 1)) : 0;
    xx += dx * dx * weight;
    yy += dy * dy * weight;
    xy += paired || count == 1 ? dx * dy * weight : dx * dy / (count * (count - 1));
  }

  void add(const Moments& other) {
    if (count == 0 || other.count == 0) {
      *this = count == 0 ? other : *this;
      return;
    }
    const double dx = sum_x / count - other.sum_x / other.count;
    const double dy = sum_y / count - other.sum_y / other.count;
    const double weight = count * other.count / (count + other.count);
    xx += other.xx + dx * dx * weight;
    yy += other.yy + dy * dy * weight;
    xy += other.xy + dx * dy * weight;
    count += other.count;
    sum_x += other.sum_x;
    sum_y += other.sum_y;
  }

  Estimate unless_empty(double value) const { return count == 0 ? Estimate() : value; }

  double count;
  double sum_x;
  double sum_y;
  double xx;
  double yy;
  double xy;
};

// Over one argument, or over (y, x).
template <typename Formula>
struct FloatStatistic {
  static constexpr bool kRounds = true;

  void add_row(Row row, const Step& /*step*/) {
    if (!row.has_null()) {
      moments.add(row[0].as_double(), row[row.size() - 1].as_double(), row.size() == 2);
    }
  }
  void save(std::string& out, const Call& /*call*/) const { ByteWriter(out).fixed(moments); }
  void merge(ByteReader& in, const Step& /*step*/) { moments.add(in.fixed<Moments>()); }
  auto finish(const Call& /*call*/) const { return Formula{}(moments); }
  Moments moments;
};

template <int kLost, bool kRoot>
constexpr auto kCovariance = [](const Moments& m) -> Estimate {
  if (m.count <= kLost) {
    return std::nullopt;
  }
  return kRoot ? std::sqrt(m.xy / (m.count - kLost)) : m.xy / (m.count - kLost);
};

template <int kLost, bool kRoot>
void add_spread(Registry& registry, Text name) {
  for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric}) {
    registry.aggregate(name, {type}, kNumeric, accumulate<ExactSpread<kLost, kRoot>>());
  }
  registry.aggregate(name, {kFloat8}, kFloat8,
                     accumulate<FloatStatistic<decltype(kCovariance<kLost, kRoot>)>>());
}

template <typename Formula>
void add_paired(Registry& registry, Text name, Formula /*formula*/, TypeId result = kFloat8) {
  registry.aggregate(name, {kFloat8, kFloat8}, result, accumulate<FloatStatistic<Formula>>());
}

}  // namespace

void add_statistics(Registry& registry) {
  add_spread<0, false>(registry, "var_pop");
  add_spread<1, false>(registry, "var_samp");
  add_spread<1, false>(registry, "variance");
  add_spread<0, true>(registry, "stddev_pop");
  add_spread<1, true>(registry, "stddev_samp");
  add_spread<1, true>(registry, "stddev");
  add_paired(registry, "covar_pop", kCovariance<0, false>);
  add_paired(registry, "covar_samp", kCovariance<1, false>);
  add_paired(
      registry, "regr_count", [](const Moments& m) { return static_cast<Int>(m.count); }, kInt8);
  add_paired(registry, "regr_avgx",
             [](const Moments& m) { return m.unless_empty(m.sum_x / m.count); });
  add_paired(registry, "regr_avgy",
             [](const Moments& m) { return m.unless_empty(m.sum_y / m.count); });
  add_paired(registry, "regr_sxx", [](const Moments& m) { return m.unless_empty(m.xx); });
  add_paired(registry, "regr_syy", [](const Moments& m) { return m.unless_empty(m.yy); });
  add_paired(registry, "regr_sxy", [](const Moments& m) { return m.unless_empty(m.xy); });
  add_paired(registry, "corr", [](const Moments& m) {
    return m.xx == 0 || m.yy == 0 ? Estimate() : m.xy / std::sqrt(m.xx * m.yy);
  });
  add_paired(registry, "regr_slope",
             [](const Moments& m) { return m.xx == 0 ? Estimate() : m.xy / m.xx; });
  add_paired(registry, "regr_intercept", [](const Moments& m) {
    return m.xx == 0 ? Estimate() : (m.sum_y - m.sum_x * m.xy / m.xx) / m.count;
  });
  add_paired(registry, "regr_r2", [](const Moments& m) {
    return m.xx == 0 ? Estimate() : (m.yy == 0 ? 1 : m.xy * m.xy / (m.xx * m.yy));
  });
}

}  // namespace baton::types
