// Shows that a publisher still has the history that a table was copied from. One whose disk has
// been put back uses the same positions again, so they show nothing. The witness is a logical
// message that the subscriber leaves in the publisher's log, just after the copy's snapshot. Where
// it cannot, it keeps a fingerprint of the log just before, and failing that of the server's start.
#pragma once

#include "stream/remote_slot.h"

namespace baton::stream {

// A disk is not put back under a running server.
std::string start_time_of(Publisher& publisher);

// Returns its position, or zero if the publisher takes no message, as a replica does not.
Lsn leave_witness(Publisher& publisher, const catalog::Subscription& subscription);

// Of the log that ends there. It is odd, or zero if the publisher gives none, as release 0.4.0 does
// not.
std::uint64_t fingerprint_of_log(const Publisher& publisher, Lsn end);
// It is even, and not zero.
std::uint64_t fingerprint_of_start(const std::string& start_time);

enum class Witness : std::uint8_t {
  kFound,
  kOutOfReach,  // The slot cannot be read that far, which its stream will then explain.
  kUnknown,     // The publisher has restarted, and gives nothing to tell its histories apart.
};

// For a slot that is free, and was before `copied`. Throws LostCommits if the witness is gone.
Witness find_witness(Publisher& publisher, const catalog::Subscription& subscription, Lsn copied,
                     const TableHistory& history);

}  // namespace baton::stream
