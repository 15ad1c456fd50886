#include "cli/dump/folder_claim.h"

#include <fmt/core.h>

#include <stdexcept>

#include "base/crypto.h"
#include "base/error.h"
#include "cli/dump/resume_record.h"

namespace baton::cli {
namespace {

constexpr const char* kClaimMark = "unfinished";

std::runtime_error not_empty(const DumpFolder& folder) {
  return std::runtime_error(
      fmt::format("{} is not empty; name a new folder for the dump{}", folder.name(),
                  ResumeRecord::find(folder) ? ", or finish the one there with --resume" : ""));
}

}  // namespace

// Only one can make the mark, on a network mount too.
FolderClaim::FolderClaim(const DumpFolder& folder) : folder_(folder), mark_(random_hex(8)) {
  const server::Depot& depot = folder.depot();
  depot.make_folder("");
  if (!depot.put_new(kClaimMark, mark_)) {
    throw not_empty(folder);
  }
  if (depot.list("").size() != 1) {
    depot.remove_own(kClaimMark, mark_);
    throw not_empty(folder);
  }
}

FolderClaim::~FolderClaim() {
  try {
    folder_.depot().remove_own(kClaimMark, mark_);
  } catch (const SqlError& error) {
    fmt::print(stderr, "warning: {}\n", error.message);
  }
}

void FolderClaim::remove_abandoned(const DumpFolder& folder) {
  if (const server::Depot& depot = folder.depot(); depot.exists(kClaimMark)) {
    depot.remove_own(kClaimMark, depot.read(kClaimMark)->read_rest());
  }
}

void FolderClaim::require_empty(const DumpFolder& folder) {
  if (!folder.depot().list("").empty()) {
    throw not_empty(folder);
  }
}

}  // namespace baton::cli
