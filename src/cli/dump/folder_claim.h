// Makes a dump's folder, and keeps any other dump out of it, on any machine, while it lives.
//
// A claim with nothing beside it may be a killed dump's, so --resume takes it away. A dump
// therefore writes one more entry and then confirms its claim, before any part. Either it sees that
// the claim has gone, or whoever took it sees that entry.
#pragma once

#include <stdexcept>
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

  // Call once the dump's record is written. False if another dump has taken over.
  bool is_confirmed() const;
  // For a dump that has no record: writes an entry in its place. Throws if it is not confirmed.
  void confirm_without_record();
  std::runtime_error taken_over() const;

  // Takes away a claim that has nothing beside it but drafts.
  static void remove_if_alone(const DumpFolder& folder);
  // The constructor's check, with no claim.
  static void require_empty(const DumpFolder& folder);
  // For whoever has taken over from a dump that was killed.
  static void remove_abandoned(const DumpFolder& folder);

 private:
  const DumpFolder& folder_;
  const std::string mark_;
  std::string entry_;  // The name of what stands in for a record, if anything.
};

}  // namespace baton::cli
