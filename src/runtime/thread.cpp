#include "runtime/thread.h"

#include <linux/sched.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace baton::runtime {
namespace {

constexpr int kQueryNiceness = 5;
// From Linux 6.12 a waking thread preempts one with a longer slice. This is the least allowed.
constexpr std::uint64_t kCommitSliceNanoseconds = 100'000;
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

}  // namespace

// No setting needs a privilege, and a refusal costs only speed.
void describe_thread(const char* name, Priority priority) {
  pthread_setname_np(pthread_self(), name);
  const Scheduling scheduling{
      .niceness =
          getpriority(PRIO_PROCESS, 0) + (priority == Priority::kQueries ? kQueryNiceness : 0),
      .slice_nanoseconds = priority == Priority::kCommits ? kCommitSliceNanoseconds : 0};
  syscall(SYS_sched_setattr, 0, &scheduling, 0);
  prctl(PR_SET_TIMERSLACK, priority == Priority::kCommits ? kCommitSlackNanoseconds : 0);
}

}  // namespace baton::runtime
