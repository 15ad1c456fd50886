#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "cluster/protocol/types.h"
#include "replication/secret.h"
#include "runtime/tls.h"

namespace baton::cluster {

// A follower that is told to stop first takes a checkpoint, for at most this long.
inline constexpr Duration kLongestLastCheckpoint = std::chrono::seconds(25);

inline constexpr std::chrono::seconds kDefaultStandbyLease{10};

// The same on every node of one cluster.
struct Settings {
  std::string name;
  replication::Secret secret;
  std::vector<std::string> etcd;  // Such as "http://127.0.0.1:2379".
  // Two or three node names, the first primary first. Only read when the cluster is created.
  std::vector<std::string> first_voters;
  // Of each shard, on page servers, which let the data outgrow a machine. Zero has every node store
  // every page, since a miss to a local disk costs less than a round trip. Set it, before the first
  // start, if the data will not fit on one machine's disks (journal/page-servers.md).
  unsigned page_copies = 0;
  runtime::TlsFiles etcd_tls;  // For https endpoints. Unlike the rest, these are each node's own.
  // A cluster that is created with this is that one's standby. Later only the addresses count.
  Partner standby_of;
  // Only read then too. With it, a region that is cut off surely stops before a forced promotion
  // ends. The price is that the region in charge stops whenever it cannot reach the other for this
  // long. Zero is for those to whom that is worse than two writers (journal/standby-region.md).
  std::chrono::milliseconds standby_lease{};

  Region first_region() const {
    return {.part = standby_of.name.empty() ? Part::kInCharge : Part::kStandby,
            .partner = standby_of,
            .lease_ms = static_cast<std::uint64_t>(standby_lease.count())};
  }
};

}  // namespace baton::cluster
