#include "cli/backup/files.h"

#include "base/error.h"
#include "cli/old_releases/old_backups.h"
#include "log/frame.h"
#include "pages/folder_sink.h"
#include "server/backup/backup_parts.h"
#include "server/backup/lineage.h"
#include "tree/page_format.h"

namespace baton::cli {
namespace {

constexpr std::size_t kLogPartsAtOnce = 8;

void require_untorn(const server::Seam& seam, const server::BackupManifest& backup) {
  if (seam.is_torn(backup)) {
    throw SqlError(sqlstate::kDataCorrupted,
                   "the backup at {} is of another history than the archived log",
                   log::format_position(backup.facts.end))
        .with_hint("Give its position to restore it alone. The cluster needs a new folder.");
  }
}

// Makes the folder of a node that keeps no pages.
void unpack_log(const server::Vault& vault, const server::BackupManifest& backup, server::Seam seam,
                pages::StorageOptions options) {
  options.keeping = pages::Keeping::kNothing;
  pages::FolderSink sink(options);
  bool is_whole = false;
  server::read_backup_chunks(vault, backup, kLogPartsAtOnce, [&](std::string_view chunk) {
    is_whole = sink.accept(chunk);
    seam.see(chunk);
  });
  require_untorn(seam, backup);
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
  server::read_page_layers(
      vault, backup, shards, backup_jobs(),
      [&](auto copied) { pages::store_copied_pages(folder, store, queue_memory, copied); },
      [&](auto changed) { pages::store_copied_changes(folder, store, queue_memory, changed); });
  store.commit(checkpoint, [] { return true; });
}

// Makes a page server's folder of one that has every page.
void keep_only_shards(const pages::StorageOptions& options, pages::ShardSet shards) {
  const pages::Folder folder(options, pages::Folder::Purpose::kFill);
  pages::ChunkPool queue_memory(nullptr);
  pages::Tally tally;
  pages::LocalStore store(folder, queue_memory, tally);
  store.prepare();
  for (std::optional<PageId> page = store.first_stored_from({}); page;
       page = store.first_stored_from(PageId{raw(*page) + 1})) {
    if (!covers(shards, *page)) {
      store.erase(*page);
    }
  }
  store.commit(store.last_checkpoint(), [] { return true; });
  pages::write_shard_list(folder, shards);
}

}  // namespace

std::size_t backup_jobs() { return std::clamp<std::size_t>(runtime::allowed_cores() + 2, 4, 16); }

void check_backup(const server::Vault& vault, server::BackupChecker& checker,
                  const server::BackupManifest& backup, std::optional<server::PieceName> piece) {
  if (backup.layers.empty()) {
    return check_data_files(vault, backup, {});
  }
  server::Seam seam(vault, piece);
  checker.check(backup, [&](std::string_view chunk) { seam.see(chunk); });
  require_untorn(seam, backup);
}

void unpack_backup(const server::Vault& vault, const server::BackupManifest& backup,
                   std::optional<server::PieceName> piece, pages::StorageOptions folder,
                   pages::ShardSet shards) {
  folder.format = &tree::page_format();
  if (!backup.layers.empty()) {
    unpack_log(vault, backup, {vault, piece}, folder);
    return unpack_pages(vault, backup, folder, shards);
  }
  check_data_files(vault, backup, folder.dir);
  if (folder.keeping != pages::Keeping::kEverything) {
    keep_only_shards(folder, shards);
  }
}

}  // namespace baton::cli
