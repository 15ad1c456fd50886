// The functions and operators that take a regular expression.
#include "types/regex/regex.h"
#include "runtime/task.h"
#include "types/array.h"
#include "types/functions/builtins.h"
#include "types/row_list.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using enum TypeId;
using regex::Regex;
using RegexPtr = std::shared_ptr<const Regex>;
using Groups = std::vector<Text>;  // The whole match first.

constexpr std::size_t kCachedPatterns = 16;

RegexPtr compile(Text pattern, Text flags = "") {
  struct Cached {
    std::string pattern;
    std::string flags;
    RegexPtr regex;
  };
  thread_local std::vector<Cached> cache;
  for (const Cached& cached : cache) {
    if (cached.pattern == pattern && cached.flags == flags) {
      return cached.regex;
    }
  }
  runtime::yield_point();
  auto regex = std::make_shared<const Regex>(pattern, flags);
  if (cache.size() == kCachedPatterns) {
    cache.erase(cache.begin());
  }
  cache.push_back({std::string(pattern), std::string(flags), regex});
  return regex;
}

// Calls `visit` with the first match from byte `from` on, or with each one.
template <typename Visit>
void for_matches(Text text, const Regex& regex, bool all, Visit visit, std::size_t from = 0) {
  const Regex::Subject whole = regex.subject(text.empty() ? "" : text);
  Groups groups(regex.group_count() + 1);
  for (std::size_t at = from; at <= text.size() && regex.find(whole, at, groups);) {
    const std::size_t start = groups[0].data() - whole.text.data();
    visit(groups, start);
    if (!all) {
      return;
    }
    runtime::yield_point();
    at = start + groups[0].size();
    at += groups[0].empty() ? (at < text.size() ? utf8::width(text[at]) : 1) : 0;
  }
}

Text flags_argument(Row row, std::size_t index, bool allow_global) {
  const Text flags = row.size() > index ? row[index].as_bytes() : "";
  if (!allow_global && flags.find('g') != Text::npos) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "this function does not support the \"global\" option");
  }
  return flags;
}

// The parenthesized parts, or the whole match if there are none.
std::vector<Value> captures(const Groups& groups) {
  std::vector<Value> values;
  for (const Text group : std::span(groups).subspan(groups.size() > 1 ? 1 : 0)) {
    values.push_back(group.data() == nullptr ? Value::null() : Value::of_bytes(group));
  }
  return values;
}

void append_replacement(Text replacement, const Groups& groups, std::string& out) {
  for (std::size_t i = 0; i < replacement.size(); ++i) {
    const char next =
        replacement[i] == '\\' && i + 1 < replacement.size() ? replacement[i + 1] : ' ';
    if (next == '&' || (next >= '1' && next <= '9')) {
      const std::size_t group = next == '&' ? 0 : next - '0';
      out += group < groups.size() ? groups[group] : "";
      check_value_size(out.size());
      ++i;
    } else {
      out += replacement[i];
      i += next == '\\' ? 1 : 0;
    }
  }
  check_value_size(out.size());
}

// An optional whole-number argument, which must be at least `least`.
Int number_argument(Row row, std::size_t index, Text name, Int least) {
  const Int value = row.size() > index ? row[index].as_int() : least;
  if (value < least || (name == "endoption" && value > 1)) {
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid value for parameter \"{}\": {}", name,
                   value);
  }
  return value;
}

// The byte that a search starts at, which is past the end if the character is.
std::size_t start_argument(Row row, std::size_t index) {
  const Text text = row[0].as_bytes();
  Text rest = text;
  for (Int left = number_argument(row, index, "start", 1) - 1; left > 0; --left) {
    if (utf8::take_character(rest).empty()) {
      return text.size() + 1;
    }
  }
  return text.size() - rest.size();
}

// Replaces the match of this number, or every one for zero.
std::string replace(Row row, Text flags, std::size_t from, Int wanted) {
  const Text text = row[0].as_bytes();
  std::string result;
  std::size_t copied = 0;
  Int number = 0;
  const auto visit = [&](const Groups& groups, std::size_t start) {
    if (++number == wanted || wanted == 0) {
      append_replacement(row[2].as_bytes(), groups, result += text.substr(copied, start - copied));
      copied = start + groups[0].size();
    }
  };
  for_matches(text, *compile(row[1].as_bytes(), flags), wanted != 1, visit, from);
  return result += text.substr(copied);
}

// For arguments of the form (text, pattern, start, N, ..., flags, part): that part of that match.
std::optional<Text> find_part(Row row, std::size_t flags_index) {
  const std::size_t from = start_argument(row, 2);
  Int left = number_argument(row, 3, "n", 1);
  const auto part = static_cast<std::size_t>(number_argument(row, flags_index + 1, "subexpr", 0));
  std::optional<Text> found;
  const auto visit = [&](const Groups& groups, std::size_t /*start*/) {
    const std::size_t group = groups.size() == 1 && part == 1 ? 0 : part;
    if (--left == 0 && group < groups.size() && groups[group].data() != nullptr) {
      found = groups[group];
    }
  };
  for_matches(row[0].as_bytes(),
              *compile(row[1].as_bytes(), flags_argument(row, flags_index, false)), left > 1, visit,
              from);
  return found;
}

Int find_position(Row row) {
  const bool after = number_argument(row, 4, "endoption", 0) == 1;
  const std::optional<Text> found = find_part(row, 5);
  const Text text = row[0].as_bytes();
  if (!found || text.empty()) {
    return found ? 1 : 0;
  }
  return 1 +
         utf8::length(text.substr(0, found->data() - text.data() + (after ? found->size() : 0)));
}

Int count_matches(Row row) {
  Int count = 0;
  const std::size_t from = start_argument(row, 2);
  for_matches(
      row[0].as_bytes(), *compile(row[1].as_bytes(), flags_argument(row, 3, false)), true,
      [&](const Groups&, std::size_t) { ++count; }, from);
  return count;
}

// An empty match does not split at either end, or right after another match.
std::vector<Value> split_by_matches(Row row) {
  const Text text = row[0].as_bytes();
  std::vector<Value> parts;
  std::size_t part_start = 0;
  for_matches(text, *compile(row[1].as_bytes(), flags_argument(row, 2, false)), true,
              [&](const Groups& groups, std::size_t start) {
                if (start < text.size() && start + groups[0].size() > part_start) {
                  parts.push_back(Value::of_bytes(text.substr(part_start, start - part_start)));
                  check_array_size(parts.size());
                  part_start = start + groups[0].size();
                }
              });
  parts.push_back(Value::of_bytes(text.substr(part_start)));
  return parts;
}

// SIMILAR TO's pattern as a regular expression. Escaped double quotes mark the part to capture.
std::string from_similar(Text pattern, Text escape) {
  if (utf8::length(escape) > 1) {
    throw SqlError(sqlstate::kInvalidEscapeSequence, "invalid escape string");
  }
  std::string regex = "^(?:";
  bool in_class = false;
  for (int quotes = 0; !pattern.empty();) {
    const Text c = utf8::take_character(pattern);
    if (c == escape && !in_class && take(pattern, '"')) {
      regex += ++quotes == 1 ? "){1,1}?(" : "){1,1}(?:";
    } else if (c == escape) {
      const Text escaped = utf8::take_character(pattern);
      regex.append(escaped.size() == 1 ? "\\" : "").append(escaped);
    } else if (in_class || c == "[") {
      regex += c == "\\" ? "\\\\" : c;
      in_class = c != "]";
    } else if (c == "%" || c == "_" || c == "(") {
      regex += c == "%" ? ".*" : (c == "_" ? "." : "(?:");
    } else {
      regex.append(Text("\\.^$").find(c) != Text::npos ? "\\" : "").append(c);
    }
  }
  return regex + ")$";
}

bool matches(Text text, Text pattern, Text flags) {
  return compile(pattern, flags)->occurs_in(text);
}

Value first_capture(Text text, Text pattern) {
  Value result;
  for_matches(text, *compile(pattern), false,
              [&](const Groups& groups, std::size_t /*start*/) { result = captures(groups)[0]; });
  return result;
}

void add_regex_tests(Registry& registry) {
  for (const TypeId type : {kText, kBpchar, kName}) {
    const auto pair = {type, kText};
    registry.op("~", pair, kBool, [](Text a, Text b) { return matches(a, b, ""); });
    registry.op("!~", pair, kBool, [](Text a, Text b) { return !matches(a, b, ""); });
    registry.op("~*", pair, kBool, [](Text a, Text b) { return matches(a, b, "i"); });
    registry.op("!~*", pair, kBool, [](Text a, Text b) { return !matches(a, b, "i"); });
  }
  add_with_optional(registry, "regexp_like", {kText, kText, kText}, 2, kBool, [](Row row) {
    return matches(row[0].as_bytes(), row[1].as_bytes(), flags_argument(row, 2, false));
  });
  add_with_optional(registry, "similar_to_escape", {kText, kText}, 1, kText, [](Row row) {
    return from_similar(row[0].as_bytes(), row.size() > 1 ? row[1].as_bytes() : "\\");
  });
}

void add_extractors(Registry& registry) {
  registry.function("substring", {kText, kText}, kText,
                    [](Text text, Text pattern) { return first_capture(text, pattern); });
  registry.function("substring", {kText, kText, kText}, kText,
                    [](Text text, Text pattern, Text escape) {
                      return first_capture(text, from_similar(pattern, escape));
                    });
  add_with_optional(registry, "regexp_match", {kText, kText, kText}, 2, kTextArray, [](Row row) {
    Value result;
    for_matches(row[0].as_bytes(), *compile(row[1].as_bytes(), flags_argument(row, 2, false)),
                false, [&](const Groups& groups, std::size_t /*start*/) {
                  result = make_array(kText, captures(groups), row.call.arena());
                });
    return result;
  });
  add_with_optional(registry, "regexp_substr", {kText, kText, kInt4, kInt4, kText, kInt4}, 2, kText,
                    [](Row row) { return find_part(row, 4); });
  add_with_optional(registry, "regexp_instr", {kText, kText, kInt4, kInt4, kInt4, kText, kInt4}, 2,
                    kInt4, [](Row row) { return find_position(row); });
  add_with_optional(registry, "regexp_count", {kText, kText, kInt4, kText}, 2, kInt4,
                    [](Row row) { return count_matches(row); });
  add_with_optional(registry, "regexp_replace", {kText, kText, kText, kText}, 3, kText,
                    [](Row row) {
                      const Text flags = flags_argument(row, 3, true);
                      return replace(row, flags, 0, flags.find('g') != Text::npos ? 0 : 1);
                    });
  add_with_optional(registry, "regexp_replace", {kText, kText, kText, kInt4, kInt4, kText}, 4,
                    kText, [](Row row) {
                      return replace(row, flags_argument(row, 5, true), start_argument(row, 3),
                                     row.size() > 4 ? number_argument(row, 4, "n", 0) : 1);
                    });
  add_with_optional(
      registry, "regexp_split_to_array", {kText, kText, kText}, 2, kTextArray,
      [](Row row) { return make_array(kText, split_by_matches(row), row.call.arena()); });
}

void add_row_sources(Registry& registry) {
  const RowSourceOpener each_match = list_opener([](Row row, RowList& rows) {
    const Text flags = flags_argument(row, 2, true);
    for_matches(row[0].as_bytes(), *compile(row[1].as_bytes(), flags),
                flags.find('g') != Text::npos, [&](const Groups& groups, std::size_t /*start*/) {
                  rows.add(make_array(kText, captures(groups), row.call.arena()));
                });
  });
  const RowSourceOpener each_part = list_opener([](Row row, RowList& rows) {
    for (const Value part : split_by_matches(row)) {
      rows.add(part);
    }
  });
  registry.set_function("regexp_matches", {kText, kText}, kTextArray, each_match);
  registry.set_function("regexp_matches", {kText, kText, kText}, kTextArray, each_match);
  registry.set_function("regexp_split_to_table", {kText, kText}, kText, each_part);
  registry.set_function("regexp_split_to_table", {kText, kText, kText}, kText, each_part);
}

}  // namespace

void add_regex_functions(Registry& registry) {
  add_regex_tests(registry);
  add_extractors(registry);
  add_row_sources(registry);
}

}  // namespace baton::types
