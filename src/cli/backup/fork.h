// Keeping a restored cluster apart from the others that have come from its vault.
//
// Each leaves a note there. The next takes an epoch that none has, since positions go by that, and
// has its transaction IDs and sequences skip past where theirs began.
#pragma once

#include <cstdint>

#include "server/backup/vault.h"
#include "txn/store.h"

namespace baton::cli {

// For a store that has replayed all that it is to keep. It only warns if no note can be left.
server::Fork begin_fork(const server::Vault& vault, std::uint64_t cluster, txn::Store& store);

}  // namespace baton::cli
