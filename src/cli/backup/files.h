// Checking a backup, and making a data folder of it.
#pragma once

#include <filesystem>

#include "server/backup/page_layers.h"

namespace baton::cli {

// Each throws SqlError if any of it is missing or damaged, or if its log is of another history than
// that piece of the archive.
void check_backup(const server::Vault& vault, server::BackupChecker& checker,
                  const server::BackupManifest& backup, std::optional<server::PieceName> piece);

// The folder then holds it durably, with the pages of those shards.
void unpack_backup(const server::Vault& vault, const server::BackupManifest& backup,
                   std::optional<server::PieceName> piece, pages::StorageOptions folder,
                   pages::ShardSet shards);

// How many parts a command reads or writes at once.
std::size_t backup_jobs();

}  // namespace baton::cli
