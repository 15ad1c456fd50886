// Where an epoch that this log never met may have parted from it.
//
// An election without a trusted majority may open on disks that went back, and nobody can tell.
// Say that the log had reached 900, and epoch 2 opens at 500. `baton recover` later brings back a
// replica that has the 900 and never met epoch 2. Clients know positions from 500 on in two
// meanings, so the recovery must refuse them. That 500 is in no log that is left, so the election
// puts it in the record.
#pragma once

#include <vector>

#include "cluster/protocol/types.h"
#include "log/history.h"

namespace baton::cluster {

// Adds one, unless it is there. The list stays short: its oldest two merge into one that covers
// both.
void add_unproven_start(std::vector<UnprovenStart>& starts, UnprovenStart start);

// The lowest position from which an epoch between the log's last and the record's own may have
// written other log, or kNeverParted. `version` is the log's.
Lsn unmet_parting(const Record& record, const log::History& log, ClusterVersion version);

}  // namespace baton::cluster
