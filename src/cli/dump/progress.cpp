#include "cli/dump/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

namespace baton::cli {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kEraseLine = "\r\033[K";

}  // namespace

Progress::Progress(std::string activity, std::size_t parts, Unit unit)
    : activity_(std::move(activity)),
      parts_(parts),
      unit_(unit),
      terminal_(isatty(STDERR_FILENO) == 1),
      thread_([this](const std::stop_token& stop) { keep_showing(stop); }) {}

Progress::~Progress() {
  thread_.request_stop();
  thread_.join();
  show(/*last=*/true);
}

void Progress::note(const std::string& text) const {
  std::fputs(fmt::format("{}{}\n", terminal_ ? kEraseLine : "", text).c_str(), stderr);
}

void Progress::show(bool last) const {
  const double megabytes = static_cast<double>(bytes_.load()) / 1e6;
  const double seconds = std::chrono::duration<double>(Clock::now() - started_).count();
  const std::string amount = unit_ == Unit::kSteps ? fmt::format("steps, {:.0f} s", seconds)
                                                   : fmt::format("parts, {:.1f} MB, {:.0f} MB/s",
                                                                 megabytes, megabytes / seconds);
  const std::string line = fmt::format(
      "{}{}: {}{} {}{}", terminal_ ? kEraseLine : "", activity_, finished_parts_.load(),
      parts_ == 0 ? "" : fmt::format("/{}", parts_), amount, terminal_ && !last ? "" : "\n");
  std::fputs(line.c_str(), stderr);
}

void Progress::keep_showing(const std::stop_token& stop) const {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  const auto interval = terminal_ ? 250ms : 5000ms;
  while (!stopped.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); })) {
    show(/*last=*/false);
  }
}

}  // namespace baton::cli
