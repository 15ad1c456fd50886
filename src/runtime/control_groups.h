// Where the kernel keeps this process's limits.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace baton::runtime {

// The folders of its control groups and of all those above them, for a controller such as "cpu", in
// either version's layout. Some may not exist. Tests give a `root` with their own proc/ and sys/.
std::vector<std::filesystem::path> control_groups(std::string_view controller,
                                                  const std::filesystem::path& root);

}  // namespace baton::runtime
