// Before `baton recover` opens a cluster, a voter takes saved log that only another node has left.
//
//   voter: its history, and whether it would take a copy    donor: what it will send
//   then log, in messages that end with an empty one, or a folder's chunks, or nothing
#pragma once

#include "cluster/roles/store_keeper.h"
#include "replication/channel.h"
#include "txn/store.h"

namespace baton::cluster {

// Both throw runtime::NetworkError or SqlError. A page server's folder cannot be copied.
// `parted_at` is as in Folder.
void donate(txn::Store& store, bool can_be_copied, Lsn parted_at, replication::Channel& channel);
// On the role runner's thread. Changes nothing if this node may have saved log that the donor
// lacks, or has all of the donor's.
// `before_change` runs before the log or the folder is touched, with the donor's `parted_at`.
void receive_donation(StoreKeeper& keeper, const KnownPast& own, const std::string& donor,
                      bool may_copy, replication::Channel& channel,
                      const std::function<void(Lsn)>& before_change);

// Takes what donate() gives, for a node that keeps its trust and its sessions. So it never cuts or
// copies, and stops where the logs differ, before an unwanted record, or soon after `until`.
using IsUnwanted = std::function<bool(const log::Record&)>;
void extend_saved_log(log::Log& log, const IsUnwanted& is_unwanted, Deadline until,
                      replication::Channel& channel);

}  // namespace baton::cluster
