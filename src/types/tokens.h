// What an inverted index knows of a value: hashes of its parts. They are on disk.
//
// Invariant: if `value OP operand` is true, the value has the tokens that tokens_sought() names.
// The reverse need not hold, so whoever searches tests each row again.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "types/type.h"
#include "types/value.h"

namespace baton::types {

enum class TokenKind : std::uint8_t {
  kNone,
  kWhole,      // One, of the whole value.
  kElements,   // Of an array.
  kJsonPaths,  // Each scalar, with the keys that lead to it.
  kJson,       // Those, and what `?` finds.
  kTrigrams,
};

enum class TokenTest : std::uint8_t {
  kContains,
  kOverlaps,
  kHasKey,
  kHasAnyKey,
  kHasAllKeys,
  kLike
};

using Tokens = std::vector<std::uint64_t>;  // Sorted and distinct.

Tokens distinct_tokens(Tokens tokens);

// Throws 54000 beyond about a million.
Tokens tokens_of(TokenKind kind, Value value, TypeId type);

// How tokens serve the operator, with the indexed value on its left.
std::optional<TokenTest> token_test(TokenKind kind, std::string_view name);

// Whether one of the tokens is enough. Otherwise it takes all, so with none any value may pass.
constexpr bool needs_only_one(TokenTest test) {
  return test == TokenTest::kOverlaps || test == TokenTest::kHasAnyKey;
}
Tokens tokens_sought(TokenKind kind, TokenTest test, Value operand, TypeId type);

// The share of their words' trigrams that two texts have in common, as in pg_trgm.
float similarity(std::string_view left, std::string_view right);

}  // namespace baton::types
