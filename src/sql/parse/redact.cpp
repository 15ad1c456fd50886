#include "sql/parse/redact.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <utility>

#include "sql/parse/pieces.h"

namespace baton::sql {
namespace {

constexpr std::string_view kWord = "password";
constexpr std::string_view kMark = "<redacted>";

// Where the first such word ends, or npos. A subscription's URI has a password without the word.
std::size_t end_of_word(std::string_view text) {
  const std::string lower = absl::AsciiStrToLower({text.data(), text.size()});
  const auto end_of = [&](std::string_view word, std::size_t from = 0) {
    const std::size_t found = lower.find(word, from);
    return found == std::string::npos ? found : found + word.size();
  };
  return std::min(end_of(kWord), end_of("connection", end_of("subscription")));
}

std::string cut_at(std::string_view text, std::size_t end) {
  return std::string(text.substr(0, end)).append(" ").append(kMark);
}

// As drivers and quote_literal do. Any other escape could stand for a quote.
bool escapes_only_backslashes(std::string_view text) {
  return !absl::StrContains(absl::StrReplaceAll({text.data(), text.size()}, {{R"(\\)", ""}}), '\\');
}

std::string redacted(std::string_view text, int depth);

class Redactor {
 public:
  explicit Redactor(int depth) : depth_(depth) {}

  void add(PieceKind kind, std::string_view piece) {
    has_open_quote_ = piece.starts_with('\'') && std::ranges::count(piece, '\'') % 2 == 1;
    if (is_body(kind, piece) && next_ == Next::kAnything && add_body(piece)) {
      return;
    }
    if (kind == PieceKind::kSpace) {
      next_ = next_ == Next::kInSecret || piece == ";" ? Next::kAnything : next_;
    } else if (next_ != Next::kAnything && (piece != "=" || next_ == Next::kInSecret)) {
      shown_ += std::exchange(next_, Next::kInSecret) == Next::kSecret ? kMark : "";
      return;
    } else if (hides_constants_ && kind == PieceKind::kConstant) {
      shown_ += kMark;
      return;
    }
    const std::size_t end = end_of_word(piece);
    const bool is_word = kind == PieceKind::kOther;
    hides_constants_ |=
        is_word && absl::EqualsIgnoreCase({piece.data(), piece.size()}, "subscription");
    shown_ += end == std::string::npos || is_word ? std::string(piece) : cut_at(piece, end);
    if (end != std::string::npos && kind != PieceKind::kSpace) {
      hides_constants_ = true;
      next_ = is_word && piece.size() == kWord.size() ? Next::kSecret : Next::kAnything;
    }
  }

  // Then nothing says where a password with a quote in it ends.
  bool has_open_quote() const { return has_open_quote_; }
  const std::string& shown() const { return shown_; }

 private:
  enum class Next { kAnything, kSecret, kInSecret };

  // The constant of DO, or the one after AS.
  bool is_body(PieceKind kind, std::string_view piece) {
    if (kind == PieceKind::kSpace && piece != ";") {
      return false;
    }
    const bool is_due = before_[0] == "do" || before_[0] == "as" ||
                        (before_[2] == "do" && before_[1] == "language");
    std::shift_right(before_.begin(), before_.end(), 1);
    before_[0] =
        kind == PieceKind::kOther ? absl::AsciiStrToLower({piece.data(), piece.size()}) : "";
    return is_due && kind == PieceKind::kConstant;
  }

  // A body is statements, which the word must not hide. False if its quotes are of another kind.
  bool add_body(std::string_view piece) {
    constexpr int kMostDepth = 16;
    const bool has_escapes = piece.starts_with("E'") || piece.starts_with("e'");
    const std::string_view prefix = piece.substr(0, has_escapes ? 1 : 0);
    piece.remove_prefix(prefix.size());
    const bool is_plain = piece.starts_with('\'');
    const std::string_view quote = piece.substr(0, is_plain ? 1 : piece.find('$', 1) + 1);
    if (depth_ == kMostDepth || !(is_plain || quote.starts_with('$')) ||
        (has_escapes && !escapes_only_backslashes(piece))) {
      return false;
    }
    piece.remove_prefix(quote.size());
    const std::string_view closing = piece.ends_with(quote) ? quote : "";
    const std::string body(piece.substr(0, piece.size() - closing.size()));
    const char* const backslash = has_escapes ? R"(\\)" : R"(\)";
    const char* const inner_quote = is_plain ? "''" : "'";
    const std::string safe =
        redacted(absl::StrReplaceAll(body, {{inner_quote, "'"}, {backslash, R"(\)"}}), depth_ + 1);
    shown_.append(prefix)
        .append(quote)
        .append(absl::StrReplaceAll(safe, {{"'", inner_quote}, {R"(\)", backslash}}))
        .append(closing);
    hides_constants_ |= end_of_word(body) != std::string::npos;
    return true;
  }

  const int depth_;
  std::array<std::string, 3> before_;  // The last words, with the latest first.
  std::string shown_;
  Next next_ = Next::kAnything;
  bool hides_constants_ = false;
  bool has_open_quote_ = false;
};

std::string redacted(std::string_view text, int depth) {
  const std::size_t end = end_of_word(text);
  if (end == std::string::npos) {
    return std::string(text);
  }
  Redactor redactor(depth);
  for_each_piece(text, [&](PieceKind kind, std::string_view piece) { redactor.add(kind, piece); });
  return redactor.has_open_quote() ? cut_at(text, end) : redactor.shown();
}

}  // namespace

std::string shown_text(std::string_view text, std::size_t max_bytes) {
  while (max_bytes < text.size() && (text[max_bytes] & 0xC0) == 0x80) {
    --max_bytes;  // Back to the start of a character.
  }
  text = text.substr(0, max_bytes);
  return redacted(text, 0);
}

}  // namespace baton::sql
