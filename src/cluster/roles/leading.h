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

  // These require the desk's lock.
  void note_record(const Record& record);
  void add_facts(Facts& facts) const;

 private:
  Desk& desk_;
  StoreKeeper& keeper_;
  Peers& peers_;

  // Guarded by the desk's lock.
  Epoch vouched_epoch_{};  // Its election rests on an operator's word.
  std::uint64_t id_lead_ = 0;
  Names lapsed_;
};

}  // namespace baton::cluster
