#include "runtime/control_groups.h"

#include <fstream>
#include <string>

namespace baton::runtime {

// In a container the first folders of a group may be missing, and the top one is the container's.
std::vector<std::filesystem::path> control_groups(std::string_view controller,
                                                  const std::filesystem::path& root) {
  std::vector<std::filesystem::path> folders;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string number, controllers, group; std::getline(memberships, number, ':') &&
                                               std::getline(memberships, controllers, ':') &&
                                               std::getline(memberships, group);) {
    std::filesystem::path folder = root / "sys/fs/cgroup";
    if (("," + controllers + ",").find("," + std::string(controller) + ",") != std::string::npos) {
      folder /= controller;
    } else if (!controllers.empty()) {
      continue;
    }
    for (const std::filesystem::path& step : std::filesystem::path(group)) {
      folders.push_back(folder /= step.relative_path());
    }
  }
  return folders;
}

}  // namespace baton::runtime
