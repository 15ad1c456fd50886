#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/ids.h"

namespace baton::sql {

// A row of baton_nodes: a member of the cluster, and where it takes SQL.
struct NodeRow {
  std::string name;
  std::string role;
  std::string host;
  std::uint16_t port = 0;
};

// The node that a replica is taking log from.
using Upstream = std::optional<std::string>;

// A row of pg_stat_replication: a replica that is reporting to this primary, through any relays.
struct ReplicaRow {
  std::string name;
  std::string host;
  std::string upstream;
  bool level = false;
  bool synchronous = false;
  TxnId xmin{};
  Lsn appended{};
  Lsn durable{};
  Lsn replayed{};
};

// The row of pg_stat_archiver: what this node's archiver has done. Times are timestamptz.
struct ArchiverRow {
  std::uint64_t pieces = 0;
  std::string last_piece;
  std::int64_t last_piece_time = 0;
  std::uint64_t failures = 0;
  std::int64_t last_failure_time = 0;
};

}  // namespace baton::sql
