#include "types/regex/syntax.h"

#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types::regex {
namespace {

constexpr int kMaxDepth = 100;

class Parser {
 public:
  explicit Parser(std::string_view source) : rest_(source) {}

  Choice take_choice(int depth) {
    if (depth > kMaxDepth) {
      throw SqlError(sqlstate::kInvalidRegularExpression,
                     "invalid regular expression: parentheses nest more than {} deep", kMaxDepth);
    }
    Choice choice;
    do {
      choice.branches.emplace_back();
      while (!rest_.empty() && rest_[0] != '|' && rest_[0] != ')') {
        choice.branches.back().push_back(take_piece(depth));
      }
    } while (take(rest_, '|'));
    choice.plain = choice.branches.size() == 1;
    choice.preference = choice.plain ? Preference::kNone : Preference::kLongest;
    for (const auto& branch : choice.branches) {
      for (const Piece& piece : branch) {
        combine(choice.preference, choice.mixed, piece.preference, piece.mixed);
        choice.captures |= piece.captures;
        choice.plain &= piece.preference != Preference::kShortest &&
                        (!piece.inner || (piece.inner->plain && piece.source == piece.atom));
      }
    }
    return choice;
  }

 private:
  // The earlier preference wins.
  static void combine(Preference& first, bool& mixed, Preference next, bool next_mixed) {
    first = first == Preference::kNone ? next : first;
    mixed |= next_mixed || (next != Preference::kNone && next != first);
  }

  void skip_past(std::string_view end) {
    rest_.remove_prefix(std::min(rest_.size() - end.size(), rest_.find(end)) + end.size());
  }

  void skip_escape() {
    const std::string_view letter = utf8::take_character(rest_);
    if ((letter == "x" || letter == "p" || letter == "P") && rest_.starts_with('{')) {
      skip_past("}");
    } else if (letter == "x" || letter == "p" || letter == "P") {
      rest_ = utf8::skip(rest_, letter == "x" ? 2 : 1);
    } else if (letter == "0") {
      for (int i = 0; i < 2 && !rest_.empty() && rest_[0] >= '0' && rest_[0] <= '7'; ++i) {
        rest_.remove_prefix(1);
      }
    }
  }

  void skip_class() {
    take(rest_, '^');
    take(rest_, ']');
    while (!rest_.empty() && !take(rest_, ']')) {
      if (rest_.starts_with("[:") && rest_.find(":]") != std::string_view::npos) {
        skip_past(":]");
      } else {
        take(rest_, '\\');
        utf8::take_character(rest_);
      }
    }
  }

  void take_group(Piece& piece, int depth) {
    if (take(rest_, '?')) {
      if (!take(rest_, ':')) {
        throw SqlError(sqlstate::kInvalidRegularExpression,
                       "invalid regular expression: quantifier operand invalid");
      }
    } else {
      piece.group = ++groups_;
    }
    piece.inner = std::make_unique<Choice>(take_choice(depth + 1));
    take(rest_, ')');
  }

  // False for {m}, which leaves the preference to its atom, and for no bounds at all.
  bool take_bounds(Piece& piece) {
    std::string_view text = rest_;
    int least = 0;
    int most = Piece::kUnbounded;
    if (!take(text, '{') || !parse_whole(take_digits(text), &least)) {
      return false;
    }
    const bool is_range = take(text, ',');
    parse_whole(take_digits(text), &most);
    if (!take(text, '}')) {
      return false;
    }
    rest_ = text;
    piece.least = least;
    piece.most = is_range ? most : least;
    return is_range;
  }

  Preference take_quantifier(Piece& piece) {
    bool prefers = true;
    if (rest_.starts_with('*') || rest_.starts_with('+') || rest_.starts_with('?')) {
      piece.least = rest_[0] == '+' ? 1 : 0;
      piece.most = rest_[0] == '?' ? 1 : Piece::kUnbounded;
      rest_.remove_prefix(1);
    } else {
      prefers = take_bounds(piece);
    }
    const bool lazy = take(rest_, '?');
    return !prefers ? Preference::kNone : (lazy ? Preference::kShortest : Preference::kLongest);
  }

  Piece take_piece(int depth) {
    Piece piece;
    const std::string_view start = rest_;
    const std::string_view first = utf8::take_character(rest_);
    if (first == "(") {
      take_group(piece, depth);
    } else if (first == "[") {
      skip_class();
    } else if (first == "\\") {
      skip_escape();
    }
    piece.atom = start.substr(0, start.size() - rest_.size());
    piece.preference = take_quantifier(piece);
    piece.source = start.substr(0, start.size() - rest_.size());
    if (piece.most == 0) {
      piece.preference = Preference::kNone;
    } else if (piece.inner) {
      combine(piece.preference, piece.mixed, piece.inner->preference, piece.inner->mixed);
      piece.captures = piece.group != 0 || piece.inner->captures;
    }
    return piece;
  }

  std::string_view rest_;
  int groups_ = 0;
};

}  // namespace

Choice parse(std::string_view source) { return Parser(source).take_choice(0); }

}  // namespace baton::types::regex
