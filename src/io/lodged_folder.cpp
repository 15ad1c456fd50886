#include "io/lodged_folder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cstdio>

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

// Containers that share a home may all have one path.
std::string lodged_name(const fs::path& folder) {
  const std::string owner = fs::canonical(folder.parent_path());
  struct stat status{};
  throw_unless(stat(owner.c_str(), &status) == 0, "cannot look at", owner);
  return fmt::format("{}-{:016x}", folder.filename().string(),
                     XXH3_64bits_withSeed(owner.data(), owner.size(), status.st_ino));
}

// `entry` is a folder or a link.
void remove_with_own_files(const fs::path& entry, const std::string& own_name) {
  const fs::path target = fs::is_symlink(entry) ? fs::read_symlink(entry) : "";
  system_disk().remove(entry);
  system_disk().sync_folder(entry.parent_path());
  if (target.filename() == own_name) {
    system_disk().remove(target);
  }
}

void move_and_link(const fs::path& folder, const fs::path& target, const fs::path& spare) {
  const bool exists = fs::exists(folder);
  system_disk().remove(target);
  system_disk().create_folder(target);
  if (exists) {
    spdlog::info("moving {} to {}", folder.string(), target.string());
    copy_files(folder, target);
  } else {
    system_disk().remove(folder);  // A link that led nowhere.
  }
  fs::create_directory_symlink(target, spare);
  throw_unless(renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, folder.c_str(),
                         exists ? RENAME_EXCHANGE : 0) == 0,
               "cannot replace", folder);
  system_disk().sync_folder(folder.parent_path());
}

}  // namespace

void lodge_folder(const fs::path& folder, fs::path home) try {
  if (home.empty() && !fs::is_symlink(folder)) {
    return;
  }
  home = home.empty() ? fs::canonical(folder).parent_path() : fs::canonical(home);
  const std::string name = lodged_name(folder);
  const fs::path spare = fs::path(folder) += ".old";
  remove_with_own_files(spare, name);  // From a move that was cut short.
  if (std::error_code missing; !fs::equivalent(folder, home / name, missing)) {
    move_and_link(folder, home / name, spare);
    remove_with_own_files(spare, name);
  }
} catch (const fs::filesystem_error& error) {
  throw SqlError(sqlstate::kIoError, "could not move \"{}\": {}", folder.string(), error.what());
}

void remove_lodged_folder(const fs::path& folder) try {
  if (fs::is_symlink(folder)) {
    remove_with_own_files(folder, lodged_name(folder));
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
