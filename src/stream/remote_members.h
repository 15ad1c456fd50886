// From where a subscription's publications send every change to their tables. A change is sent by
// the publications that had its table when it was written, which may be others than have it now.
#pragma once

#include <set>

#include "stream/remote_slot.h"

namespace baton::stream {

// The publisher's OIDs of the tables that they are known to have had, as they have them now, since
// before every change that the slot still holds. It may miss some.
std::set<std::uint64_t> tables_older_than_slot(Publisher& publisher,
                                               const catalog::Subscription& subscription);

// A transaction that commits later has written under publications at least as new as those that an
// earlier query saw. On PostgreSQL this waits for the open transactions, and takes a slot
// meanwhile.
Lsn position_after_earlier_writers(Publisher& publisher);

}  // namespace baton::stream
