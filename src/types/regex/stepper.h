// Matches a pattern one character at a time, in linear time, for what RE2 cannot do: RE2's classes
// and word boundaries know only ASCII, it folds a few letters' cases too far, its [^x] always takes
// a newline, and nothing can interrupt it. Otherwise the two always agree.
#pragma once

#include <re2/re2.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "types/regex/syntax.h"

namespace baton::types::regex {

class CharacterSet;

// Whether the pattern may name a class of characters or a word's edge.
bool names_classes(std::string_view source);
// Whether RE2 puts every character of the text in the right classes.
bool has_simple_classes(std::string_view text);

// Whether it has a letter whose other case does not lead back to it, such as the final sigma.
bool has_odd_case(std::string_view text);
// The same for a pattern in RE2's syntax, which can also name one by its number or in a range.
bool names_odd_case(std::string_view source);

// Thread-safe. Only find() yields.
class Stepper {
 public:
  struct Search {
    std::size_t from = 0;
    std::size_t limit = 0;  // Anchors and word boundaries still see the text beyond both.
    bool anchored = false;
    bool shortest = false;
  };

  // RE2 has accepted the source, with these options.
  Stepper(std::string_view source, const RE2::Options& options);
  ~Stepper();

  // The longest or shortest of the matches that start first.
  std::optional<std::string_view> find(std::string_view text, const Search& search) const;

 private:
  enum class Kind : std::uint8_t {
    kMatch,
    kCharacter,
    kFork,
    kTextStart,
    kTextEnd,
    kLineStart,
    kLineEnd,
    kWordEdge,
    kNoWordEdge,
  };
  using Index = std::uint32_t;
  struct Step {
    Kind kind = Kind::kMatch;
    Index next = 0;
    Index other = 0;                    // For kFork.
    const CharacterSet* set = nullptr;  // For kCharacter.
  };
  class Run;

  // Each adds steps that go on to `next`, and returns the first.
  Index add(Step step);
  Index add(const Choice& choice, Index next);
  Index add(const Piece& piece, Index next);
  Index add_atom(const Piece& piece, Index next);

  RE2::Options options_;
  std::map<std::string, std::unique_ptr<const CharacterSet>, std::less<>> sets_;
  std::vector<Step> steps_;
  Index first_ = 0;
};

}  // namespace baton::types::regex
