// What a node can say about the cluster's past, with or without etcd: the newest record that it has
// seen, and the log that it holds.
#pragma once

#include <string>
#include <vector>

#include "cluster/etcd/registry.h"
#include "cluster/json.h"
#include "cluster/protocol/inquiry.h"
#include "cluster/recovery/shut_folder.h"
#include "log/history.h"
#include "replication/secret.h"

namespace baton::cluster {

struct KnownPast {
  std::string name;
  std::string cluster_id;
  Record record;
  bool opening = false;   // Its log is not known yet, but for what `shut` says.
  bool fetching = false;  // It is busy with a rescue.
  log::History history;
  Lsn saved = log::kLogStart;
  ShutFolder shut;  // The two above are only of log that it can use.
  Lsn oldest_log{};

  Tip tip() const { return {history.last_epoch(), history.end}; }
  Tip saved_tip() const { return {history.epoch_at(saved), saved}; }
  // Whether it has saved log that `log` lacks, and that no operator has given up since.
  bool goes_beyond(const log::History& log) const;
  // Whether it has log that `log` lacks, that may have been saved, and that an operator gave up.
  bool was_given_up_by(const log::History& log) const;

  bool is_shut() const { return shut.state != ShutFolder::State::kNone; }
  // With the log that is on its disk, whether or not its folder opens.
  KnownPast on_disk() const;
  // Whether its folder is shut, and may have a commit that `log` lacks.
  bool may_hide_more_than(const log::History& log) const;
  bool is_of(const Member& member, const std::string& cluster) const {
    return name == member.name && (cluster_id == cluster || cluster_id.empty());
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(KnownPast, name, cluster_id, record, opening,
                                                fetching, history, saved, shut, oldest_log)

// Asks many at once. Leaves out those that do not answer in time, or belong to another cluster.
std::vector<KnownPast> canvass(const std::vector<Member>& members, const std::string& cluster_id,
                               const replication::Secret& secret);

// Those whose logs are of a turn that the last forced promotion gave up, while another has its log.
// Their epochs may be the higher, since both regions skip some at random.
Names given_up_by(const Record& record, const std::vector<KnownPast>& nodes);

Findings findings_of(const std::vector<KnownPast>& known_pasts, std::size_t asked);

}  // namespace baton::cluster
