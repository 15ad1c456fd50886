#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/thread_mutex.h"
#include "replication/messages.h"
#include "txn/store.h"

namespace baton::replication {

inline constexpr Duration kLeaseLength = std::chrono::seconds(60);
// While writes are refused for lack of room, a replica that has replayed nothing for this long
// holds no versions. It would otherwise keep every table that is dropped to make room. The same
// goes for one that has been out of room itself for the length of a lease.
inline constexpr Duration kLongestStall = std::chrono::seconds(10);

// The old versions that a primary keeps for each replica's queries, through a disconnection or a
// change of parent. Safety does not depend on them. For as long, chores also respect that
// replica's room. Thread-safe.
class Leases {
 public:
  explicit Leases(txn::Store& store) : store_(store) {}

  // Keeps everything that is still here, for a replica that has yet to report.
  void reserve(const std::string& replica, Deadline now);
  // Returns where the floor is now held for it: at its xmin, unless it had already passed that.
  // Ignores a standing that a newer one has overtaken, whose xmin may leave out an imported pin.
  std::optional<TxnId> renew(const Standing& standing, Deadline now);
  // For a replica that is waiting for a place, and so cannot report.
  void extend(const std::string& replica, Deadline now);
  // For time in which this node could not have heard from anyone.
  void postpone(Duration by, Deadline now);
  void expire(Deadline now);
  bool has(const std::string& replica);

 private:
  struct Lease {
    Deadline until;
    StandingOrder stamp;
    Lsn replayed{};
    Deadline replay_moved{};  // Or had nothing to do.
    std::uint64_t room = UINT64_MAX;
  };

  txn::Store& store_;
  ThreadMutex mutex_;
  std::map<std::string, Lease> leases_ GUARDED_BY_LOCK(mutex_);
  std::uint64_t least_room_ GUARDED_BY_LOCK(mutex_) = UINT64_MAX;  // It rises only in expire().
};

}  // namespace baton::replication
