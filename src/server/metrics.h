// A node's state in Prometheus's text format. It is gathered when it is asked for.
#pragma once

#include <ctime>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cluster/status.h"
#include "pgwire/traffic.h"
#include "txn/kept_snapshots.h"
#include "txn/slot_table.h"

namespace baton::server {

struct Readings {
  cluster::NodeStatus status;
  pgwire::Traffic::Totals traffic;
  std::filesystem::path data_dir;
  std::optional<std::time_t> certificate_expiry;
  std::vector<txn::Slot> slots;
  std::size_t stopped_subscriptions = 0;
  std::vector<txn::KeptStatus> kept_snapshots;
};

std::string format_metrics(const Readings& readings);

}  // namespace baton::server
