#include "sql/session/query_memory.h"

#include "runtime/task.h"
#include "sql/parse/parse.h"

namespace baton::sql {
namespace {

// A text of this size parses in about a millisecond, into a few megabytes at most.
constexpr std::size_t kLongestShortText = 16 << 10;
// Long lists and conditions were measured at 180 to 360, with their plans.
constexpr std::size_t kBytesPerToken = 400;

class WorkspaceShare final : public MemoryBudget::Share {
 public:
  explicit WorkspaceShare(exec::Workspace& workspace) : reservation_(workspace) {}

  void require(std::size_t bytes) override { reservation_.require(bytes); }

 private:
  exec::Reservation reservation_;
};

}  // namespace

std::unique_ptr<MemoryBudget::Share> QueryMemory::new_share() {
  return std::make_unique<WorkspaceShare>(workspace_);
}

ParsedText parse_within(MemoryBudget& budget, std::string_view text) {
  if (text.size() <= kLongestShortText) {
    return {parse(text)};
  }
  ParsedText parsed{.memory = budget.new_share()};
  runtime::run_blocking([&] {
    parsed.statements = parse(text, [&](std::size_t tokens) {
      parsed.memory->require(text.size() + tokens * kBytesPerToken);
    });
  });
  return parsed;
}

}  // namespace baton::sql
