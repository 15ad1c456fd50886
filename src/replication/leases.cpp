#include "replication/leases.h"

#include <spdlog/spdlog.h>

#include "txn/retention.h"

namespace baton::replication {

void Leases::reserve(const std::string& replica, Deadline now) {
  const ThreadLock lock(mutex_);
  store_.hold_floor(replica, store_.floor());
  leases_[replica] = {.until = now + kLeaseLength};
}

std::optional<TxnId> Leases::renew(const Standing& standing, Deadline now) {
  const ThreadLock lock(mutex_);
  Lease& lease = leases_[standing.name];
  if (standing.stamp <= lease.stamp) {
    return std::nullopt;
  }
  lease.until = now + kLeaseLength;
  lease.stamp = standing.stamp;
  lease.room = standing.room_for_chores;
  if (lease.room < least_room_) {
    least_room_ = lease.room;
    txn::note_replicas_room(store_, least_room_);
  }
  if (std::exchange(lease.replayed, standing.replayed) != standing.replayed ||
      standing.replayed >= standing.appended) {
    lease.replay_moved = now;
  }
  const Duration stall = now - lease.replay_moved;
  const bool is_in_the_way = (stall > kLongestStall && store_.storage().room().refuses_writes()) ||
                             (stall > kLeaseLength && standing.out_of_room);
  // One that waits to be told where the floor is held must get a true answer.
  if (is_in_the_way && standing.ticket == 0) {
    store_.release_floor(standing.name);
    return store_.floor();
  }
  return store_.hold_floor(standing.name, standing.xmin) ? standing.xmin : store_.floor();
}

void Leases::extend(const std::string& replica, Deadline now) {
  const ThreadLock lock(mutex_);
  if (const auto found = leases_.find(replica); found != leases_.end()) {
    found->second.until = now + kLeaseLength;
  }
}

void Leases::postpone(Duration by, Deadline now) {
  const ThreadLock lock(mutex_);
  for (auto& [replica, lease] : leases_) {
    lease.until = std::min(lease.until + by, now + kLeaseLength);
  }
}

bool Leases::has(const std::string& replica) {
  const ThreadLock lock(mutex_);
  return leases_.contains(replica);
}

void Leases::expire(Deadline now) {
  const ThreadLock lock(mutex_);
  least_room_ = UINT64_MAX;
  for (auto next = leases_.begin(); next != leases_.end();) {
    auto& [replica, lease] = *next;
    if (now < lease.until) {
      least_room_ = std::min(least_room_, lease.room);
      ++next;
      continue;
    }
    spdlog::warn("{} has not reported for too long, so cleanup no longer waits for it", replica);
    store_.release_floor(replica);
    next = leases_.erase(next);
  }
  txn::note_replicas_room(store_, least_room_);
}

}  // namespace baton::replication
