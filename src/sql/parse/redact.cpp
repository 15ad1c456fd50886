#include "sql/parse/redact.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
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

class Redactor {
 public:
  void add(PieceKind kind, std::string_view piece) {
    has_open_quote_ = piece.starts_with('\'') && std::ranges::count(piece, '\'') % 2 == 1;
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

  std::string shown_;
  Next next_ = Next::kAnything;
  bool hides_constants_ = false;
  bool has_open_quote_ = false;
};

}  // namespace

std::string shown_text(std::string_view text, std::size_t max_bytes) {
  while (max_bytes < text.size() && (text[max_bytes] & 0xC0) == 0x80) {
    --max_bytes;  // Back to the start of a character.
  }
  text = text.substr(0, max_bytes);
  const std::size_t end = end_of_word(text);
  if (end == std::string::npos) {
    return std::string(text);
  }
  Redactor redactor;
  for_each_piece(text, [&](PieceKind kind, std::string_view piece) { redactor.add(kind, piece); });
  return redactor.has_open_quote() ? cut_at(text, end) : redactor.shown();
}

}  // namespace baton::sql
