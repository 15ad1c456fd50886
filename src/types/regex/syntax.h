// The structure of a pattern that RE2 has accepted, as far as it decides among possible matches.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace baton::types::regex {

enum class Preference : std::uint8_t { kNone, kLongest, kShortest };

struct Choice;

// An atom and its quantifier.
struct Piece {
  static constexpr int kUnbounded = -1;

  std::string_view source;
  std::string_view atom;
  std::unique_ptr<Choice> inner;  // If the atom is in parentheses.
  int group = 0;                  // If those capture.
  int least = 1;
  int most = 1;
  Preference preference = Preference::kNone;
  bool captures = false;  // Here or inside.
  bool mixed = false;     // Both preferences occur in it.
};

struct Choice {
  std::vector<std::vector<Piece>> branches;
  Preference preference = Preference::kNone;
  bool captures = false;
  bool mixed = false;
  // No alternatives, lazy quantifiers or repeated groups, so RE2 splits a match as PostgreSQL does.
  bool plain = true;
};

inline SqlError too_complex() {
  return {sqlstate::kInvalidRegularExpression,
          "invalid regular expression: regular expression is too complex"};
}

// Throws 2201B if parentheses nest too deeply.
Choice parse(std::string_view source);

}  // namespace baton::types::regex
