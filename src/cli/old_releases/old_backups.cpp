#include "cli/old_releases/old_backups.h"

#include <xxhash.h>

#include "base/parallel.h"
#include "io/disk.h"
#include "io/memory.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;
using io::system_disk;
using server::BackupFile;

constexpr std::size_t kFilesAtOnce = 8;
constexpr std::size_t kStepBytes = 4 << 20;

BackupFile read_file(server::Depot::Reader& in, io::File* copy) {
  const io::Mapping buffer(kStepBytes);
  BackupFile file;
  while (const std::size_t bytes = in.read({buffer.data(), kStepBytes})) {
    file.checksum = XXH3_64bits_withSeed(buffer.data(), bytes, file.checksum);
    if (copy != nullptr) {
      copy->write(file.bytes, buffer.first(io::round_up_to_block(bytes)));
    }
    file.bytes += bytes;
  }
  return file;
}

}  // namespace

void check_data_files(const server::Vault& vault, const server::BackupManifest& backup,
                      const fs::path& target) {
  run_tasks(kFilesAtOnce, backup.files.size(), [&](std::size_t /*worker*/, std::size_t task) {
    const BackupFile& listed = backup.files[task];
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
    const std::string stored = server::Vault::name_of(backup.facts.end, listed);
    const BackupFile found = read_file(*vault.depot().read(stored), copy.get());
    if (found.bytes != listed.bytes || found.checksum != listed.checksum) {
      throw SqlError(sqlstate::kDataCorrupted, "{} is damaged", vault.depot().full_name(stored));
    }
    if (copy) {
      copy->resize(listed.bytes);
      copy->sync();
      system_disk().sync_folder(path.parent_path());
    }
  });
}

}  // namespace baton::cli
