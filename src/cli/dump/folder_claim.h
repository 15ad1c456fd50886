// Makes a dump's folder, and keeps any other dump out of it, on any machine, while it lives.
#pragma once

#include <string>

#include "cli/dump/dump_folder.h"

namespace baton::cli {

class FolderClaim {
 public:
  // Throws unless the folder is missing or empty.
  explicit FolderClaim(const DumpFolder& folder);
  FolderClaim(const FolderClaim&) = delete;
  FolderClaim& operator=(const FolderClaim&) = delete;
  ~FolderClaim();

  // The same check, with no claim.
  static void require_empty(const DumpFolder& folder);
  // For whoever has taken over from a dump that was killed.
  static void remove_abandoned(const DumpFolder& folder);

 private:
  const DumpFolder& folder_;
  const std::string mark_;
};

}  // namespace baton::cli
