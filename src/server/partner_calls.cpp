#include "server/partner_calls.h"

#include <algorithm>

#include "cluster/etcd/partner_watch.h"
#include "cluster/protocol/protocol.h"

namespace baton::server {

using cluster::NodeStatus;
using cluster::Record;
using cluster::RegistryContents;

namespace {

Config config_abroad(Config config, const Record& own) {
  partner_in(config, own);
  config.cluster = settings_abroad(own.region, *config.cluster);
  return config;
}

}  // namespace

const cluster::Partner& partner_in(const Config& config, const Record& record) {
  if (record.region.partner.name.empty()) {
    throw refusal("cluster \"{}\" is no standby, and has none", config.cluster->name);
  }
  return record.region.partner;
}

Abroad::Abroad(const Config& home, const Record& own)
    : own_(own.region), config_(config_abroad(home, own)), registry_(*config_.cluster) {}

RegistryContents Abroad::read() {
  RegistryContents contents = registry_.read();
  if (contents.cluster_id.empty() || !contents.objector.empty()) {
    throw cluster::RegistryError("its etcd has no record of it, or an old one");
  }
  if (!names(own_, {.name = name(), .id = contents.cluster_id})) {
    throw cluster::RegistryError("its etcd has another cluster of that name");
  }
  return contents;
}

std::optional<RegistryContents> Abroad::try_read() try {
  return read();
} catch (const cluster::RegistryError&) {
  return std::nullopt;
}

void swap_record(const Config& config, const Record& last, const Record& next,
                 std::optional<cluster::Tip> note) {
  require_current_record(
      config, registry_of(config).perform({.revision = last.revision, .record = next, .note = note},
                                          last.generation));
}

void require_current_record(const Config& config, const RegistryContents& contents,
                            const std::vector<NodeStatus>& nodes) {
  if (!contents.objector.empty() || std::ranges::any_of(nodes, &NodeStatus::record_went_back)) {
    throw refusal("in {}, {}", config.cluster->name, cluster::kRecordWentBack);
  }
}

std::vector<NodeStatus> ask_all(const Config& config, const RegistryContents& contents) {
  return cluster::ask_each(members_of(contents),
                           [&](const cluster::Member& node) { return status_of(config, node); });
}

}  // namespace baton::server
