#include "runtime/wait_times.h"

#include <filesystem>
#include <fstream>

#include "base/check.h"
#include "runtime/wait_event.h"

namespace baton::runtime {
namespace {

// Found by the event's address. The histograms lie apart, so unused ones take no memory.
constexpr std::size_t kMostEvents = 127;
constinit std::array<std::atomic<const WaitEvent*>, kMostEvents> timed_events{};
constinit std::array<TimeHistogram, kMostEvents> event_times{};

}  // namespace

void note_wait(const WaitEvent& event, Duration time) {
  const std::size_t first = reinterpret_cast<std::uintptr_t>(&event) / sizeof(WaitEvent);
  for (std::size_t step = 0; step < kMostEvents; ++step) {
    const std::size_t place = (first + step) % kMostEvents;
    const WaitEvent* found = timed_events[place].load(std::memory_order_relaxed);
    if ((found == nullptr && timed_events[place].compare_exchange_strong(found, &event)) ||
        found == &event) {
      return event_times[place].add(time);
    }
  }
  FATAL("more than {} kinds of wait", kMostEvents);
}

WaitTimes wait_times() {
  WaitTimes times;
  for (std::size_t place = 0; place < kMostEvents; ++place) {
    if (const WaitEvent* event = timed_events[place].load()) {
      event_times[place].add_to(times[{event->type, event->name}]);
    }
  }
  return times;
}

std::map<std::string, double> seconds_without_core() {
  std::map<std::string, double> seconds;
  std::error_code error;  // A thread may end meanwhile.
  for (std::filesystem::directory_iterator thread("/proc/self/task", error), end; thread != end;
       thread.increment(error)) {
    std::string name;
    double running = 0;
    double waiting = 0;
    if (std::getline(std::ifstream(thread->path() / "comm"), name) &&
        std::ifstream(thread->path() / "schedstat") >> running >> waiting) {
      name.erase(name.find_last_not_of("-0123456789") + 1);
      seconds[name] += waiting / 1e9;
    }
  }
  return seconds;
}

}  // namespace baton::runtime
