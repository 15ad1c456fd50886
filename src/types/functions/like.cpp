// LIKE and ILIKE. A backslash escapes; like_escape() rewrites patterns that use another character.
#include "base/error.h"
#include "runtime/task.h"
#include "types/functions/builtins.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using enum TypeId;

constexpr std::size_t kStepsBetweenYields = 1 << 16;

// Only the latest % is ever retried, which is enough and keeps the time at most quadratic.
bool like(Text text, Text pattern) {
  std::size_t at = 0;
  std::size_t next = 0;
  std::size_t retry_at = 0;
  std::size_t retry_next = Text::npos;
  for (std::size_t steps = 1; at < text.size(); ++steps) {
    const char wanted = next < pattern.size() ? pattern[next] : '\0';
    if (wanted == '%') {
      retry_next = ++next;
      retry_at = at;
      if (next == pattern.size()) {
        return true;
      }
    } else if (wanted == '_') {
      ++next;
      at += utf8::width(text[at]);
    } else if (wanted == '\\' && next + 1 == pattern.size()) {
      throw SqlError(sqlstate::kInvalidEscapeSequence,
                     "LIKE pattern must not end with escape character");
    } else if ((wanted == '\\' ? pattern[next + 1] : wanted) == text[at]) {
      next += wanted == '\\' ? 2 : 1;
      ++at;
    } else if (retry_next == Text::npos) {
      return false;
    } else {
      next = retry_next;
      at = retry_at += utf8::width(text[retry_at]);
    }
    if (steps % kStepsBetweenYields == 0) {
      runtime::yield_point();
    }
  }
  return pattern.find_first_not_of('%', next) == Text::npos;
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
