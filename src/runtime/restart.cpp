#include "runtime/restart.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <string>
#include <system_error>
#include <vector>

#include "base/check.h"
#include "runtime/thread.h"

namespace baton::runtime {
namespace {

// The main thread's. A new program gets those of the thread that starts it.
int first_niceness = 0;
int signal_at_parents_death = 0;

}  // namespace

void prepare_for_restart() {
  first_niceness = getpriority(PRIO_PROCESS, 0);
  prctl(PR_GET_PDEATHSIG, &signal_at_parents_death);
  prctl(PR_SET_NAME, program_invocation_short_name);  // A restart has called it "exe".
}

void restart_process() {
  std::vector<std::string> words;
  std::ifstream command("/proc/self/cmdline");
  for (std::string word; std::getline(command, word, '\0');) {
    words.push_back(word);
  }
  std::vector<char*> arguments(words.size() + 1);
  for (std::size_t i = 0; i < words.size(); ++i) {
    arguments[i] = words[i].data();
  }
  setpriority(PRIO_PROCESS, 0, first_niceness);
  unpin_thread();  // The new process gets the cores of this thread.
  prctl(PR_SET_PDEATHSIG, signal_at_parents_death);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execv("/proc/self/exe", arguments.data());
  FATAL("this node could not restart itself: {}", std::generic_category().message(errno));
}

}  // namespace baton::runtime
