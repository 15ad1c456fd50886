#include <fcntl.h>
#include <re2/re2.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <span>

#include "cli/commands.h"

namespace {

// The usual soft limit of 1,024 files is far below the connections that a node accepts.
void allow_many_open_files() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    // Once there are threads, each doubling of the table of descriptors stops its caller for 20 ms.
    constexpr rlim_t kUsualMost = 1 << 14;
    close(fcntl(STDERR_FILENO, F_DUPFD, std::min(limit.rlim_max, kUsualMost) - 1));
  }
}

// Takes the arguments, and erases any connection string with a password from what `ps` shows.
std::vector<std::string> take_arguments(std::span<char*> shown) {
  std::vector<std::string> arguments(shown.begin(), shown.end());
  const RE2 holds_password(R"(password\s*=|://[^/@]*:[^/]*@)");
  for (char* argument : shown) {
    if (RE2::PartialMatch(argument, holds_password)) {
      std::fill_n(argument, std::strlen(argument), 'x');
    }
  }
  return arguments;
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  allow_many_open_files();
  return baton::cli::run_command_line(take_arguments(std::span(argv, argc).subspan(1)));
}
