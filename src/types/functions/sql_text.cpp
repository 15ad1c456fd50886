// format(), the quoting functions and pg_typeof().
#include <absl/strings/ascii.h>

#include "base/ids.h"
#include "types/array.h"
#include "types/functions/builtins.h"
#include "types/io.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using enum TypeId;

[[noreturn]] void throw_bad_format(Text message) {
  throw SqlError(sqlstate::kInvalidParameterValue, "{}", message);
}

// An argument as %s, %I or %L shows it.
std::string show(Row row, std::size_t index, char style) {
  if (index >= row.size()) {
    throw_bad_format("too few arguments for format()");
  }
  if (row[index].is_null()) {
    if (style == 'I') {
      throw SqlError(sqlstate::kNullValueNotAllowed,
                     "null values cannot be formatted as an SQL identifier");
    }
    return style == 'L' ? "NULL" : "";
  }
  std::string text = to_text(row[index], row.type(index).id, row.call.context);
  return style == 's' ? std::move(text)
                      : (style == 'I' ? quote_identifier(text) : quote_literal(text));
}

// Empty if the text does not start with a whole name.
std::string take_identifier(Text& text) {
  std::string name;
  if (text.starts_with('"')) {
    for (std::size_t end; (end = text.find('"', 1)) != Text::npos;) {
      name += text.substr(1, end - 1);
      text.remove_prefix(end + 1);
      if (!text.starts_with('"')) {
        return name;
      }
      name += '"';
    }
    return {};
  }
  for (; !text.empty(); text.remove_prefix(1)) {
    const char c = text.front();
    const bool may_start = absl::ascii_isalpha(c) || c == '_' || !absl::ascii_isascii(c);
    if (!may_start && (name.empty() || (!is_digit(c) && c != '$'))) {
      break;
    }
    name += absl::ascii_tolower(c);
  }
  return name;
}

Value parse_ident(const Call& call, Text whole, bool strict) {
  std::vector<Value> names;
  for (Text rest = whole;; rest.remove_prefix(1)) {
    rest = trim_spaces(rest);
    const std::string name = take_identifier(rest);
    rest = trim_spaces(rest);
    if (name.empty() || (strict && !rest.empty() && rest.front() != '.')) {
      throw SqlError(sqlstate::kInvalidParameterValue, "string is not a valid identifier: \"{}\"",
                     whole);
    }
    check_array_size(names.size() + 1);
    names.push_back(Value::of_bytes(call.arena().copy(name)));
    if (!rest.starts_with('.')) {
      return make_array(kText, names, call.arena());
    }
  }
}

std::size_t take_count(Text& pattern) {
  std::int32_t count = 0;
  if (const Text digits = take_digits(pattern); !digits.empty() && !parse_whole(digits, &count)) {
    throw SqlError(sqlstate::kNumericValueOutOfRange, "number is out of range");
  }
  return count;
}

// "[position$][-][width]style", after a percent sign.
void append_specifier(Row row, Text& pattern, std::size_t& index, std::string& out) {
  Text rest = pattern;
  if (const std::size_t position = take_count(rest); take(rest, '$')) {
    if (position == 0) {
      throw_bad_format("format specifies argument 0, but arguments are numbered from 1");
    }
    index = position;
    pattern = rest;
  }
  const bool left = take(pattern, '-');
  const std::size_t width = take_count(pattern);
  const Text style = utf8::take_character(pattern);
  if (style == "*") {
    throw unsupported("a width of * in format()");
  }
  if (style != "s" && style != "I" && style != "L") {
    throw_bad_format(fmt::format("unrecognized format() type specifier \"{}\"", style));
  }
  const std::string text = show(row, index++, style[0]);
  const std::size_t padding = width - std::min<std::size_t>(width, utf8::length(text));
  check_value_size(out.size() + text.size() + padding);
  out.append(left ? 0 : padding, ' ').append(text).append(left ? padding : 0, ' ');
}

std::optional<std::string> format_arguments(Row row) {
  if (row[0].is_null()) {
    return std::nullopt;
  }
  std::string out;
  std::size_t index = 1;
  for (Text pattern = row[0].as_bytes(); !pattern.empty();) {
    if (!take(pattern, '%')) {
      out += take_while(pattern, [](char c) { return c != '%'; });
    } else if (take(pattern, '%')) {
      out += '%';
    } else {
      append_specifier(row, pattern, index, out);
    }
  }
  return out;
}

}  // namespace

void add_sql_text_functions(Registry& registry) {
  const auto format = [](Row row) { return format_arguments(row); };
  registry.function("format", {kText}, kText, format);
  registry.function("format", {kText, kAny}, kText, format).repeat_last().stable();
  registry.function(
      "parse_ident", {kText, kBool}, kTextArray,
      [](const Call& call, Text name, bool strict) { return parse_ident(call, name, strict); });
  registry.function("parse_ident", {kText}, kTextArray,
                    [](const Call& call, Text name) { return parse_ident(call, name, true); });
  registry.function("quote_ident", {kText}, kText,
                    [](Text name) { return quote_identifier(name); });
  for (const TypeId type : {kText, kAnyElement}) {
    registry
        .function("quote_literal", {type}, kText,
                  [](Row row) {
                    return row[0].is_null() ? std::nullopt : std::optional(show(row, 0, 'L'));
                  })
        .stable();
    registry.function("quote_nullable", {type}, kText, [](Row row) { return show(row, 0, 'L'); })
        .stable();
  }
  registry.function("pg_typeof", {kAny}, kRegType,
                    [](Row row) { return raw(row.type(0).declared().id); });
}

}  // namespace baton::types
