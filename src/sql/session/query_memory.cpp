#include "sql/session/query_memory.h"

#include "runtime/heap.h"
#include "runtime/task.h"
#include "sql/parse/parse.h"

namespace baton::sql {
namespace {

// A text of this size parses in about a millisecond, into a few megabytes at most.
constexpr std::size_t kLongestShortText = 16 << 10;
// Long lists and conditions were measured at 180 to 360, with their plans.
constexpr std::size_t kBytesPerToken = 400;
// The scanner and the grammar copy a long literal this often.
constexpr std::size_t kCopiesOfText = 5;

}  // namespace

ParsedText parse_within(exec::Workspace& workspace, std::string_view text) {
  if (text.size() <= kLongestShortText) {
    return {parse(text)};
  }
  const runtime::heap::Unmeasured copies(kCopiesOfText * text.size());
  ParsedText parsed{.memory = std::make_shared<exec::Reservation>(workspace)};
  runtime::run_blocking([&] {
    parsed.statements = parse(text, [&](std::size_t tokens) {
      parsed.memory->require(text.size() + tokens * kBytesPerToken);
    });
  });
  return parsed;
}

}  // namespace baton::sql
