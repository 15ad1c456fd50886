// Reads backups and their log through. It takes no lock, so that it holds up no backup and needs no
// right to write. What is pruned or replaced meanwhile is passed over, and is not taken for damage.
#pragma once

#include "server/backup/vault.h"

namespace baton::cli {

// From the first backup that ends there or later. Throws SqlError at the first thing that is wrong.
void verify_from(const server::Vault& vault, Lsn oldest);

}  // namespace baton::cli
