#pragma once

#include <filesystem>

namespace baton::cli {

// Creates a folder that only its owner can enter. One that exists keeps its permissions.
inline void make_private_folder(const std::filesystem::path& folder) {
  if (std::filesystem::create_directories(folder)) {
    std::filesystem::permissions(folder, std::filesystem::perms::owner_all);
  }
}

}  // namespace baton::cli
