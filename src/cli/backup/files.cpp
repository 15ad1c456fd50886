#include "cli/backup/files.h"

#include <xxhash.h>

#include <fstream>

#include "base/error.h"
#include "cli/client/parallel.h"
#include "io/memory.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;
using io::system_disk;
using server::BackupFile;

constexpr std::size_t kFilesAtOnce = 8;
constexpr std::size_t kStepBytes = 4 << 20;

BackupFile read_file(const fs::path& folder, const std::string& name, io::File* copy) {
  std::ifstream in(folder / name, std::ios::binary);
  const io::Mapping buffer(kStepBytes);
  BackupFile file{name};
  while (in.read(buffer.data(), kStepBytes).gcount() > 0) {
    const auto bytes = static_cast<std::size_t>(in.gcount());
    file.checksum = XXH3_64bits_withSeed(buffer.data(), bytes, file.checksum);
    if (copy != nullptr) {
      copy->write(file.bytes, buffer.first(io::round_up_to_block(bytes)));
    }
    file.bytes += bytes;
  }
  if (!in.eof()) {
    throw SqlError(sqlstate::kUndefinedFile, "{} is missing or cannot be read",
                   (folder / name).string());
  }
  return file;
}

}  // namespace

std::vector<BackupFile> list_backup_files(const fs::path& folder) {
  std::vector<BackupFile> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    if (entry.is_regular_file()) {
      files.push_back({entry.path().lexically_relative(folder)});
    }
  }
  run_tasks(kFilesAtOnce, files.size(), [&](std::size_t /*worker*/, std::size_t task) {
    files[task] = read_file(folder, files[task].name, nullptr);
  });
  return files;
}

void check_backup_files(const fs::path& folder, const std::vector<BackupFile>& files,
                        const fs::path& target) {
  run_tasks(kFilesAtOnce, files.size(), [&](std::size_t /*worker*/, std::size_t task) {
    const BackupFile& listed = files[task];
    const fs::path path = target / listed.name;
    const fs::path name(listed.name);
    if (name.is_absolute() || std::ranges::count(name, fs::path("..")) != 0) {
      throw SqlError(sqlstate::kDataCorrupted, "a backup lists {}, which is outside it",
                     listed.name);
    }
    std::unique_ptr<io::File> copy;
    if (!target.empty()) {
      system_disk().create_folder(path.parent_path());
      copy = system_disk().open(path, io::Disk::Create::kIfMissing);
      copy->resize(listed.bytes);
    }
    const BackupFile found = read_file(folder, listed.name, copy.get());
    if (found.bytes != listed.bytes || found.checksum != listed.checksum) {
      throw SqlError(sqlstate::kDataCorrupted, "{} is damaged", (folder / name).string());
    }
    if (copy) {
      copy->resize(listed.bytes);
      copy->sync();
      system_disk().sync_folder(path.parent_path());
    }
  });
}

}  // namespace baton::cli
