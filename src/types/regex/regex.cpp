#include "types/regex/regex.h"

#include <algorithm>
#include <map>

#include "runtime/task.h"
#include "types/regex/stepper.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types::regex {
namespace {

using Text = std::string_view;

constexpr std::int64_t kMaxPatternMemory = 1 << 20;
constexpr std::size_t kMaxPatternBytes = 1 << 19;   // RE2 reads all of one that it then refuses.
constexpr std::size_t kMaxSplitterBytes = 1 << 18;  // Of the sources of all its programs.
// Bytes times instructions, of which RE2 at its slowest does this many in a few tenths of a second.
constexpr std::size_t kMaxUnbrokenWork = 30'000'000;

// The digits after \u, \U or \x. The last takes as many as there are, where RE2 would take two.
Text take_character_code(char letter, Text& pattern) {
  if (letter != 'u' && letter != 'U' && letter != 'x') {
    return {};
  }
  Text rest = pattern;
  const Text digits = take_while(rest, absl::ascii_isxdigit);
  const std::size_t length = letter == 'u' ? 4 : (letter == 'U' ? 8 : digits.size());
  const Text code = digits.substr(0, length <= digits.size() ? length : 0);
  pattern.remove_prefix(code.size());
  return code;
}

// RE2 knows a word's edges but not which is which. Beside a certain word character, that is known.
bool is_beside_word(char edge, const std::string& before, Text after) {
  static const RE2 kStart(R"((\((\?:)?)*(\\[wd]|\w)($|[^*?{]))");
  static const RE2 kOptionalGroup(R"(^\(.*(\||\)[*?{]))");
  static const RE2 kEnd(R"((^|[^\\])(\\[wd]|[A-Za-z_])\+?$)");
  return edge == 'M' ? RE2::PartialMatch(before, kEnd) && !before.ends_with("\\x1b")
                     : !RE2::PartialMatch(after, kOptionalGroup) &&
                           kStart.Match(after, 0, after.size(), RE2::ANCHOR_START, nullptr, 0);
}

// Rewrites the escapes that RE2 spells differently, and refuses what only RE2 has.
std::string to_re2_syntax(Text pattern) {
  static constexpr std::pair<char, Text> kEscapes[] = {
      {'y', "\\b"}, {'Y', "\\B"}, {'Z', "\\z"}, {'b', "\\x08"}, {'B', "\\\\"}, {'e', "\\x1b"}};
  std::string result;
  while (!pattern.empty()) {
    result += take_while(pattern, [](char c) { return c != '\\'; });
    Text escape = pattern.substr(0, 2);
    pattern.remove_prefix(escape.size());
    const char letter = escape.size() == 2 ? escape[1] : '\0';
    if ((letter == 'm' || letter == 'M') && is_beside_word(letter, result, pattern)) {
      result += "\\b";
      continue;
    }
    if ((letter >= '1' && letter <= '9') || Text("mMCQ").find(letter) != Text::npos) {
      throw unsupported(fmt::format("{} in a regular expression", escape));
    }
    if (const Text code = take_character_code(letter, pattern); !code.empty()) {
      result += fmt::format("\\x{{{}}}", code);
      continue;
    }
    for (const auto& [from, to] : kEscapes) {
      escape = letter == from ? to : escape;
    }
    result += escape;
  }
  return result;
}

// The "i" of "(?i)abc".
Text take_embedded_flags(Text& pattern) {
  Text rest = pattern;
  if (!take(rest, '(') || !take(rest, '?')) {
    return {};
  }
  const Text flags = take_while(rest, absl::ascii_isalpha);
  if (flags.empty() || !take(rest, ')')) {
    return {};
  }
  pattern = rest;
  return flags;
}

Text joined(std::span<const Piece> pieces) {
  return pieces.empty() ? Text()
                        : Text(pieces.front().source.data(),
                               pieces.back().source.data() + pieces.back().source.size());
}

// How many pieces from the front are matched as one, since nothing in them needs a boundary.
std::size_t run_length(std::span<const Piece> pieces) {
  Preference preference = Preference::kNone;
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    const Piece& piece = pieces[i];
    preference = preference == Preference::kNone ? piece.preference : preference;
    if (piece.captures || piece.mixed ||
        (piece.preference != Preference::kNone && piece.preference != preference)) {
      return std::max<std::size_t>(i, 1);
    }
  }
  return pieces.size();
}

Preference preference_of(std::span<const Piece> pieces) {
  const auto first = std::ranges::find_if(
      pieces, [](const Piece& piece) { return piece.preference != Preference::kNone; });
  return first == pieces.end() ? Preference::kNone : first->preference;
}

// The atom of `piece`, from `least` to `most` times.
std::string repeated(const Piece& piece, int least, int most) {
  return fmt::format("{}{{{},{}}}", piece.atom, least, most < 0 ? "" : std::to_string(most));
}

}  // namespace

// A pattern or a part of one, for either engine.
class Regex::Program {
 public:
  Program(const std::string& modes, const std::string& source, const RE2::Options& options)
      : re2_(modes + source, options), modes_size_(modes.size()) {}

  const RE2& re2() const { return re2_; }

  const Stepper& stepper() const {
    const std::scoped_lock lock(mutex_);
    if (!stepper_) {
      stepper_.emplace(Text(re2_.pattern()).substr(modes_size_), re2_.options());
    }
    return *stepper_;
  }

  // Where a match that starts at `start` and ends by `limit` ends, at the latest.
  std::optional<std::size_t> longest_end(const Subject& subject, std::size_t start,
                                         std::size_t limit) const {
    if (subject.by_steps) {
      const auto match = stepper().find(subject.text, {start, limit, true});
      return match ? std::optional(start + match->size()) : std::nullopt;
    }
    re2::StringPiece match;
    return re2_.Match(subject.text, start, limit, RE2::ANCHOR_START, &match, 1)
               ? std::optional(start + match.size())
               : std::nullopt;
  }

  bool spans(const Subject& subject, std::size_t start, std::size_t end) const {
    return longest_end(subject, start, end) == end;
  }

 private:
  const RE2 re2_;
  const std::size_t modes_size_;
  mutable std::mutex mutex_;
  mutable std::optional<Stepper> stepper_;  // Set once, under mutex_.
};

// Divides a match among the groups. Time is at worst quadratic in the match's length.
class Regex::Splitter {
 public:
  explicit Splitter(const Regex& regex) : regex_(regex) { prepare(regex.syntax_); }

  struct Match {
    Subject subject;
    std::span<Text> groups;
  };

  void split(const Choice& choice, const Match& match, std::size_t start, std::size_t end) const {
    for (const auto& branch : choice.branches) {
      if (choice.branches.size() == 1 || program(joined(branch)).spans(match.subject, start, end)) {
        split_branch(branch, match, start, end);
        return;
      }
    }
  }

 private:
  void need(Text source) {
    auto& program = programs_[std::string(source)];
    if (program == nullptr) {
      bytes_ += source.size() + 100;
      if (bytes_ > kMaxSplitterBytes) {
        throw too_complex();
      }
      program = regex_.compile(std::string(source));
    }
  }
  const Program& program(Text source) const { return *programs_.find(source)->second; }

  void prepare(const Choice& choice) {
    for (std::span<const Piece> rest : choice.branches) {
      need(joined(rest));
      while (std::ranges::any_of(rest, &Piece::captures)) {
        prepare(rest.front());
        const std::size_t count = run_length(rest);
        need(joined(rest.first(count)));
        need(joined(rest = rest.subspan(count)));
      }
    }
  }

  void prepare(const Piece& piece) {
    if (!piece.captures) {
      return;
    }
    if (piece.inner->captures) {
      prepare(*piece.inner);
    }
    need(piece.atom);
    if (piece.least > 0 || piece.most < 0) {
      need(repeated(piece, std::max(piece.least - 1, 0), piece.most - 1));
    }
    for (int left = 0; piece.least == 0 && left < piece.most; ++left) {
      need(repeated(piece, 0, left));
    }
  }

  // The latest or earliest point, from `earliest` on, at which `left` can end and `right` start.
  std::size_t boundary(Text left, Text right, Preference preference, const Subject& subject,
                       std::size_t start, std::size_t earliest, std::size_t end) const {
    const Program& first = program(left);
    const Program& second = program(right);
    const std::size_t latest = first.longest_end(subject, start, end).value_or(end);
    const bool rising = preference == Preference::kShortest;
    for (std::size_t step = 0; earliest + step <= latest; ++step) {
      const std::size_t at = rising ? earliest + step : latest - step;
      runtime::yield_point();
      if ((at == end || !utf8::is_continuation(subject.text[at])) &&
          second.spans(subject, at, end) && first.spans(subject, start, at)) {
        return at;
      }
    }
    return end;
  }

  void split_branch(std::span<const Piece> rest, const Match& match, std::size_t start,
                    std::size_t end) const {
    while (std::ranges::any_of(rest, &Piece::captures)) {
      const std::span<const Piece> run = rest.first(run_length(rest));
      rest = rest.subspan(run.size());
      const std::size_t middle = rest.empty()
                                     ? end
                                     : boundary(joined(run), joined(rest), preference_of(run),
                                                match.subject, start, start, end);
      if (run.front().captures) {
        split_piece(run.front(), match, start, middle);
      }
      start = middle;
    }
  }

  // Where the last repetition starts, which is the one that is captured.
  std::size_t last_start(const Piece& piece, const Subject& subject, std::size_t start,
                         std::size_t end) const {
    if (piece.least > 0) {
      return piece.most == 1 ? start
                             : boundary(repeated(piece, piece.least - 1, piece.most - 1),
                                        piece.atom, piece.preference, subject, start, start, end);
    }
    for (int left = piece.most - 1; start < end; left -= left < 0 ? 0 : 1) {
      const std::size_t next = boundary(piece.atom, repeated(piece, 0, left),
                                        piece.inner->preference, subject, start, start + 1, end);
      if (next == end) {
        break;
      }
      start = next;
    }
    return start;
  }

  void split_piece(const Piece& piece, const Match& match, std::size_t start,
                   std::size_t end) const {
    if (piece.least == 0 && start == end &&
        (piece.inner->preference == Preference::kShortest ||
         !program(piece.atom).spans(match.subject, start, end))) {
      return;
    }
    start = last_start(piece, match.subject, start, end);
    if (piece.group != 0 && piece.group < std::ssize(match.groups)) {
      match.groups[piece.group] = match.subject.text.substr(start, end - start);
    }
    if (piece.inner->captures) {
      split(*piece.inner, match, start, end);
    }
  }

  const Regex& regex_;
  std::map<std::string, std::unique_ptr<const Program>, std::less<>> programs_;
  std::size_t bytes_ = 0;
};

Regex::Regex(Text pattern, Text flags) {
  if (pattern.size() > kMaxPatternBytes) {
    throw too_complex();
  }
  options_.set_max_mem(kMaxPatternMemory);
  options_.set_dot_nl(true);
  options_.set_longest_match(true);
  const std::string all_flags = std::string(flags).append(take_embedded_flags(pattern));
  for (const char flag : all_flags) {
    if (flag == 'i' || flag == 'c') {
      options_.set_case_sensitive(flag == 'c');
    } else if (flag == 'n' || flag == 'm' || flag == 's') {
      options_.set_dot_nl(flag == 's');
      modes_ = flag == 's' ? "" : "(?m)";
    } else if (Text("bepqtwx").find(flag) != Text::npos) {
      throw unsupported(fmt::format("regular expression option \"{}\"", flag));
    } else if (flag != 'g') {
      throw SqlError(sqlstate::kInvalidParameterValue, "invalid regular expression option: \"{}\"",
                     flags);
    }
  }
  source_ = to_re2_syntax(pattern);
  names_classes_ = names_classes(source_);
  negates_within_lines_ = !options_.dot_nl() && source_.find("[^") != Text::npos;
  folds_odd_case_ = !options_.case_sensitive() && names_odd_case(source_);
  whole_ = compile(source_);
  syntax_ = parse(source_);
  if (syntax_.preference == Preference::kShortest) {
    options_.set_longest_match(false);
    first_ = compile(source_);
    options_.set_longest_match(true);
  }
}

Regex::~Regex() = default;

std::unique_ptr<const Regex::Program> Regex::compile(const std::string& source) const {
  auto program = std::make_unique<const Program>(modes_, source, options_);
  const RE2& re2 = program->re2();
  if (re2.error_code() == RE2::ErrorBadPerlOp) {
    throw unsupported(fmt::format("{} in a regular expression", re2.error_arg()));
  }
  if (!re2.ok()) {
    throw SqlError(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}",
                   re2.error());
  }
  return program;
}

const Regex::Splitter& Regex::splitter() const {
  const std::scoped_lock lock(mutex_);
  if (splitter_ == nullptr) {
    splitter_ = std::make_unique<Splitter>(*this);
  }
  return *splitter_;
}

Regex::Subject Regex::subject(Text text) const {
  return {text, text.size() * whole_->re2().ProgramSize() > kMaxUnbrokenWork ||
                    (names_classes_ && !has_simple_classes(text)) ||
                    (negates_within_lines_ && text.find('\n') != Text::npos) || folds_odd_case_ ||
                    (!options_.case_sensitive() && has_odd_case(text))};
}

std::size_t Regex::group_count() const { return whole_->re2().NumberOfCapturingGroups(); }

bool Regex::occurs_in(Text text) const {
  return subject(text).by_steps
             ? whole_->stepper().find(text, {.limit = text.size(), .shortest = true}).has_value()
             : RE2::PartialMatch(text, whole_->re2());
}

// RE2 can only say whether some match ends by a limit, so this doubles the limit and then halves.
std::size_t Regex::shortest_end(const Subject& subject, std::size_t start,
                                std::size_t longest) const {
  std::size_t low = start;
  for (std::size_t reach = 1; low < longest; reach = std::min(2 * reach, longest)) {
    const std::size_t limit = low + std::min(reach, (longest - low) / 2);
    const auto end = whole_->longest_end(subject, start, limit);
    (end ? longest : low) = end.value_or(limit + 1);
  }
  return longest;
}

bool Regex::find(const Subject& subject, std::size_t from, std::span<Text> groups) const {
  const Text text = subject.text;
  const bool is_lazy = syntax_.preference == Preference::kShortest;
  std::vector<re2::StringPiece> parts(syntax_.plain && !subject.by_steps ? groups.size() : 1);
  if (subject.by_steps) {
    const auto match = whole_->stepper().find(text, {from, text.size(), false, is_lazy});
    if (!match) {
      return false;
    }
    parts[0] = *match;
  } else if (!(first_ ? first_ : whole_)
                  ->re2()
                  .Match(text, from, text.size(), RE2::UNANCHORED, parts.data(),
                         static_cast<int>(parts.size()))) {
    return false;
  }
  for (std::size_t i = 0; i < groups.size(); ++i) {
    groups[i] = i < parts.size() ? Text(parts[i].data(), parts[i].size()) : Text();
  }
  const std::size_t start = groups[0].data() - text.data();
  if (is_lazy && !subject.by_steps) {
    groups[0] = text.substr(start, shortest_end(subject, start, start + groups[0].size()) - start);
  }
  if (parts.size() < groups.size()) {
    splitter().split(syntax_, {subject, groups}, start, start + groups[0].size());
  }
  return true;
}

}  // namespace baton::types::regex
