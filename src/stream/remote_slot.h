// A subscription's slot on its publisher.
#pragma once

#include "stream/progress.h"
#include "stream/publisher.h"

namespace baton::stream {

// Returns the progress of a subscription that starts there.
Progress create_remote_slot(Publisher& publisher, const catalog::Subscription& subscription);
// Waits a few seconds for its consumer to leave. False if there was no such slot.
bool drop_remote_slot(Publisher& publisher, const std::string& slot);

Lsn current_position(Publisher& publisher);

// Throws 55000 unless the slot would give every change that the subscriber lacks, and the publisher
// has every one that the subscriber has: it may be another server, or have failed over to a standby
// that was behind. Brings `progress` and `starts` up to date with its history.
void require_continuity(Publisher& publisher, const catalog::Subscription& subscription,
                        Progress& progress, TableStarts& starts);

void start_stream(Publisher& publisher, const catalog::Subscription& subscription, Lsn applied);

// The snapshot can be imported until the connection's next command, which should drop the slot.
struct SnapshotSlot {
  std::string name;
  Lsn position{};  // The snapshot has exactly the transactions whose commits start before this.
  std::string snapshot;
};
SnapshotSlot create_snapshot_slot(Publisher& publisher);

}  // namespace baton::stream
