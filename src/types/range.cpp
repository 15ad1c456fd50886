#include "types/range.h"

#include "types/checked.h"
#include "types/codecs/codecs.h"
#include "types/datetime/calendar.h"
#include "types/ordering.h"

namespace baton::types {
namespace {

enum RangeFlag : std::uint8_t {
  kEmptyRange = 1,
  kHasLower = 2,
  kHasUpper = 4,
  kNoLower = 8,
  kNoUpper = 16
};

// Just after a whole number is just before the next.
Range::Cut canonical_cut(Range::Cut cut, TypeId bound) {
  const bool is_discrete =
      is_integer(bound) || (bound == TypeId::kDate && is_finite_date(cut.value.as_int()));
  if (!cut.after || cut.value.is_null() || !is_discrete) {
    return cut;
  }
  const __int128_t next = __int128_t{cut.value.as_int()} + 1;
  return {Value::of_int(bound == TypeId::kInt8   ? narrow<TypeId::kInt8>(next)
                        : bound == TypeId::kInt4 ? narrow<TypeId::kInt4>(next)
                                                 : checked_date(cut.value.as_int() + 1))};
}

// Nothing if it is left out.
std::optional<std::string> take_bound_text(std::string_view& text) {
  std::optional<std::string> bound;
  for (bool is_quoted = false;
       !text.empty() && (is_quoted || text.substr(0, 1).find_first_of(",)]") != 0);) {
    if (!bound) {
      bound.emplace();
    }
    if (take(text, '"') && !(is_quoted && text.starts_with('"'))) {
      is_quoted = !is_quoted;
    } else if (take(text, '\\'); !text.empty()) {
      *bound += text[0];
      text.remove_prefix(1);
    }
  }
  return bound;
}

Value read_range_text(std::string_view input, Type type, Context& context) {
  const TypeId bound = bound_type_of(type);
  std::string_view text = trim_spaces(input);
  if (equals_ignoring_case(text, "empty")) {
    return Range{bound}.pack(*context.arena);
  }
  const std::string open(text.substr(0, 1));
  bool is_valid = take(text, '[') || take(text, '(');
  const auto lower = take_bound_text(text);
  is_valid = is_valid && take(text, ',');
  const auto upper = take_bound_text(text);
  if (!is_valid || (text != ")" && text != "]")) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "malformed range literal: \"{}\"", input);
  }
  const auto read = [&](const std::optional<std::string>& written) {
    return written ? from_text(*written, bound, context) : Value::null();
  };
  const Value from = read(lower);
  return Range::make(bound, from, read(upper), open + text[0]).pack(*context.arena);
}

void write_range_text(Value value, const Context& context, std::string& out) {
  const Range range = Range::unpack(value);
  const auto text_of = [&](Value bound) {
    const std::string text = bound.is_null() ? "" : to_text(bound, range.bound, context);
    return text.find(' ') == std::string::npos ? text : fmt::format("\"{}\"", text);
  };
  out += range.is_empty ? "empty"
                        : fmt::format("{}{},{}{}", range.includes_lower() ? '[' : '(',
                                      text_of(range.lower.value), text_of(range.upper.value),
                                      range.includes_upper() ? ']' : ')');
}

Value read_range_binary(std::string_view bytes, Type type, Context& context) {
  const TypeId bound = bound_type_of(type);
  BinaryInput in(bytes);
  const auto flags = in.read<std::uint8_t>();
  const auto read = [&](RangeFlag absent) {
    return (flags & (absent | kEmptyRange)) != 0
               ? Value::null()
               : from_binary(in.bytes(in.read<std::uint32_t>()), bound, context);
  };
  const Value lower = read(kNoLower);
  const Value upper = read(kNoUpper);
  in.finish();
  const std::string brackets{(flags & kHasLower) != 0 ? '[' : '(',
                             (flags & kHasUpper) != 0 ? ']' : ')'};
  return ((flags & kEmptyRange) != 0 ? Range{bound} : Range::make(bound, lower, upper, brackets))
      .pack(*context.arena);
}

void write_range_binary(Value value, const Context& context, std::string& out) {
  const Range range = Range::unpack(value);
  out += static_cast<char>(range.is_empty ? kEmptyRange
                                          : (range.includes_lower() ? kHasLower : 0) |
                                                (range.includes_upper() ? kHasUpper : 0) |
                                                (range.lower.value.is_null() ? kNoLower : 0) |
                                                (range.upper.value.is_null() ? kNoUpper : 0));
  for (const Value bound : {range.lower.value, range.upper.value}) {
    if (!bound.is_null()) {
      append_sized(bound, codec_of(range.bound).write_binary, context, out);
    }
  }
}

}  // namespace

const Codec codecs::kRange = {read_range_text, write_range_text, read_range_binary,
                              write_range_binary};

Range Range::make(TypeId bound, Value lower, Value upper, std::string_view brackets) {
  if (brackets != "[)" && brackets != "[]" && brackets != "(]" && brackets != "()") {
    throw SqlError(sqlstate::kSyntaxError, "invalid range bound flags");
  }
  const Range empty{bound};
  if (empty.compare({lower}, {upper, upper.is_null()}) > 0) {
    throw SqlError(SqlState{"22000"},
                   "range lower bound must be less than or equal to range upper bound");
  }
  const Range given = empty.between({lower, !lower.is_null() && brackets[0] == '('},
                                    {upper, upper.is_null() || brackets[1] == ']'});
  return given.is_empty
             ? empty
             : empty.between(canonical_cut(given.lower, bound), canonical_cut(given.upper, bound));
}

Range Range::unpack(Value value) {
  ByteReader in(value.as_bytes());
  Range range{in.varint<TypeId>(), in.done()};
  if (!range.is_empty) {
    range.lower = {unpack_value(in), in.fixed<char>() != 0};
    range.upper = {unpack_value(in), in.fixed<char>() != 0};
  }
  return range;
}

Value Range::pack(Arena& arena) const {
  std::string bytes;
  ByteWriter(bytes).varint(bound);
  if (!is_empty) {
    for (const Cut cut : {lower, upper}) {
      pack_value(cut.value, bytes);
      bytes += static_cast<char>(cut.after);
    }
  }
  return to_value(bytes, &arena);
}

std::string Range::sort_key() const {
  std::string key;
  if (!is_empty) {
    for (const Cut cut : {lower, upper}) {
      KeyColumn(bound, {.nulls_first = !cut.after}).append(cut.value, key);
      key += static_cast<char>(cut.after);
    }
  }
  return key;
}

int Range::compare(Cut left, Cut right) const {
  const auto side = [](Cut cut) { return !cut.value.is_null() ? 0 : cut.after ? 1 : -1; };
  const int order = side(left) != 0 || side(right) != 0
                        ? three_way(side(left), side(right))
                        : ordering_of(bound).compare(left.value, right.value);
  return order != 0 ? order : three_way(left.after, right.after);
}

bool Range::precedes(const Range& other) const {
  return !is_empty && !other.is_empty && compare(upper, other.lower) <= 0;
}

bool Range::overlaps(const Range& other) const {
  return !is_empty && !other.is_empty && !precedes(other) && !other.precedes(*this);
}

bool Range::contains(const Range& other) const {
  return other.is_empty ||
         (!is_empty && compare(lower, other.lower) <= 0 && compare(upper, other.upper) >= 0);
}

}  // namespace baton::types
