// A backup's data files, as opaque bytes, several at a time.
#pragma once

#include <filesystem>
#include <vector>

#include "server/backup/vault.h"

namespace baton::cli {

std::vector<server::BackupFile> list_backup_files(const std::filesystem::path& folder);

// Throws SqlError if one of them is not as listed. Copies them durably, unless `target` is empty.
void check_backup_files(const std::filesystem::path& folder,
                        const std::vector<server::BackupFile>& files,
                        const std::filesystem::path& target = {});

}  // namespace baton::cli
