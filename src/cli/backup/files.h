// Checking a backup, and making a data folder of it.
#pragma once

#include <filesystem>

#include "server/backup/vault.h"

namespace baton::cli {

// Throws SqlError if any of it is missing or damaged. Unless `target` is empty, that folder then
// holds it durably.
void check_backup(const server::Vault& vault, const server::BackupManifest& backup,
                  const std::filesystem::path& target = {});

}  // namespace baton::cli
