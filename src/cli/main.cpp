#include <sys/resource.h>

#include <csignal>

#include "cli/commands.h"

namespace {

// The usual soft limit of 1,024 files is far below the connections that a node accepts.
void allow_many_open_files() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  allow_many_open_files();
  return baton::cli::run_command_line(argc, argv);
}
