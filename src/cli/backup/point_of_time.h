// Which point in the archived log a time stands for, by the rule in txn/commit_time.h.
#pragma once

#include <cstdint>

#include "base/error.h"
#include "cli/backup/archive.h"

namespace baton::cli {

// The position just before the commit that follows `time`. It reads the archive from a backup
// before that time to its end. Throws SqlError if the archive does not show one such point.
Lsn position_at(std::int64_t time, const server::Vault& vault, const Archive& archive);

SqlError no_backup_before(const server::Vault& vault);

}  // namespace baton::cli
