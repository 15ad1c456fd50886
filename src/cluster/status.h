// What a node says about itself.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/release.h"
#include "txn/store.h"

namespace baton::cluster {

// A session's snapshot, or a replica's lease, that keeps old versions.
struct HolderStatus {
  std::string owner;
  TxnId xmin{};
  std::int64_t age_ms = 0;
  std::uint64_t retained_bytes = 0;
};

struct NodeStatus {
  std::string name;
  std::string role = "down";  // Or "primary", "sync", "replica" or "pages".
  std::string host;
  std::uint16_t port = 0;  // For SQL.
  int pid = 0;
  bool trusted = false;  // It has caught up since it started, so it counts in an election.
  bool serving = false;  // It answers SQL, and as a primary takes writes; or it lends pages.
  std::string detail;    // Why it is down or not serving.
  std::string upstream;  // The node that it is taking log from, if any.
  bool current = false;  // Log from a working primary is arriving, and is being replayed.
  // Why the primary's loss would not be followed by a failover, if this node knows of a reason.
  std::string unprotected;
  bool record_went_back = false;  // The one in etcd is older than what this node knows.
  bool stranded = false;          // Its history has parted from the cluster's.
  bool refuses_writes = false;    // For lack of room, though it is the primary.
  bool warming = false;           // It is reading the pages that it had in use before it started.
  bool cleared = false;           // Its pages are known to lack no log (recovery/probation.h).
  Epoch epoch{};
  Lsn appended{};
  Lsn durable{};
  Lsn saved{};
  Lsn published{};
  std::vector<HolderStatus> holders;  // Oldest first.
  std::uint64_t retained_bytes = 0;
  std::uint64_t cleanup_bytes = 0;  // Of old versions that no snapshot needs.
  std::uint64_t transactions = 0;   // The cluster's writers so far, as this node's snapshots see.
  std::uint64_t connections = 0;
  std::uint64_t requests = 0;  // Answered since the node started.
  std::map<std::string, std::uint64_t> counters;
  std::uint64_t damaged_pages = 0;  // That are yet to be repaired.
  std::vector<unsigned> shards;     // That a page server holds.
  unsigned shards_to_copy = 0;

  // Adds to `detail`.
  void mention(bool applies, std::string_view what) {
    if (applies) {
      detail.append(detail.empty() ? "" : "; ").append(what);
    }
  }
  std::uint64_t archive_backlog_bytes = 0;  // Saved log that is yet to be archived.
  bool archive_broken = false;
  Lsn archived{};  // The number that the archive has surely reached, by its slot.
  std::string zone;
  std::string release;
  ClusterVersion cluster_version{};
  ClusterVersion newest_version{};      // That its release works in.
  bool borrows = false;                 // It is a replica with neither pages nor log on its disk.
  std::string partner;                  // The cluster in the other region, if any.
  bool is_standby = false;              // Of that one.
  bool hears_partner = false;           // Its etcd has just answered this node.
  std::uint64_t standby_lag_bytes = 0;  // On a primary: saved log that its standby lacks.
  std::int64_t last_commit_time = 0;    // As in txn::Store.
  std::uint64_t losses = 0;             // That its sequences have skipped for.
};

// The first fills in the positions and counters. The second reads pages.
void describe_store(txn::Store& store, NodeStatus& status);
void describe_horizon(txn::Store& store, NodeStatus& status,
                      txn::Store::Count count = txn::Store::Count::kFromPages);

// One key for each field, under the field's name. Positions are numbers.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HolderStatus, owner, xmin, age_ms, retained_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    NodeStatus, name, role, host, port, pid, trusted, serving, detail, upstream, current,
    unprotected, record_went_back, epoch, appended, durable, saved, published, holders,
    retained_bytes, cleanup_bytes, transactions, connections, requests, counters, damaged_pages,
    shards, shards_to_copy, archive_backlog_bytes, archive_broken, archived, zone, release,
    cluster_version, newest_version, stranded, refuses_writes, cleared, warming, borrows, partner,
    is_standby, hears_partner, standby_lag_bytes, last_commit_time, losses)

}  // namespace baton::cluster
