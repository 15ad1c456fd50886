// Up to release 0.3.0, a backup was the files of a data folder.
#pragma once

#include <filesystem>

#include "server/backup/vault.h"

namespace baton::cli {

// Copies them too, unless `target` is empty. Throws SqlError if one is missing or damaged.
void check_data_files(const server::Vault& vault, const server::BackupManifest& backup,
                      const std::filesystem::path& target);

}  // namespace baton::cli
