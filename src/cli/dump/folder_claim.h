// Makes a dump's folder, and keeps any other dump out of it, on any machine, while it lives.
#pragma once

#include <filesystem>

namespace baton::cli {

class FolderClaim {
 public:
  // Throws unless the folder is missing or empty.
  explicit FolderClaim(const std::filesystem::path& folder);
  FolderClaim(const FolderClaim&) = delete;
  FolderClaim& operator=(const FolderClaim&) = delete;
  ~FolderClaim();

  // The same check, with no claim.
  static void require_empty(const std::filesystem::path& folder);

 private:
  const std::filesystem::path mark_;
};

}  // namespace baton::cli
