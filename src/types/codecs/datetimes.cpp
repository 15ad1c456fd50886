#include "types/codecs/codecs.h"
#include "types/datetime/interval.h"
#include "types/datetime/text.h"

namespace baton::types::codecs {
namespace {

template <std::int64_t (*kParse)(std::string_view, const Context&)>
Value read_text(std::string_view input, Type type, Context& context) {
  return Value::of_int(round_micros(kParse(input, context), type.typmod));
}

Value read_binary_date(std::string_view bytes, Type /*type*/, Context& /*context*/) {
  const std::int64_t date = BinaryInput(bytes).read_last<std::int32_t>();
  return Value::of_int(is_finite_date(date) ? checked_date(date) : date);
}

Value read_binary_time(std::string_view bytes, Type type, Context& /*context*/) {
  const auto time = BinaryInput(bytes).read_last<std::int64_t>();
  if (time < 0 || time > kMicrosPerDay) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "time out of range");
  }
  return Value::of_int(round_micros(time, type.typmod));
}

Value read_binary_timestamp(std::string_view bytes, Type type, Context& /*context*/) {
  const auto micros = BinaryInput(bytes).read_last<std::int64_t>();
  return Value::of_int(
      is_finite_timestamp(micros) ? checked_timestamp(round_micros(micros, type.typmod)) : micros);
}

Value read_binary_interval(std::string_view bytes, Type type, Context& context) {
  BinaryInput in(bytes);
  const Interval interval{in.read<std::int64_t>(), in.read<std::int32_t>(),
                          in.read_last<std::int32_t>()};
  // PostgreSQL 17 and later send these for the infinities.
  if (interval.days == interval.months &&
      ((interval.micros == INT64_MAX && interval.days == INT32_MAX) ||
       (interval.micros == INT64_MIN && interval.days == INT32_MIN))) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "interval out of range");
  }
  return to_value(apply_interval_typmod(interval, type.typmod), context.arena);
}

void write_binary_interval(Value value, const Context& /*context*/, std::string& out) {
  const Interval interval = Repr<Interval>::from(value);
  append_big_endian(interval.micros, out);
  append_big_endian(interval.days, out);
  append_big_endian(interval.months, out);
}

// `Bits` is the binary form.
template <typename Bits, typename Write>
constexpr Codec short_codec(Reader text_reader, Reader binary_reader, Write write) {
  return {text_reader,
          [](Value value, const Context& context, std::string& out) {
            append_short(out, [&](char* to) { return Write{}(value, context, to); });
          },
          binary_reader, write_big_endian<Bits>, write};
}

}  // namespace

const Codec kDate = short_codec<std::int32_t>(
    read_text<parse_date>, read_binary_date, [](Value value, const Context& context, char* to) {
      return write_date(to, value.as_int(), context.date_style);
    });
const Codec kTime = short_codec<std::int64_t>(
    read_text<parse_time>, read_binary_time,
    [](Value value, const Context&, char* to) { return write_clock(to, value.as_int()); });
const Codec kTimestamp = short_codec<std::int64_t>(
    read_text<parse_timestamp>, read_binary_timestamp,
    [](Value value, const Context& context, char* to) {
      return write_timestamp(to, value.as_int(), nullptr, context.date_style);
    });
const Codec kTimestampTz = short_codec<std::int64_t>(
    read_text<parse_timestamptz>, read_binary_timestamp,
    [](Value value, const Context& context, char* to) {
      return write_timestamp(to, value.as_int(), &context.zone, context.date_style);
    });
const Codec kInterval = {[](std::string_view input, Type type, Context& context) {
                           return to_value(parse_interval(input, type.typmod), context.arena);
                         },
                         [](Value value, const Context&, std::string& out) {
                           append_interval(Repr<Interval>::from(value), out);
                         },
                         read_binary_interval, write_binary_interval};

}  // namespace baton::types::codecs
