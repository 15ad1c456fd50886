#include "sql/parse/operator_runs.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.h"

namespace baton::sql {
namespace {

using Text = std::string_view;

constexpr std::size_t kLongRun = 16;
constexpr std::size_t kFreeRereadBytes = 1 << 20;

bool is_operator(char c) { return Text("~!@#^&|`?+-*/%<>=").find(c) != Text::npos; }
bool starts_name(char c) { return absl::ascii_isalpha(c) || c == '_' || (c & 0x80) != 0; }
bool continues_tag(char c) { return starts_name(c) || absl::ascii_isdigit(c); }

// Tells only as much of the tokens as it takes to pass over what is quoted.
class RunMeter {
 public:
  explicit RunMeter(Text text) : text_(text) {}

  void read() {
    while (at_ < text_.size()) {
      if (is_at("--")) {
        skip_line();
      } else if (is_at("/*")) {
        skip_comment();
      } else if (is_at("'") || is_at("\"")) {
        skip_past(text_.substr(at_++, 1));
      } else if (is_at("e'") || is_at("E'")) {
        skip_escaped_string();
      } else if (is_at("$")) {
        skip_dollar_quotes();
      } else if (starts_name(text_[at_])) {
        at_ = end_of(at_, [](char c) { return continues_tag(c) || c == '$'; });
      } else {
        count_rest_of_run();
        ++at_;
      }
    }
  }

 private:
  bool is_at(Text mark) const {
    return text_.substr(std::min(at_, text_.size())).starts_with(mark);
  }
  std::size_t end_of(std::size_t from, bool (*holds)(char)) const {
    return std::find_if_not(text_.begin() + from, text_.end(), holds) - text_.begin();
  }
  void skip_past(Text mark) { at_ = std::min(text_.find(mark, at_), text_.size()) + mark.size(); }
  void skip_line() { at_ = std::min(text_.find_first_of("\r\n", at_), text_.size()); }

  void count_rest_of_run() {
    run_end_ = end_of(std::max(at_, run_end_), is_operator);
    reread_ += run_end_ - at_ > kLongRun ? run_end_ - at_ : 0;
    if (reread_ > kFreeRereadBytes + text_.size()) {
      throw SqlError(sqlstate::kProgramLimitExceeded,
                     "too many operators or comments with no space between them")
          .at(static_cast<int>(at_));
    }
  }

  void skip_comment() {
    std::size_t depth = 0;
    do {
      if (is_at("/*")) {
        count_rest_of_run();
        ++depth;
        ++at_;
      } else if (is_at("*/")) {
        --depth;
        ++at_;
      }
    } while (++at_ < text_.size() && depth != 0);
  }

  // It goes on after a doubled quote, and after a line break between two quotes.
  void skip_escaped_string() {
    for (++at_; is_at("'");) {
      for (++at_; at_ < text_.size() && text_[at_] != '\'';) {
        at_ += text_[at_] == '\\' ? 2 : 1;
      }
      for (++at_; at_ < text_.size() && (absl::ascii_isspace(text_[at_]) || is_at("--"));) {
        is_at("--") ? skip_line() : void(++at_);
      }
    }
  }

  void skip_dollar_quotes() {
    const std::size_t start = at_++;
    const std::size_t end =
        at_ < text_.size() && starts_name(text_[at_]) ? end_of(at_, continues_tag) : at_;
    if (end < text_.size() && text_[end] == '$') {
      at_ = end + 1;
      skip_past(text_.substr(start, at_ - start));
    }
  }

  const Text text_;
  std::size_t at_ = 0;
  std::size_t run_end_ = 0;
  std::size_t reread_ = 0;
};

}  // namespace

void check_operator_runs(Text text) {
  if (text.size() * text.size() > kFreeRereadBytes) {
    RunMeter(text).read();
  }
}

}  // namespace baton::sql
