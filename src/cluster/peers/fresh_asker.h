// Carries a replica's questions for txn::FreshReads to the primary, one at a time, over a
// connection that lasts while there are any.
//
//   replica: empty    primary: a position's number, or nothing if it cannot tell
#pragma once

#include <functional>
#include <string>
#include <thread>

#include "cluster/peers/peers.h"
#include "txn/fresh_reads.h"

namespace baton::cluster {

class FreshAsker {
 public:
  // `primary` gives the name of the node that this one follows, if any.
  FreshAsker(txn::FreshReads& reads, Peers& peers, std::function<std::string()> primary);

 private:
  void run(const std::stop_token& stop);
  // From that round on, until the questions end, the primary cannot answer one, or this node
  // follows another.
  void ask(txn::FreshReads::Round round, const std::stop_token& stop);

  txn::FreshReads& reads_;
  Peers& peers_;
  const std::function<std::string()> primary_;
  std::jthread thread_;
};

// The primary's end. `tell` is given the time by which to answer.
void answer_fresh_reads(replication::Channel& channel,
                        const std::function<std::optional<Lsn>(Deadline)>& tell);

}  // namespace baton::cluster
