#include "runtime/thread.h"

#include <linux/sched.h>
#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "base/ids.h"

namespace baton::runtime {
namespace {

// Added to the process's niceness, by priority. A waking thread preempts another only if it has
// not had more than its share, so small differences do little.
constexpr std::array kNiceness{5, 0, -12, -17};
// From Linux 6.12 a waking thread preempts one with a longer slice. Zero is the default of some
// milliseconds, and the last is the least allowed.
constexpr std::array<std::uint64_t, 4> kSliceNanoseconds{0, 0, 500'000, 100'000};
// How late its timers may fire. The default is 50 microseconds.
constexpr std::uint64_t kCommitSlackNanoseconds = 1000;

// The argument of sched_setattr(2), which glibc 2.36 does not declare.
struct Scheduling {
  std::uint32_t size = sizeof(Scheduling);
  std::uint32_t policy = 0;
  std::uint64_t flags = SCHED_FLAG_KEEP_POLICY;
  std::int32_t niceness = 0;
  std::uint32_t real_time_priority = 0;
  std::uint64_t slice_nanoseconds = 0;  // Zero is the default.
  std::uint64_t deadline = 0;
  std::uint64_t period = 0;
};

std::atomic<bool> any_is_pinned = false;
std::atomic<unsigned> reserved_cores = 0;
thread_local constinit bool keeps_off_reserved_cores = false;

cpu_set_t cores_of_process() {
  cpu_set_t cores;
  CHECK(sched_getaffinity(getpid(), sizeof cores, &cores) == 0, "cannot read the CPU affinity");
  return cores;
}

cpu_set_t unreserved_cores() {
  constexpr unsigned kFewestLeft = 2;
  cpu_set_t cores = cores_of_process();
  const unsigned all = CPU_COUNT(&cores);
  const unsigned reserved = reserved_cores;
  if (all < reserved + std::max(kFewestLeft, all / 4)) {
    return cores;
  }
  for (unsigned core = 0; CPU_COUNT(&cores) + reserved > all; ++core) {
    CPU_CLR(core, &cores);
  }
  return cores;
}

}  // namespace

void make_room_for_priorities() {
  setpriority(PRIO_PROCESS, 0,
              getpriority(PRIO_PROCESS, 0) - kNiceness.at(raw(Priority::kQueries)));
}

void reserve_cores_for_pinned(unsigned count) { reserved_cores = count; }

// A niceness below zero needs a privilege or RLIMIT_NICE. A refusal costs only speed.
void describe_thread(const char* name, Priority priority) {
  pthread_setname_np(pthread_self(), name);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, getpid()) + kNiceness.at(raw(priority)));
  const Scheduling scheduling{.niceness = getpriority(PRIO_PROCESS, 0),
                              .slice_nanoseconds = kSliceNanoseconds.at(raw(priority))};
  syscall(SYS_sched_setattr, 0, &scheduling, 0);
  prctl(PR_SET_TIMERSLACK, priority == Priority::kCommits ? kCommitSlackNanoseconds : 0);
  const cpu_set_t cores = unreserved_cores();
  sched_setaffinity(0, sizeof cores, &cores);
  keeps_off_reserved_cores = static_cast<unsigned>(CPU_COUNT(&cores)) < count_cores_of_process();
}

unsigned count_cores_of_process() {
  const cpu_set_t cores = cores_of_process();
  return CPU_COUNT(&cores);
}

void pin_thread(unsigned number) {
  cpu_set_t cores = cores_of_process();
  number %= CPU_COUNT(&cores);
  for (unsigned core = 0, passed = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && passed++ != number) {
      CPU_CLR(core, &cores);
    }
  }
  sched_setaffinity(0, sizeof cores, &cores);
  any_is_pinned = true;
}

void unpin_thread() {
  const cpu_set_t cores = cores_of_process();
  sched_setaffinity(0, sizeof cores, &cores);
}

void leave_core_to_pinned() {
  constexpr Duration kMoment = std::chrono::microseconds(200);
  thread_local constinit Deadline works_until{};
  if (any_is_pinned && !keeps_off_reserved_cores && Clock::now() >= works_until) {
    std::this_thread::sleep_for(kMoment);
    works_until = after(kMoment);
  }
}

}  // namespace baton::runtime
