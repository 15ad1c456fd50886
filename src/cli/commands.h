#pragma once

#include <string>
#include <vector>

namespace baton::cli {

// Runs the command that the arguments name, and returns the exit status: 0 for success, 1 for a
// failure and 2 for a mistake in the arguments.
int run_command_line(std::vector<std::string> arguments);

}  // namespace baton::cli
