#include "types/tokens.h"

#include <algorithm>
#include <cwctype>

#include "runtime/task.h"
#include "types/array.h"
#include "types/json/json.h"
#include "types/numeric.h"
#include "types/ordering.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

constexpr char kTopKeyMark = '?';
constexpr char kMemberMark = '.';

void add_token(std::uint64_t token, Tokens& tokens) {
  constexpr std::size_t kMostTokens = 1 << 20;
  constexpr std::size_t kTokensBetweenYields = 1 << 10;
  tokens.push_back(token);
  if (tokens.size() % kTokensBetweenYields == 0) {
    runtime::yield_point();
  }
  if (tokens.size() == 2 * kMostTokens) {
    tokens = distinct_tokens(std::move(tokens));
    if (tokens.size() > kMostTokens) {
      throw SqlError(sqlstate::kProgramLimitExceeded,
                     "a value has too many parts for an inverted index");
    }
  }
}

std::uint64_t token_after(std::uint64_t before, char mark, std::string_view text) {
  std::string bytes(1, mark);
  append_big_endian(before, bytes);
  return hash_bytes(bytes.append(text));
}

// Equal values have equal keys, as 1.0 and 1 do.
std::uint64_t whole_token(Value value, TypeId type) {
  std::string key;
  ordering_of(type).append_key(value, key);
  return hash_bytes(key);
}

void add_json_paths(const json::Node& node, std::uint64_t path, Tokens& tokens) {
  for (const json::Node& child : node.children) {
    add_json_paths(
        child, node.kind == json::Kind::kObject ? token_after(path, kMemberMark, child.key) : path,
        tokens);
  }
  if (node.kind == json::Kind::kNumber) {
    Arena arena;
    std::string key;
    numeric::append_key(numeric::parse(node.source, arena), key);
    add_token(token_after(path, static_cast<char>(node.kind), key), tokens);
  } else if (node.is_scalar()) {
    add_token(token_after(path, static_cast<char>(node.kind), node.source), tokens);
  }
}

void add_top_keys(const json::Node& root, Tokens& tokens) {
  for (const json::Node& node : root.is_scalar() ? std::span(&root, 1) : std::span(root.children)) {
    if (root.kind == json::Kind::kObject || node.kind == json::Kind::kString) {
      tokens.push_back(
          token_after(0, kTopKeyMark, root.kind == json::Kind::kObject ? node.key : node.text));
    }
  }
}

void add_trigrams(std::string_view text, Tokens& tokens) {
  const std::string lower = utf8::change_case(text, utf8::Case::kLower);
  for (std::string_view rest = lower; !utf8::skip(rest, 2).empty(); utf8::take_character(rest)) {
    add_token(hash_bytes(utf8::prefix(rest, 3)), tokens);
  }
}

void add_pattern_trigrams(std::string_view pattern, Tokens& tokens) {
  while (!pattern.empty()) {
    std::string literal;
    while (!pattern.empty() && !take(pattern, '%') && !take(pattern, '_')) {
      take(pattern, '\\');
      literal += utf8::take_character(pattern);
    }
    add_trigrams(literal, tokens);
  }
}

Tokens trigrams_of_words(std::string_view text) {
  Tokens tokens;
  for (std::string word; !text.empty() || !word.empty();) {
    const std::string_view character = utf8::take_character(text);
    if (!character.empty() && iswalnum_l(utf8::decode(character), utf8::unicode()) != 0) {
      word += character;
    } else if (!word.empty()) {
      add_trigrams(fmt::format("  {} ", std::exchange(word, {})), tokens);
    }
  }
  return distinct_tokens(std::move(tokens));
}

}  // namespace

Tokens distinct_tokens(Tokens tokens) {
  std::ranges::sort(tokens);
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
  return tokens;
}

Tokens tokens_of(TokenKind kind, Value value, TypeId type) {
  Tokens tokens;
  if (value.is_null()) {
    return tokens;
  }
  if (kind == TokenKind::kWhole) {
    tokens.push_back(whole_token(value, type));
  } else if (kind == TokenKind::kElements) {
    for (const Array array = Array::unpack(value); const Value element : array.elements) {
      if (!element.is_null()) {
        add_token(whole_token(element, array.element_type), tokens);
      }
    }
  } else if (kind == TokenKind::kTrigrams) {
    add_trigrams(value.as_bytes(), tokens);
  } else {
    const json::Node root = json::parse(value.as_bytes());
    add_json_paths(root, 0, tokens);
    if (kind == TokenKind::kJson) {
      add_top_keys(root, tokens);
    }
  }
  return distinct_tokens(std::move(tokens));
}

std::optional<TokenTest> token_test(TokenKind kind, std::string_view name) {
  using enum TokenTest;
  constexpr std::tuple<TokenKind, std::string_view, TokenTest> kServed[] = {
      {TokenKind::kWhole, "=", kContains},      {TokenKind::kElements, "@>", kContains},
      {TokenKind::kElements, "=", kContains},   {TokenKind::kElements, "&&", kOverlaps},
      {TokenKind::kJsonPaths, "@>", kContains}, {TokenKind::kJson, "@>", kContains},
      {TokenKind::kJson, "?", kHasKey},         {TokenKind::kJson, "?|", kHasAnyKey},
      {TokenKind::kJson, "?&", kHasAllKeys},    {TokenKind::kTrigrams, "=", kContains},
      {TokenKind::kTrigrams, "~~", kLike},      {TokenKind::kTrigrams, "~~*", kLike}};
  for (const auto& [served, symbol, test] : kServed) {
    if (served == kind && symbol == name) {
      return test;
    }
  }
  return std::nullopt;
}

Tokens tokens_sought(TokenKind kind, TokenTest test, Value operand, TypeId type) {
  if (test == TokenTest::kContains || test == TokenTest::kOverlaps) {
    return tokens_of(kind == TokenKind::kJson ? TokenKind::kJsonPaths : kind, operand, type);
  }
  Tokens tokens;
  if (test == TokenTest::kLike) {
    add_pattern_trigrams(operand.as_bytes(), tokens);
  } else {
    for (const Value key :
         test == TokenTest::kHasKey ? std::vector{operand} : Array::unpack(operand).elements) {
      if (!key.is_null()) {
        tokens.push_back(token_after(0, kTopKeyMark, key.as_bytes()));
      }
    }
  }
  return distinct_tokens(std::move(tokens));
}

float similarity(std::string_view left, std::string_view right) {
  const Tokens a = trigrams_of_words(left);
  const Tokens b = trigrams_of_words(right);
  Tokens common;
  std::ranges::set_intersection(a, b, std::back_inserter(common));
  return common.empty() ? 0
                        : static_cast<float>(common.size()) /
                              static_cast<float>(a.size() + b.size() - common.size());
}

}  // namespace baton::types
