#include "cli/backup/files.h"

#include <xxhash.h>

#include "base/error.h"
#include "base/parallel.h"
#include "io/memory.h"
#include "pages/folder_sink.h"
#include "server/backup/backup_parts.h"
#include "tree/page_format.h"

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

// The form of release 0.3.0.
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

// Makes the folder of a node that keeps no pages.
void unpack_log(const server::Vault& vault, const server::BackupManifest& backup,
                pages::StorageOptions options) {
  options.keeping = pages::Keeping::kNothing;
  pages::FolderSink sink(options);
  bool is_whole = false;
  server::read_backup_chunks(vault, backup, kFilesAtOnce,
                             [&](std::string_view chunk) { is_whole = sink.accept(chunk); });
  if (!is_whole) {
    throw SqlError(sqlstate::kDataCorrupted, "a backup in {} has no end", vault.name());
  }
}

// Gives that a new page store, with the same checkpoint.
void unpack_pages(const server::Vault& vault, const server::BackupManifest& backup,
                  const pages::StorageOptions& options, pages::ShardSet shards) {
  const pages::Folder folder(options, pages::Folder::Purpose::kFill);
  pages::ChunkPool queue_memory(nullptr);
  pages::Tally tally;
  const pages::Checkpoint checkpoint =
      pages::LocalStore(folder, queue_memory, tally).last_checkpoint();
  folder.disk().remove(folder.pages_dir());
  pages::write_shard_list(folder, shards);
  pages::LocalStore store(folder, queue_memory, tally);
  store.prepare();
  server::read_page_layers(vault, backup, shards, backup_jobs(), [&](auto copied) {
    pages::store_copied_pages(folder, store, queue_memory, copied);
  });
  store.commit(checkpoint, [] { return true; });
}

}  // namespace

std::size_t backup_jobs() { return std::clamp<std::size_t>(runtime::allowed_cores() + 2, 4, 16); }

void check_backup(const server::Vault& vault, server::BackupChecker& checker,
                  const server::BackupManifest& backup) {
  backup.layers.empty() ? check_data_files(vault, backup, {}) : checker.check(backup);
}

void unpack_backup(const server::Vault& vault, const server::BackupManifest& backup,
                   pages::StorageOptions folder, pages::ShardSet shards) {
  folder.format = &tree::page_format();
  if (!backup.layers.empty()) {
    unpack_log(vault, backup, folder);
    unpack_pages(vault, backup, folder, shards);
  } else if (folder.keeping == pages::Keeping::kEverything) {
    check_data_files(vault, backup, folder.dir);
  } else {
    throw unsupported("restoring a backup of release 0.3.0 for page servers");
  }
}

}  // namespace baton::cli
