// LIKE and ILIKE. A backslash escapes; like_escape() rewrites patterns that use another character.
#include "base/error.h"
#include "runtime/task.h"
#include "types/functions/builtins.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using enum TypeId;

constexpr std::size_t kLongTextBytes = 1024;

// Matches the pattern up to its next % or its end, and removes what matched from both.
bool take_segment(Text& text, Text& pattern) {
  while (!pattern.empty() && pattern[0] != '%') {
    if (text.empty()) {
      return false;
    }
    if (take(pattern, '_')) {
      utf8::take_character(text);
      continue;
    }
    if (take(pattern, '\\') && pattern.empty()) {
      throw SqlError(sqlstate::kInvalidEscapeSequence,
                     "LIKE pattern must not end with escape character");
    }
    if (!take(text, pattern[0])) {
      return false;
    }
    pattern.remove_prefix(1);
  }
  return true;
}

// The same after a %. The earliest match will do, since the next % can take up any slack, except
// that the pattern's last segment must end with the text.
bool find_segment(Text& text, Text& pattern) {
  Text after_literal = pattern;
  const Text literal =
      take_while(after_literal, [](char c) { return c != '%' && c != '_' && c != '\\'; });
  for (std::size_t at = 0; (at = find_bytes(text, literal)) != Text::npos && !text.empty();) {
    Text rest = text.substr(at + literal.size());
    Text unmatched = after_literal;
    if (take_segment(rest, unmatched) && (!unmatched.empty() || rest.empty())) {
      text = rest;
      pattern = unmatched;
      return true;
    }
    text = utf8::skip(text.substr(at), 1);
    if (text.size() >= kLongTextBytes) {
      runtime::yield_point();
    }
  }
  return false;
}

bool like(Text text, Text pattern) {
  if (!take_segment(text, pattern)) {
    return false;
  }
  while (!pattern.empty()) {
    take_while(pattern, [](char c) { return c == '%'; });
    if (pattern.empty()) {
      return true;
    }
    if (!find_segment(text, pattern)) {
      return false;
    }
  }
  return text.empty();
}

bool ilike(Text text, Text pattern) {
  return like(utf8::change_case(text, utf8::Case::kLower),
              utf8::change_case(pattern, utf8::Case::kLower));
}

std::string with_backslash_escapes(Text pattern, Text escape) {
  if (utf8::length(escape) > 1) {
    throw SqlError(sqlstate::kInvalidEscapeSequence, "invalid escape string")
        .with_hint("Escape string must be empty or one character.");
  }
  std::string result;
  while (!pattern.empty()) {
    const Text character = utf8::take_character(pattern);
    if (character == escape) {
      result.append("\\").append(utf8::take_character(pattern));
    } else {
      result += character == "\\" ? "\\\\" : character;
    }
  }
  return result;
}

}  // namespace

void add_like(Registry& registry) {
  for (const TypeId type : {kText, kBpchar, kName}) {
    const auto pair = {type, kText};
    registry.op("~~", pair, kBool, [](Text a, Text b) { return like(a, b); });
    registry.op("!~~", pair, kBool, [](Text a, Text b) { return !like(a, b); });
    registry.op("~~*", pair, kBool, [](Text a, Text b) { return ilike(a, b); });
    registry.op("!~~*", pair, kBool, [](Text a, Text b) { return !ilike(a, b); });
  }
  registry.function("like_escape", {kText, kText}, kText, [](Text pattern, Text escape) {
    return with_backslash_escapes(pattern, escape);
  });
}

}  // namespace baton::types
