#include "types/regex/stepper.h"

#include <algorithm>
#include <bitset>
#include <charconv>
#include <cwctype>
#include <ranges>

#include "runtime/pace.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types::regex {
namespace {

using Text = std::string_view;

constexpr std::size_t kMaxSteps = 1 << 18;

// One of the locale's classes, as "[:alpha:]" or "\W" names it.
class NamedClass {
 public:
  // Removes it from the front of `text`, if one is there.
  static std::optional<NamedClass> take_from(Text& text, bool ignores_case) {
    if (text.size() >= 2 && text[0] == '\\' && Text("wWsS").find(text[1]) != Text::npos) {
      const char letter = text[1];
      text.remove_prefix(2);
      return NamedClass(letter == 'w' || letter == 'W' ? "word" : "space", letter < 'a');
    }
    const std::size_t end = text.starts_with("[:") ? text.find(":]", 2) : Text::npos;
    if (end == Text::npos) {
      return std::nullopt;
    }
    Text name = text.substr(2, end - 2);
    text.remove_prefix(end + 2);
    const bool negated = take(name, '^');
    return NamedClass(ignores_case && (name == "upper" || name == "lower") ? "alpha" : name,
                      negated);
  }

  NamedClass(Text name, bool negated)
      : is_word_(name == "word"),
        negated_(negated),
        type_(wctype_l(is_word_ ? "alnum" : std::string(name).c_str(), utf8::unicode())) {}

  bool holds(char32_t code) const {
    const bool is_in = type_ == 0 ? code < 0x80 : iswctype_l(code, type_, utf8::unicode()) != 0;
    return (is_in || (is_word_ && code == '_')) != negated_;
  }

 private:
  bool is_word_;
  bool negated_;
  wctype_t type_;  // Zero for "ascii", which no locale has.
};

char32_t lower(char32_t code) { return towlower_l(code, utf8::unicode()); }
char32_t upper(char32_t code) { return towupper_l(code, utf8::unicode()); }

// In order.
const std::vector<char32_t>& odd_letters() {
  static const std::vector<char32_t> letters = [] {
    std::vector<char32_t> found;
    for (char32_t code = 0x80; code < 0xD800; ++code) {
      if ((lower(code) != code && upper(lower(code)) != code) ||
          (upper(code) != code && lower(upper(code)) != code)) {
        found.push_back(code);
      }
    }
    return found;
  }();
  return letters;
}

bool is_word(Text character) {
  static const NamedClass word("word", false);
  return !character.empty() && word.holds(utf8::decode(character));
}

bool is_word_edge(Text text, std::size_t at) {
  const std::size_t before = at == 0 ? 0 : utf8::clip(text, at - 1).size();
  return is_word(text.substr(before, at - before)) != is_word(utf8::prefix(text.substr(at), 1));
}

}  // namespace

// What one atom matches. RE2 still reads all of it but the named classes.
class CharacterSet {
 public:
  CharacterSet(Text atom, RE2::Options options) : ignores_case_(!options.case_sensitive()) {
    options.set_case_sensitive(true);
    if (atom != "." && utf8::length(atom) == 1 && !ignores_case_) {
      literal_ = atom;
    } else if (take(atom, '[')) {
      negated_ = take(atom, '^');
      rest_ = std::make_unique<RE2>(take_classes(atom, ignores_case_), options);
    } else if (const auto named = NamedClass::take_from(atom, ignores_case_)) {
      classes_.push_back(*named);
    } else {
      rest_ = std::make_unique<RE2>(atom, options);
    }
    for (std::size_t code = 0; code < ascii_.size(); ++code) {
      const char character = static_cast<char>(code);
      ascii_[code] = test({&character, 1});
    }
    if (negated_ && !options.dot_nl()) {
      ascii_.reset('\n');
    }
  }

  bool holds(Text character) const {
    return character.size() == 1 ? ascii_[character[0] & 0x7F] : test(character);
  }

 private:
  // Gives the bracket expression with a class that holds nothing in place of each named one.
  std::string take_classes(Text items, bool ignores_case) {
    static constexpr Text kNothing = "\\P{Any}";
    std::string rest = items.starts_with('^') ? "[\\" : "[";
    while (!items.empty()) {
      if (const auto named = NamedClass::take_from(items, ignores_case)) {
        classes_.push_back(*named);
        rest += kNothing;
      } else {
        rest += take(items, '\\') ? "\\" : "";
        rest += utf8::take_character(items);
      }
    }
    return rest;
  }

  // A letter of the pattern stands for its own upper and lower case, and not for theirs in turn.
  bool names_other_case(char32_t code) const {
    const auto stands_for_it = [&](char32_t letter) {
      std::string text;
      if (letter == code || (lower(letter) != code && upper(letter) != code)) {
        return false;
      }
      utf8::append(letter, text);
      return RE2::FullMatch(text, *rest_);
    };
    return stands_for_it(lower(code)) || stands_for_it(upper(code)) ||
           std::ranges::any_of(odd_letters(), stands_for_it);
  }

  bool test(Text character) const {
    const auto has_it = [&](const NamedClass& named) {
      return named.holds(utf8::decode(character));
    };
    return (character == literal_ || std::ranges::any_of(classes_, has_it) ||
            (rest_ && (RE2::FullMatch(character, *rest_) ||
                       (ignores_case_ && names_other_case(utf8::decode(character)))))) != negated_;
  }

  bool ignores_case_;
  std::string literal_;
  std::vector<NamedClass> classes_;
  std::unique_ptr<RE2> rest_;
  bool negated_ = false;
  std::bitset<0x80> ascii_;
};

// Follows every way through the pattern at once. Of two that meet, the earlier start goes on.
class Stepper::Run {
 public:
  Run(const Stepper& pattern, Text text, const Search& search)
      : pattern_(pattern),
        text_(text),
        search_(search),
        met_at_(pattern.steps_.size(), Text::npos) {}

  std::optional<Text> find() {
    std::vector<Way> ways;
    for (std::size_t at = search_.from;;) {
      if (!best_ && (at == search_.from || !search_.anchored)) {
        follow({pattern_.first_, at}, at);
      }
      const Text character = utf8::prefix(text_.substr(at), 1);
      at += character.size();
      if (character.empty() || at > search_.limit ||
          (waiting_.empty() && (best_ || search_.anchored))) {
        return best_;
      }
      ways.swap(waiting_);
      waiting_.clear();
      for (const auto [index, start] : ways) {
        if (const Step& step = pattern_.steps_[index];
            can_win(start) && step.set->holds(character)) {
          follow({step.next, start}, at);
        }
      }
    }
  }

 private:
  struct Way {
    Index step;
    std::size_t start;
  };

  bool can_win(std::size_t start) const {
    return !best_ || text_.data() + start + (search_.shortest ? 1 : 0) <= best_->data();
  }

  bool passes(Kind kind, std::size_t at) const {
    switch (kind) {
      case Kind::kTextStart:
        return at == 0;
      case Kind::kTextEnd:
        return at == text_.size();
      case Kind::kLineStart:
        return at == 0 || text_[at - 1] == '\n';
      case Kind::kLineEnd:
        return at == text_.size() || text_[at] == '\n';
      default:
        return is_word_edge(text_, at) == (kind == Kind::kWordEdge);
    }
  }

  // Takes the steps that need no character.
  void follow(Way way, std::size_t at) {
    for (due_.push_back(way.step); !due_.empty(); pace_.step(4)) {
      const Index index = due_.back();
      due_.pop_back();
      if (std::exchange(met_at_[index], at) == at) {
        continue;
      }
      const Step& step = pattern_.steps_[index];
      if (step.kind == Kind::kCharacter) {
        waiting_.push_back({index, way.start});
      } else if (step.kind == Kind::kMatch) {
        best_ = text_.substr(way.start, at - way.start);
      } else if (step.kind == Kind::kFork) {
        due_.insert(due_.end(), {step.next, step.other});
      } else if (passes(step.kind, at)) {
        due_.push_back(step.next);
      }
    }
  }

  const Stepper& pattern_;
  const Text text_;
  const Search& search_;
  std::vector<std::size_t> met_at_;  // For each step.
  std::vector<Index> due_;
  std::vector<Way> waiting_;  // For the next character, in the order of their starts.
  std::optional<Text> best_;
  runtime::Pace pace_;
};

bool names_classes(Text source) {
  return std::ranges::any_of(std::array{"[:", "\\w", "\\W", "\\s", "\\S", "\\b", "\\B"},
                             [&](Text mark) { return source.find(mark) != Text::npos; });
}

// RE2's \s lacks the vertical tab.
bool has_simple_classes(Text text) {
  return std::ranges::none_of(text, [](char byte) { return (byte & 0x80) != 0 || byte == '\v'; });
}

bool has_odd_case(Text text) {
  for (const auto is_ascii = [](char byte) { return (byte & 0x80) == 0; };;) {
    take_while(text, is_ascii);
    if (text.empty()) {
      return false;
    }
    if (std::ranges::binary_search(odd_letters(), utf8::decode(utf8::take_character(text)))) {
      return true;
    }
  }
}

bool names_odd_case(Text source) {
  char32_t last = 0;
  char32_t before_last = 0;
  while (!source.empty()) {
    std::uint32_t code = 0;
    if (const std::size_t end = source.starts_with("\\x{") ? source.find('}') : Text::npos;
        end != Text::npos) {
      std::from_chars(&source[3], &source[end], code, 16);
      source.remove_prefix(end + 1);
    } else {
      code = utf8::decode(utf8::take_character(source));
    }
    if (code >= 0x80) {
      const auto odd = std::ranges::lower_bound(
          odd_letters(), std::min<char32_t>(last == '-' ? before_last : code, code));
      if (odd != odd_letters().end() && *odd <= code) {
        return true;
      }
    }
    before_last = std::exchange(last, code);
  }
  return false;
}

Stepper::Stepper(Text source, const RE2::Options& options) : options_(options) {
  first_ = add(parse(source), add(Step{}));
}

Stepper::~Stepper() = default;

std::optional<Text> Stepper::find(Text text, const Search& search) const {
  return Run(*this, text, search).find();
}

Stepper::Index Stepper::add(Step step) {
  if (steps_.size() == kMaxSteps) {
    throw too_complex();
  }
  steps_.push_back(step);
  return steps_.size() - 1;
}

Stepper::Index Stepper::add(const Choice& choice, Index next) {
  std::optional<Index> first;
  for (const std::vector<Piece>& branch : choice.branches) {
    Index start = next;
    for (const Piece& piece : std::views::reverse(branch)) {
      start = add(piece, start);
    }
    first = add({Kind::kFork, start, first.value_or(start)});
  }
  return first.value_or(next);
}

Stepper::Index Stepper::add(const Piece& piece, Index next) {
  Index first = next;
  if (piece.most == Piece::kUnbounded) {
    first = add({Kind::kFork, next, next});
    const Index again = add_atom(piece, first);
    steps_[first].other = again;
  }
  for (int count = piece.least; count < piece.most; ++count) {
    first = add({Kind::kFork, add_atom(piece, first), next});
  }
  for (int count = 0; count < piece.least; ++count) {
    first = add_atom(piece, first);
  }
  return first;
}

Stepper::Index Stepper::add_atom(const Piece& piece, Index next) {
  if (piece.inner) {
    return add(*piece.inner, next);
  }
  const bool by_lines = !options_.dot_nl();
  const std::pair<Text, Kind> places[] = {{"\\A", Kind::kTextStart},
                                          {"\\z", Kind::kTextEnd},
                                          {"^", by_lines ? Kind::kLineStart : Kind::kTextStart},
                                          {"$", by_lines ? Kind::kLineEnd : Kind::kTextEnd},
                                          {"\\b", Kind::kWordEdge},
                                          {"\\B", Kind::kNoWordEdge}};
  for (const auto& [atom, kind] : places) {
    if (piece.atom == atom) {
      return add({kind, next});
    }
  }
  auto& set = sets_[std::string(piece.atom)];
  if (!set) {
    set = std::make_unique<CharacterSet>(piece.atom, options_);
  }
  return add({.kind = Kind::kCharacter, .next = next, .set = set.get()});
}

}  // namespace baton::types::regex
