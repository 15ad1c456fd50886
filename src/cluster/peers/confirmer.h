// Asks a primary's voters whether they are still in its epoch, for the replies that wait at its
// ReadLease. Each voter has a thread and a connection, so a slow one delays nobody, and neither
// end touches a disk.
//
//   voter: who it is    then, for as long as the epoch is its own:   primary: empty    voter: empty
#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "cluster/peers/peers.h"
#include "txn/read_lease.h"

namespace baton::cluster {

class Confirmer {
 public:
  // `counted` gives the voters whose word counts at that moment.
  Confirmer(txn::ReadLease& lease, Peers& peers, Epoch epoch, std::function<Names()> counted);
  ~Confirmer();

 private:
  void run(std::size_t seat, const std::stop_token& stop);
  void ask(std::size_t seat, const std::stop_token& stop);
  std::string voter_in(std::size_t seat) const;

  txn::ReadLease& lease_;
  Peers& peers_;
  const Epoch epoch_;
  const std::function<Names()> counted_;
  std::vector<std::jthread> threads_;
};

// The voter's end. Returns once `in_epoch` is false.
void confirm_primary(replication::Channel& channel, const Peers& peers,
                     const std::function<bool()>& in_epoch);

}  // namespace baton::cluster
