// One node's dealings with etcd: founding the cluster, staying enrolled in it, and learning of the
// other members. Not thread-safe.
//
// Invariant: an empty etcd is no sign of a new cluster, since it may have lost an old one. A
// cluster is founded only once every first voter has come with a new folder, and no node has come
// with data, though those that are running have had time to.
#pragma once

#include <optional>
#include <string>

#include "cluster/etcd/password.h"
#include "cluster/etcd/registry.h"
#include "cluster/etcd/roster.h"
#include "cluster/folder.h"
#include "cluster/peers/peers.h"
#include "cluster/recovery/memory.h"
#include "cluster/recovery/receipt.h"
#include "cluster/settings.h"

namespace baton::cluster {

class Membership {
 public:
  Membership(const Settings& settings, Folder& folder, Memory& memory, Peers& peers,
             SharedPassword& password, ReceiptBook& receipts);

  // Throws RegistryError if a later call may work, and SqlError if the node must stop.
  RegistryState consult(const RegistryRequest& request, bool hurry);

 private:
  void require_same_cluster(const RegistryContents& contents);
  void require_fit_for_role(const Record& record) const;
  void take_name(const RegistryContents& contents);
  [[noreturn]] void yield_to(const Member& holder);
  void require_own_note(const RegistryState& state) const;
  RegistryState object_to(const RegistryContents& contents);
  void stay_enrolled(const RegistryContents& contents);
  void remember_members(const Names& voters);
  void bring_members_back();
  bool is_forgotten(const Member& member) const;
  void strike_forgotten_off(const RegistryContents& contents);
  RegistryContents found_if_agreed(RegistryContents contents);

  const Names first_voters_;
  const std::string standby_of_;
  Folder& folder_;
  Memory& memory_;
  Peers& peers_;
  SharedPassword& password_;
  ReceiptBook& receipts_;
  EtcdRegistry registry_;
  Roster roster_;
  std::vector<Member> voteless_ = memory_.at_start().voteless;
  Holders forgotten_ = memory_.at_start().forgotten;
  bool has_brought_members_back_ = false;  // Since etcd last had a working record.
  Serial serial_ = 0;                      // Once this process has held its name.
  std::string generation_;                 // Once it has joined.
  std::optional<Deadline> founding_at_;
  Tip noted_;  // The last that it may have written.
};

}  // namespace baton::cluster
