// The role runner's work as a primary: starting its epoch, promoting the store, and keeping track
// of the replicas' leases.
#pragma once

#include "cluster/peers/peers.h"
#include "cluster/roles/role_state.h"
#include "cluster/roles/store_keeper.h"

namespace baton::cluster {

class Leading {
 public:
  Leading(RoleState& role_state, StoreKeeper& keeper, Peers& peers)
      : role_state_(role_state), keeper_(keeper), peers_(peers) {}

  // On the role runner's thread, until the duty ends.
  void lead(const Duty& duty);

  void note_record(const Record& record) REQUIRES_ROLE_LOCK;
  void add_facts(Facts& facts) const REQUIRES_ROLE_LOCK;

 private:
  RoleState& role_state_;
  StoreKeeper& keeper_;
  Peers& peers_;

  Epoch vouched_epoch_ GUARDED_BY_ROLE_LOCK{};  // Its election rests on an operator's word.
  Record record_ GUARDED_BY_ROLE_LOCK;
  Names lapsed_;  // The role runner's thread alone writes it, under the role lock.
};

}  // namespace baton::cluster
