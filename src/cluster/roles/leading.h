// The steward's work as a primary: starting its epoch, promoting the store, and keeping track of
// the replicas' leases.
#pragma once

#include "cluster/peers/peers.h"
#include "cluster/roles/desk.h"
#include "cluster/roles/store_keeper.h"

namespace baton::cluster {

class Leading {
 public:
  Leading(Desk& desk, StoreKeeper& keeper, Peers& peers)
      : desk_(desk), keeper_(keeper), peers_(peers) {}

  // On the steward's thread, until the duty ends.
  void lead(const Duty& duty);

  void note_record(const Record& record) REQUIRES_DESK;
  void add_facts(Facts& facts) const REQUIRES_DESK;

 private:
  Desk& desk_;
  StoreKeeper& keeper_;
  Peers& peers_;

  Epoch vouched_epoch_ GUARDED_BY_DESK{};  // Its election rests on an operator's word.
  std::uint64_t id_lead_ GUARDED_BY_DESK = 0;
  ClusterVersion version_ GUARDED_BY_DESK{};
  Names lapsed_;  // The steward's thread alone writes it, under the desk's lock.
};

}  // namespace baton::cluster
