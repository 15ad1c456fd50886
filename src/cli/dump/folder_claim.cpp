#include "cli/dump/folder_claim.h"

#include <fmt/core.h>

#include <iterator>
#include <stdexcept>

#include "cli/private_folder.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

std::runtime_error not_empty(const fs::path& folder) {
  return std::runtime_error(
      fmt::format("{} is not empty; name a new folder for the dump", folder.string()));
}

}  // namespace

// Only one can make the mark, on a network mount too.
FolderClaim::FolderClaim(const fs::path& folder) : mark_(folder / "unfinished") {
  make_private_folder(folder);
  if (!fs::create_directory(mark_)) {
    throw not_empty(folder);
  }
  if (std::distance(fs::directory_iterator(folder), {}) != 1) {
    fs::remove(mark_);
    throw not_empty(folder);
  }
}

FolderClaim::~FolderClaim() {
  std::error_code ignored;
  fs::remove(mark_, ignored);
}

void FolderClaim::require_empty(const fs::path& folder) {
  if (fs::exists(folder) && !fs::is_empty(folder)) {
    throw not_empty(folder);
  }
}

}  // namespace baton::cli
