#include "io/lodged_folder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cstdio>

#include "base/crypto.h"
#include "base/error.h"
#include "io/disk.h"

namespace baton::io {
namespace {

namespace fs = std::filesystem;

void throw_unless(bool succeeded, const char* what, const fs::path& path) {
  if (!succeeded) {
    throw fs::filesystem_error(what, path, {errno, std::generic_category()});
  }
}

// How the names begin of the folders that were made for a link in `owner`.
std::string mark_of(const fs::path& owner) {
  const std::string path = fs::canonical(owner);
  struct stat status{};
  throw_unless(stat(path.c_str(), &status) == 0, "cannot look at", path);
  return fmt::format("{:016x}-", XXH3_64bits_withSeed(path.data(), path.size(), status.st_ino));
}

// Empty for a folder, and for a link that was copied from elsewhere.
fs::path own_target(const fs::path& entry) {
  const fs::path target = fs::is_symlink(entry) ? fs::read_symlink(entry) : "";
  return target.filename().string().starts_with(mark_of(entry.parent_path())) ? target : "";
}

// The files stay if `heir` leads to them too.
void remove_with_own_files(const fs::path& entry, const fs::path& heir = {}) {
  std::error_code none;
  const fs::path target = fs::equivalent(entry, heir, none) ? "" : own_target(entry);
  system_disk().remove(entry);
  system_disk().sync_folder(entry.parent_path());
  if (!target.empty()) {
    system_disk().remove(target);
  }
}

// `spare` is the target, or a link to it. It changes places with `folder`.
void move_files(const fs::path& folder, const fs::path& target, const fs::path& spare) {
  system_disk().create_folder(target);
  if (fs::exists(folder)) {
    spdlog::info("moving {} to {}", folder.string(), target.string());
    copy_files(folder, target);
  }
  throw_unless(renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, folder.c_str(),
                         fs::exists(fs::symlink_status(folder)) ? RENAME_EXCHANGE : 0) == 0,
               "cannot replace", folder);
  system_disk().sync_folder(folder.parent_path());
}

}  // namespace

void find_lodged_folder(const fs::path& folder, const fs::path& home) try {
  if (home.empty() || !fs::is_symlink(folder) || fs::exists(folder)) {
    return;
  }
  if (const fs::path found = home / fs::read_symlink(folder).filename(); fs::exists(found)) {
    const fs::path draft = fs::path(folder) += ".new";
    system_disk().remove(draft);
    fs::create_directory_symlink(fs::canonical(found), draft);
    system_disk().rename(draft, folder);
    system_disk().sync_folder(folder.parent_path());
  }
} catch (const fs::filesystem_error& error) {
  throw SqlError(sqlstate::kIoError, "could not find \"{}\": {}", folder.string(), error.what());
}

void lodge_folder(const fs::path& folder, const fs::path& home) try {
  const fs::path spare = fs::path(folder) += ".old";
  if (fs::exists(fs::symlink_status(spare))) {  // From a move that was cut short.
    remove_with_own_files(spare, folder);
  }
  if (std::error_code none;
      home.empty()
          ? !fs::is_symlink(folder)
          : fs::exists(folder) && fs::equivalent(own_target(folder).parent_path(), home, none)) {
    return;
  }
  fs::path target = spare;
  if (!home.empty()) {
    if (fs::exists(folder) && fs::exists(home) && *fs::relative(home, folder).begin() != "..") {
      throw SqlError(sqlstate::kInvalidParameterValue, "cannot move \"{}\" into itself, at \"{}\"",
                     folder.string(), home.string());
    }
    // The volumes of two containers may have one mark. A folder that is missing keeps its name,
    // since its device may only be unmounted.
    const fs::path missing = fs::exists(folder) ? "" : own_target(folder).filename();
    target = fs::canonical(home) /
             (missing.empty() ? mark_of(folder.parent_path()) + random_hex(8) : missing.string());
    fs::create_directory_symlink(target, spare);
  }
  move_files(folder, target, spare);
  remove_with_own_files(spare, folder);
} catch (const fs::filesystem_error& error) {
  throw SqlError(sqlstate::kIoError, "could not move \"{}\": {}", folder.string(), error.what());
}

runtime::Descriptor lock_lodged_folder(const fs::path& folder) {
  std::error_code none;
  runtime::Descriptor lock(fs::is_symlink(folder, none) ? open(folder.c_str(), O_RDONLY | O_CLOEXEC)
                                                        : -1);
  if (lock.get() >= 0 && flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw SqlError(sqlstate::kObjectInUse, "\"{}\" is in use by a running node",
                   fs::read_symlink(folder, none).string());
  }
  return lock;
}

void remove_lodged_folder(const fs::path& folder) try {
  if (fs::is_symlink(folder)) {
    remove_with_own_files(folder);
  }
} catch (const fs::filesystem_error& error) {
  throw SqlError(sqlstate::kIoError, "could not remove \"{}\": {}", folder.string(), error.what());
}

void copy_files(const fs::path& from, const fs::path& to) try {
  system_disk().create_folder(to);
  for (const std::string& name : system_disk().list(from)) {
    fs::copy_file(from / name, to / name);
    system_disk().open(to / name, Disk::Create::kNo)->sync();
  }
  system_disk().sync_folder(to);
} catch (const fs::filesystem_error& error) {
  throw SqlError(sqlstate::kIoError, "could not copy \"{}\": {}", from.string(), error.what());
}

}  // namespace baton::io
