// One node's dealings with etcd: founding the cluster, staying enrolled in it, and learning of the
// other members. Not thread-safe.
//
// Invariant: an empty etcd is no sign of a new cluster, since it may have lost an old one. A
// cluster is founded only once every first voter has come with a new folder, and no node has come
// with data.
#pragma once

#include <cstdint>

#include "cluster/folder.h"
#include "cluster/peers.h"
#include "cluster/registry.h"
#include "cluster/roster.h"
#include "cluster/settings.h"

namespace baton::cluster {

class Membership {
 public:
  Membership(const Settings& settings, Folder& folder, Peers& peers);

  // Throws RegistryError if a later call may work, and SqlError if the node must stop.
  RegistryState consult(const RegistryRequest& request, bool hurry);

 private:
  void require_same_cluster(const RegistryContents& contents);
  void enrol();
  void stay_enrolled(const RegistryContents& contents);
  RegistryContents found_if_agreed(RegistryContents contents);

  const Names first_voters_;
  Folder& folder_;
  Peers& peers_;
  Registry registry_;
  Roster roster_;
  std::uint64_t enrolled_at_ = 0;  // A revision.
};

}  // namespace baton::cluster
