#include "cli/up/child.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <system_error>
#include <thread>

#include "base/clock.h"
#include "cluster/settings.h"

namespace baton::cli {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToStop = cluster::kLongestLastCheckpoint + 15s;
constexpr std::size_t kTailLines = 10;

// Runs in the new process.
[[noreturn]] void become(const std::vector<char*>& arguments, const std::filesystem::path& log,
                         const cpu_set_t& cores, pid_t parent) {
  // A node can do nothing about SIGHUP until its libraries have been loaded.
  sigset_t held_back;
  sigemptyset(&held_back);
  sigaddset(&held_back, SIGHUP);
  const int output = open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  // In a process group of its own, it misses the terminal's Ctrl-C, and we choose when it stops.
  const bool prepared = output >= 0 && dup2(output, STDOUT_FILENO) >= 0 &&
                        dup2(output, STDERR_FILENO) >= 0 && setpgid(0, 0) == 0 &&
                        prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent &&
                        sched_setaffinity(0, sizeof(cores), &cores) == 0 &&
                        sigprocmask(SIG_SETMASK, &held_back, nullptr) == 0;
  if (prepared) {
    execvp(arguments[0], arguments.data());
  }
  std::perror(fmt::format("cannot run {}", arguments[0]).c_str());
  _exit(127);
}

}  // namespace

Child::Child(std::string name, const std::vector<std::string>& command, std::filesystem::path log,
             const cpu_set_t& cores)
    : name_(std::move(name)), log_(std::move(log)) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (const std::string& word : command) {
    arguments.push_back(const_cast<char*>(word.c_str()));
  }
  arguments.push_back(nullptr);
  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start a process");
  }
  if (pid_ == 0) {
    become(arguments, log_, cores, parent);
  }
}

Child::~Child() {
  ask_to_stop();
  const Deadline deadline = after(kTimeToStop);
  while (pid_ != 0 && !reap()) {
    if (Clock::now() > deadline) {
      kill(pid_, SIGKILL);
    }
    std::this_thread::sleep_for(10ms);
  }
}

void Child::ask_to_stop() const {
  if (pid_ != 0) {
    kill(pid_, SIGTERM);
    kill(pid_, SIGCONT);  // In case someone paused it.
  }
}

std::optional<std::string> Child::reap() {
  int status = 0;
  if (pid_ == 0 || waitpid(pid_, &status, WNOHANG) == 0) {
    return std::nullopt;
  }
  pid_ = 0;
  return WIFSIGNALED(status) ? fmt::format("{} was ended by signal {}", name_, WTERMSIG(status))
                             : fmt::format("{} exited with status {}", name_, WEXITSTATUS(status));
}

std::string Child::log_tail() const {
  std::deque<std::string> lines;
  std::ifstream in(log_);
  for (std::string line; std::getline(in, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kTailLines) {
      lines.pop_front();
    }
  }
  return fmt::format("{} ends:\n{}", log_.string(), fmt::join(lines, "\n"));
}

}  // namespace baton::cli
