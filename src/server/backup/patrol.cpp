#include "server/backup/patrol.h"

namespace baton::server {
namespace {

// A store may charge for each request and each byte.
constexpr std::size_t kFilesInAPatrol = 256;
constexpr std::size_t kBytesInAPatrol = 16 << 20;

}  // namespace

bool Patrol::go_on(const BackupManifest& newest) {
  if (std::exchange(backup_began_, newest.began) != newest.began) {
    next_ = 0;
  }
  const std::vector<std::string> files = vault_.files_from(newest, next_, kFilesInAPatrol);
  std::size_t bytes = 0;
  for (const std::string& file : files) {
    if (bytes >= kBytesInAPatrol) {
      return true;
    }
    const auto size = unless_damaged([&] { return vault_.check_file(file); });
    if (!size) {
      bad_file_ = file;
      return false;
    }
    bytes += *size;
    ++next_;
  }
  next_ = files.size() < kFilesInAPatrol ? 0 : next_;
  return true;
}

void Patrol::require_no_find(const BackupManifest& newest) {
  if (!bad_file_.empty() && backup_began_ == newest.began) {
    vault_.check_file(bad_file_);
  }
  bad_file_.clear();
}

}  // namespace baton::server
