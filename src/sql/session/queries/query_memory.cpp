#include "sql/session/queries/query_memory.h"

#include "runtime/heap_growth.h"
#include "runtime/stoppable.h"
#include "sql/parse/parse.h"

namespace baton::sql {
namespace {

// A text of this size parses in about a millisecond, into a few megabytes at most.
constexpr std::size_t kLongestShortText = 16 << 10;
// Long lists and conditions were measured at 180 to 360, with their plans.
constexpr std::size_t kBytesPerToken = 400;
// The scanner and the grammar copy a long literal this often.
constexpr std::size_t kCopiesOfText = 5;

ParsedText parse_whole(TextMemory& texts, std::string_view text, std::string_view database) {
  if (text.size() <= kLongestShortText) {
    Script script = runtime::heap::build(
        [&] { return parse_script(text, [](std::size_t /*tokens*/) {}, database); });
    return {std::move(script.statements), nullptr, std::move(script.refusal)};
  }
  struct NoRoom : std::exception {};
  const auto memory = std::make_shared<TextMemory::Holder>(texts);
  const auto admit = [&](std::size_t tokens) {
    if (!memory->try_take(text.size() + tokens * kBytesPerToken)) {
      throw NoRoom();
    }
  };
  Script script;
  const auto attempt = [&] {
    const runtime::heap::Unmeasured copies(kCopiesOfText * text.size());
    runtime::run_stoppable([&] { script = parse_script(text, admit, database); });
  };
  bool fits = true;
  try {
    attempt();
  } catch (const NoRoom&) {
    fits = false;
  }
  if (!fits) {
    memory->await();
    attempt();
  }
  return {std::move(script.statements), memory, std::move(script.refusal)};
}

// The BEGIN that a text starts with, if any.
std::vector<ast::Statement> leading_begin(std::string_view text) try {
  const std::size_t end = text.substr(0, kLongestShortText).find(';');
  std::vector<ast::Statement> first = parse(text.substr(0, end == text.npos ? 0 : end));
  std::erase_if(first, [](const ast::Statement& statement) {
    using Kind = ast::Transaction::Kind;
    const auto* control = statement.as<ast::Transaction>();
    return control == nullptr || (control->kind != Kind::kBegin && control->kind != Kind::kStart);
  });
  return first;
} catch (const SqlError&) {
  return {};
}

}  // namespace

// A text beyond a limit may be valid SQL, and its client must not find itself in autocommit.
ParsedText parse_within(TextMemory& texts, std::string_view text, std::string_view database) {
  try {
    return parse_whole(texts, text, database);
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kSyntaxError || error.ends_session) {
      throw;
    }
    return {leading_begin(text), nullptr, error};
  }
}

}  // namespace baton::sql
