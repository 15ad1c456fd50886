// Asks every member what it holds, for `baton recover`.
//
// Invariant: a member is left out only if it has never answered this command, and either nothing
// listens at its address or it has been silent for 20 s. A new record ends the nodes that were
// serving, so until the cluster opens with it, a closed port gets that long too.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/recovery/known_past.h"
#include "server/config.h"
#include "server/partner_calls.h"

namespace baton::server {

class Hearing {
 public:
  Hearing(const Config& config, std::string cluster_id, std::string prefix = "")
      : config_(config), cluster_id_(std::move(cluster_id)), prefix_(std::move(prefix)) {}

  // Of every running node, once each has opened its log. Throws SqlError, naming the node, if one
  // that has answered cannot be heard out.
  std::vector<cluster::KnownPast> hear_all();
  // Tells the operator whom the last hear_all() left out.
  void name_those_down() const;

 private:
  struct Testimony;

  Testimony hear(const cluster::Member& member, Deadline patience) const;
  bool is_awaited(const std::string& name, const Testimony& testimony, bool may_return,
                  Deadline patience);

  const Config& config_;
  const std::string cluster_id_;
  const std::string prefix_;  // Of its nodes' names, for the operator.
  std::set<std::string> answered_;
  std::set<std::string> announced_;   // As being waited for.
  std::set<std::string> waited_out_;  // Nobody is waited for twice.
  cluster::Names down_;
};

// The same of a region's standby, whose nodes go by their names abroad. It has none if there is no
// standby, or if that cannot be asked, which the operator is told.
class StandbyHearing {
 public:
  StandbyHearing(const Config& home, const cluster::Record& own);

  void hear_all(std::vector<cluster::KnownPast>& nodes,
                std::map<std::string, cluster::Member>* members = nullptr);
  void name_those_down() const;

 private:
  std::optional<Abroad> abroad_;
  std::optional<Hearing> hearing_;
};

}  // namespace baton::server
