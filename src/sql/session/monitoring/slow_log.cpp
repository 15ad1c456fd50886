#include "sql/session/monitoring/slow_log.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "sql/parse/redact.h"

namespace baton::sql {
namespace {

// So that a client's text cannot pass for further lines of the log.
std::string one_line(std::string text) {
  std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
  return text;
}

}  // namespace

void log_if_slow(const Environment& env, std::chrono::microseconds idle) {
  constexpr std::size_t kLoggedBytes = 4096;
  const std::optional<Duration>& least = env.settings.values().slow_statement;
  const ActivityReport& report = env.activity.report();
  if (!least || !report.is_active() || !report.query) {
    return;
  }
  const auto taken =
      std::chrono::microseconds(types::current_timestamp() - report.query_start) - idle;
  if (taken >= *least) {
    spdlog::info("duration: {:.3f} ms  pid: {}  user: {}  statement: {}",
                 std::chrono::duration<double, std::milli>(taken).count(), report.pid,
                 one_line(env.identity.rights().name_of(report.role)),
                 one_line(shown_text(*report.query, kLoggedBytes)));
  }
}

}  // namespace baton::sql
