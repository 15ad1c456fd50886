// Functions on text. Positions count characters from 1.
#include "runtime/pace.h"
#include "types/cast.h"
#include "types/functions/builtins.h"
#include "types/io.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using enum TypeId;

Text concatenate(Text left, Text right, Arena& arena) {
  check_room(left.size() + right.size(), arena);
  char* bytes = arena.allocate(left.size() + right.size());
  right.copy(bytes + left.copy(bytes, left.size()), right.size());
  return {bytes, left.size() + right.size()};
}

// The argument as a cast to text gives it.
Text argument_text(const Call& call, std::size_t index, Value value) {
  const TypeId type = call.args[index].type.id;
  if (is_integer(type) || type == kNumeric) {
    std::string digits;
    type == kNumeric ? codec_of(type).write_text(value, call.context, digits)
                     : append_int(value.as_int(), digits);
    return call.arena().copy(digits);
  }
  return cast_value(value, type, kText, CastContext::kExplicit, call.context).as_bytes();
}

// The arguments from `first` on that are not NULL.
std::string join_arguments(Row row, std::size_t first, Text separator) {
  std::string joined;
  Text before;
  for (std::size_t i = first; i < row.size(); ++i) {
    if (!row[i].is_null()) {
      joined += std::exchange(before, separator);
      codec_of(row.type(i).id).write_text(row[i], row.call.context, joined);
      check_value_size(joined.size());
    }
  }
  return joined;
}

void add_concatenation(Registry& registry) {
  for (const TypeId type : {kText, kBytea}) {
    registry.op("||", {type, type}, type,
                [](const Call& call, Text a, Text b) { return concatenate(a, b, call.arena()); });
  }
  registry
      .op("||", {kText, kAnyNonArray}, kText,
          [](const Call& call, Text a, Value b) {
            return concatenate(a, argument_text(call, 1, b), call.arena());
          })
      .stable();
  registry
      .op("||", {kAnyNonArray, kText}, kText,
          [](const Call& call, Value a, Text b) {
            return concatenate(argument_text(call, 0, a), b, call.arena());
          })
      .stable();
  registry.function("concat", {kAny}, kText, [](Row row) { return join_arguments(row, 0, ""); })
      .repeat_last()
      .stable();
  registry
      .function("concat_ws", {kText, kAny}, kText,
                [](Row row) {
                  return row[0].is_null()
                             ? std::nullopt
                             : std::optional(join_arguments(row, 1, row[0].as_bytes()));
                })
      .repeat_last()
      .stable();
  registry.function("repeat", {kText, kInt4}, kText, [](Text text, Int count) {
    const std::size_t size = text.size() * std::max<Int>(count, 0);
    check_value_size(size);
    std::string repeated;
    repeated.reserve(size);
    repeated.append(text, 0, size);
    for (runtime::Pace pace; repeated.size() < size;) {
      constexpr std::size_t kLongestStep = 1 << 18;
      const std::size_t step = std::min(size - repeated.size(), kLongestStep);
      pace.step(step);
      repeated.append(repeated, repeated.size() % text.size(), step);
    }
    return repeated;
  });
}

Text substring(Text text, Int start, std::optional<Int> count, bool bytes) {
  if (count && *count < 0) {
    throw SqlError(sqlstate::kSubstringError, "negative substring length not allowed");
  }
  const Int skipped = std::max<Int>(start - 1, 0);
  const Int kept = count ? std::max<Int>(start - 1 + *count - skipped, 0) : INT32_MAX;
  return bytes ? text.substr(std::min(skipped, std::ssize(text)), kept)
               : utf8::prefix(utf8::skip(text, skipped), kept);
}

Text split_part(Text text, Text separator, Int position) {
  if (position == 0) {
    throw SqlError(sqlstate::kInvalidParameterValue, "field position must not be zero");
  }
  const auto parts = split(text, separator);
  const Int index = position > 0 ? position - 1 : std::ssize(parts) + position;
  return index >= 0 && index < std::ssize(parts) ? parts[index] : "";
}

void add_parts(Registry& registry) {
  const auto part = [](Row row) {
    return substring(row[0].as_bytes(), row[1].as_int(),
                     row.size() > 2 ? std::optional(row[2].as_int()) : std::nullopt,
                     row.type(0).id == kBytea);
  };
  const auto find = [](const Call& call, Text text, Text wanted) -> Int {
    const std::size_t at = find_bytes(text, wanted);
    if (at == Text::npos) {
      return 0;
    }
    return 1 + (call.args[0].type.id == kBytea ? static_cast<Int>(at)
                                               : utf8::length(text.substr(0, at)));
  };
  for (const TypeId type : {kText, kBytea}) {
    add_with_optional(registry, "substring", {type, kInt4, kInt4}, 2, type, part);
    add_with_optional(registry, "substr", {type, kInt4, kInt4}, 2, type, part);
    registry.function("position", {type, type}, kInt4, find);
  }
  registry.function("strpos", {kText, kText}, kInt4, find);
  registry.function("left", {kText, kInt4}, kText, [](Text text, Int count) {
    return utf8::prefix(text, count >= 0 ? count : utf8::length(text) + count);
  });
  registry.function("right", {kText, kInt4}, kText, [](Text text, Int count) {
    return utf8::skip(text, count >= 0 ? utf8::length(text) - count : -count);
  });
  registry.function(
      "split_part", {kText, kText, kInt4}, kText,
      [](Text text, Text separator, Int n) { return split_part(text, separator, n); });
  add_with_optional(registry, "overlay", {kText, kText, kInt4, kInt4}, 3, kText, [](Row row) {
    const Text text = row[0].as_bytes();
    const Int start = row[2].as_int();
    const Int count = row.size() > 3 ? row[3].as_int() : utf8::length(row[1].as_bytes());
    return std::string(substring(text, 1, start - 1, false))
        .append(row[1].as_bytes())
        .append(substring(text, start + count, std::nullopt, false));
  });
  const auto starts_with = [](Text text, Text prefix) { return text.starts_with(prefix); };
  registry.function("starts_with", {kText, kText}, kBool, starts_with);
  registry.op("^@", {kText, kText}, kBool, starts_with);
}

// Looking up each character of a long text in a long set takes long.
std::size_t find_in_set(Text set, Text character, runtime::Pace& pace) {
  pace.step(1 + set.size());
  return set.find(character);
}

template <bool kLeft, bool kRight>
constexpr auto kTrim = [](Row row) {
  Text text = row[0].as_bytes();
  const Text unwanted = row.size() > 1 ? row[1].as_bytes() : " ";
  runtime::Pace pace;
  while (kLeft && !text.empty() &&
         find_in_set(unwanted, utf8::prefix(text, 1), pace) != Text::npos) {
    utf8::take_character(text);
  }
  while (kRight && !text.empty()) {
    const Text shorter = utf8::clip(text, text.size() - 1);
    if (find_in_set(unwanted, text.substr(shorter.size()), pace) == Text::npos) {
      break;
    }
    text = shorter;
  }
  return text;
};

template <bool kLeft>
constexpr auto kPad = [](Row row) {
  const Text text = utf8::prefix(row[0].as_bytes(), row[1].as_int());
  const Text fill = row.size() > 2 ? row[2].as_bytes() : " ";
  const Int fill_length = utf8::length(fill);
  Int missing = fill.empty() ? 0 : std::max<Int>(row[1].as_int() - utf8::length(text), 0);
  check_value_size(missing);
  std::string padding;
  for (runtime::Pace pace; missing > 0; missing -= fill_length) {
    pace.step(fill.size());
    padding += utf8::prefix(fill, missing);
  }
  return padding.insert(kLeft ? padding.size() : 0, text);
};

std::string replace(Text text, Text from, Text to) {
  std::string result;
  Text before;
  for (runtime::Pace pace; const Text part : split(text, from)) {
    pace.step();
    result.append(std::exchange(before, to)).append(part);
    check_value_size(result.size());
  }
  return result;
}

std::string translate(Text text, Text from, Text to) {
  std::string result;
  for (runtime::Pace pace; !text.empty();) {
    const Text character = utf8::take_character(text);
    const std::size_t at = find_in_set(from, character, pace);
    result += at == Text::npos ? character
                               : utf8::prefix(utf8::skip(to, utf8::length(from.substr(0, at))), 1);
  }
  return result;
}

void add_rewrites(Registry& registry) {
  const auto unary = [&](Text name, auto body) { registry.function(name, {kText}, kText, body); };
  unary("lower", [](Text text) { return utf8::change_case(text, utf8::Case::kLower); });
  unary("upper", [](Text text) { return utf8::change_case(text, utf8::Case::kUpper); });
  unary("initcap", [](Text text) { return utf8::change_case(text, utf8::Case::kTitle); });
  unary("reverse", [](Text text) {
    std::string result(text.size(), ' ');
    for (runtime::Pace pace; !text.empty(); pace.step()) {
      const Text character = utf8::take_character(text);
      character.copy(&result[text.size()], character.size());
    }
    return result;
  });
  add_with_optional(registry, "btrim", {kText, kText}, 1, kText, kTrim<true, true>);
  add_with_optional(registry, "ltrim", {kText, kText}, 1, kText, kTrim<true, false>);
  add_with_optional(registry, "rtrim", {kText, kText}, 1, kText, kTrim<false, true>);
  add_with_optional(registry, "lpad", {kText, kInt4, kText}, 2, kText, kPad<true>);
  add_with_optional(registry, "rpad", {kText, kInt4, kText}, 2, kText, kPad<false>);
  registry.function("replace", {kText, kText, kText}, kText,
                    [](Text text, Text from, Text to) { return replace(text, from, to); });
  registry.function("translate", {kText, kText, kText}, kText,
                    [](Text text, Text from, Text to) { return translate(text, from, to); });
}

std::string character_of(Int code) {
  if (code < 0) {
    throw SqlError(sqlstate::kInvalidParameterValue, "character number must be positive");
  }
  if (code == 0 || code > 0x10FFFF || (code >= 0xD800 && code <= 0xDFFF)) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "requested character not valid for encoding: {}", code);
  }
  std::string character;
  utf8::append(static_cast<char32_t>(code), character);
  return character;
}

void add_measures(Registry& registry) {
  const auto bytes = [](Text text) { return text.size(); };
  for (const Text name : {"length", "char_length", "character_length"}) {
    registry.function(name, {kText}, kInt4, [](Text text) { return utf8::length(text); });
  }
  for (const TypeId type : {kText, kBpchar, kBytea}) {
    registry.function("octet_length", {type}, kInt4, bytes);
  }
  for (const TypeId type : {kText, kBytea}) {
    registry.function("bit_length", {type}, kInt4, [](Text text) { return 8 * text.size(); });
  }
  registry.function("length", {kBytea}, kInt4, bytes);
  registry.function("ascii", {kText}, kInt4, [](Text text) -> Int {
    return text.empty() ? 0 : utf8::decode(utf8::prefix(text, 1));
  });
  registry.function("chr", {kInt4}, kText, [](Int code) { return character_of(code); });
}

}  // namespace

void add_string_functions(Registry& registry) {
  add_concatenation(registry);
  add_parts(registry);
  add_rewrites(registry);
  add_measures(registry);
}

}  // namespace baton::types
