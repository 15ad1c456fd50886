#include "runtime/progress.h"

#include <algorithm>
#include <mutex>
#include <vector>

#include "runtime/task.h"

namespace baton::runtime {
namespace {

// Few tasks have one, so they are not worth a place in each.
struct AllProgress {
  std::mutex mutex;
  std::vector<const Progress*> newest_first;
};

AllProgress& all_progress() {
  static auto* const all = new AllProgress;  // Threads may outlive the end of main().
  return *all;
}

}  // namespace

Progress::Progress(const Phase& phase) : phase_(phase), task_(Task::current()) {
  AllProgress& all = all_progress();
  const std::scoped_lock lock(all.mutex);
  all.newest_first.insert(all.newest_first.begin(), this);
}

Progress::~Progress() {
  AllProgress& all = all_progress();
  const std::scoped_lock lock(all.mutex);
  std::erase(all.newest_first, this);
}

std::optional<Progress::Report> Progress::of(const Task& task) {
  constexpr std::chrono::duration<double> kLongest = std::chrono::years(100);
  AllProgress& all = all_progress();
  const std::scoped_lock lock(all.mutex);
  for (const Progress* each : all.newest_first) {
    if (&each->task_ == &task) {
      Report report{each->phase_, each->done()};
      report.total = std::max(report.total, report.done);
      if (report.done > 0) {
        const double ratio =
            static_cast<double>(report.total - report.done) / static_cast<double>(report.done);
        report.time_left =
            std::chrono::duration_cast<Duration>(std::min<std::chrono::duration<double>>(
                (Clock::now() - each->began_) * ratio, kLongest));
      }
      return report;
    }
  }
  return std::nullopt;
}

}  // namespace baton::runtime
