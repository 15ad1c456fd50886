#include "sql/parse/replication_command.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.h"

namespace baton::sql {
namespace {

using CommandKind = ast::ReplicationCommand::Kind;

constexpr std::size_t kMaxOptions = 100;

// SQL's scanner will not do, since it takes a position such as 0/1A for a malformed number.
class Parser {
 public:
  explicit Parser(std::string_view text) : text_(text) {}

  std::optional<ast::ReplicationCommand> command() {
    ast::ReplicationCommand command;
    if (take("create_replication_slot")) {
      command = create_slot();
    } else if (take("drop_replication_slot")) {
      command = {.kind = CommandKind::kDropSlot, .slot = name(), .wait = take("wait")};
    } else if (take("start_replication")) {
      command = start();
    } else if (!take("identify_system")) {
      refuse_others();
      return std::nullopt;
    }
    take(";");
    expect("");
    return command;
  }

 private:
  void refuse_others() {
    for (const std::string_view other : {"base_backup", "timeline_history", "upload_manifest",
                                         "read_replication_slot", "alter_replication_slot"}) {
      if (take(other)) {
        throw unsupported(absl::AsciiStrToUpper(std::string(other)));
      }
    }
  }

  ast::ReplicationCommand create_slot() {
    ast::ReplicationCommand command{
        .kind = CommandKind::kCreateSlot, .slot = name(), .temporary = take("temporary")};
    require_logical();
    command.plugin = name();
    command.options = options();
    // The older spelling.
    for (const auto& [word, mode] : {std::pair("export_snapshot", "export"),
                                     {"noexport_snapshot", "nothing"},
                                     {"use_snapshot", "use"}}) {
      if (take(word)) {
        command.options.push_back({"snapshot", mode});
      }
    }
    if (take("two_phase")) {
      command.options.push_back({"two_phase"});
    }
    return command;
  }

  ast::ReplicationCommand start() {
    ast::ReplicationCommand command{.kind = CommandKind::kStart,
                                    .slot = take("slot") ? name() : ""};
    require_logical();
    command.position = name();
    command.options = options();
    return command;
  }

  void require_logical() {
    if (!take("logical")) {
      throw unsupported("physical replication");
    }
  }

  ast::Options options() {
    ast::Options list;
    if (!take("(")) {
      return list;
    }
    do {
      ast::Option& option = list.emplace_back(ast::Option{name()});
      if (const std::string_view next = peek(); next != "," && next != ")") {
        option.value = next.starts_with('\'') ? quoted() : name();
      }
    } while (list.size() < kMaxOptions && take(","));
    expect(")");
    return list;
  }

  // A word, or else one character. Empty at the end.
  std::string_view peek() {
    while (at_ < text_.size() && absl::ascii_isspace(text_[at_])) {
      ++at_;
    }
    const std::string_view rest = text_.substr(at_);
    const auto* end = std::ranges::find_if_not(rest, is_in_word);
    return rest.substr(0, std::max<std::size_t>(end - rest.data(), 1));
  }

  static bool is_in_word(char c) {
    return absl::ascii_isalnum(c) || c == '_' || c == '/' || c == '$' || (c & 0x80) != 0;
  }

  bool take(std::string_view word) {
    const std::string_view next = peek();
    const bool matches = std::ranges::equal(next, word, {}, absl::ascii_tolower);
    at_ += matches ? next.size() : 0;
    return matches;
  }

  void expect(std::string_view word) {
    if (!take(word)) {
      throw syntax_error();
    }
  }

  std::string name() {
    const std::string_view next = peek();
    if (next == "\"") {
      return quoted();
    }
    if (next.empty() || !is_in_word(next.front())) {
      throw syntax_error();
    }
    at_ += next.size();
    return absl::AsciiStrToLower(std::string(next));
  }

  // A doubled quote stands for one.
  std::string quoted() {
    const char quote = text_[at_];
    for (std::string text;; text += quote) {
      const std::size_t end = text_.find(quote, at_ + 1);
      if (end == std::string_view::npos) {
        throw SqlError(sqlstate::kSyntaxError, "unterminated quoted string").at(at_);
      }
      text += text_.substr(at_ + 1, end - at_ - 1);
      at_ = end + 1;
      if (!text_.substr(at_).starts_with(quote)) {
        return text;
      }
    }
  }

  SqlError syntax_error() const {
    return SqlError(sqlstate::kSyntaxError, "syntax error in replication command").at(at_);
  }

  std::string_view text_;
  std::size_t at_ = 0;
};

}  // namespace

std::optional<ast::ReplicationCommand> parse_replication_command(std::string_view text) {
  return Parser(text).command();
}

}  // namespace baton::sql
