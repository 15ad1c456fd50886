#include "cli/dump/folder_claim.h"

#include <fmt/core.h>

#include <algorithm>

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
    if (!entry_.empty()) {
      folder_.depot().remove({entry_});
    }
    folder_.depot().remove_own(kClaimMark, mark_);
  } catch (const SqlError& error) {
    fmt::print(stderr, "warning: {}\n", error.message);
  }
}

bool FolderClaim::is_confirmed() const {
  const server::Depot& depot = folder_.depot();
  return depot.exists(kClaimMark) && depot.read(kClaimMark)->read_rest() == mark_;
}

void FolderClaim::confirm_without_record() {
  entry_ = fmt::format("{}-{}", kClaimMark, mark_);
  folder_.depot().put(entry_, mark_);
  if (!is_confirmed()) {
    throw taken_over();
  }
}

std::runtime_error FolderClaim::taken_over() const {
  return std::runtime_error(fmt::format("another dump has taken {} over", folder_.name()));
}

void FolderClaim::remove_if_alone(const DumpFolder& folder) {
  std::vector<std::string> others = folder.depot().list("");
  const auto is_draft = [](const std::string& name) {
    return name.ends_with(".new") &&
           (name.starts_with(kClaimMark) || name.starts_with(ResumeRecord::kPrefix));
  };
  if (std::erase(others, kClaimMark) != 0 && std::ranges::all_of(others, is_draft)) {
    folder.depot().remove(others);
    remove_abandoned(folder);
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
