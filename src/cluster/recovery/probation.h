// Release 0.4.0 could leave a folder whose pages lack a stretch of its log, with every checksum
// sound. A folder that may be such a one is on probation until its pages have been compared with
// the voters'. Its log is sound, so it follows and votes meanwhile. Thread-safe.
//
// Invariant: a store on probation answers no query, and logs nothing but the start of an epoch.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <thread>

#include "cluster/peers/peers.h"
#include "cluster/recovery/memory.h"
#include "cluster/roles/page_service.h"
#include "paging/comparison.h"

namespace baton::cluster {

// Only the winner of an epoch that never opened could skip log. `known` is the last epoch that the
// folder had heard of.
bool has_unopened_epoch(const log::History& history, Epoch known);

class Probation {
 public:
  struct Voters {
    Names all;
    std::string followed;
    bool leads = false;
  };
  struct Callbacks {
    std::function<Voters()> list_voters;
    std::function<void()> disown;  // Ends the process, or throws SqlError.
  };

  Probation(Memory& memory, Peers& peers, PageService& pages, Callbacks callbacks);

  // These three are for the thread that opens and closes the store. `source` is the node that the
  // folder has just been copied from, if any.
  void attach(txn::Store& store, const std::string& source);
  void detach();
  void begin_again();  // Before a copy changes the folder.

  // While an operator vouches, a primary passes without the voters that do not run, if a majority
  // has the same pages. The word lapses as it does for an election.
  void set_vouched(bool vouched);

  void clear();
  bool is_over() const { return is_over_; }
  // Whether the store is proved to lack log, and waits only for a primary before it is disowned.
  bool has_failed() const { return has_failed_; }
  // In an operator's words.
  std::string progress() const;

 private:
  void examine(txn::Store& store, const std::string& source, const std::stop_token& stop);
  bool agrees_with_voters(txn::Store& store, const std::stop_token& stop);
  // Whether this node, or the one that it follows, has won its election.
  bool has_primary();
  paging::Likeness compare_with(const Member& voter, bool ends_at_difference, txn::Store& store,
                                const std::stop_token& stop);
  void show(std::string progress);

  Memory& memory_;
  Peers& peers_;
  PageService& pages_;
  const Callbacks callbacks_;
  std::atomic<bool> is_over_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<Deadline> vouched_until_{};
  // The thread's own, by voter.
  std::map<std::string, paging::Likeness> likenesses_;
  std::set<std::string> seen_cleared_;

  mutable ThreadMutex mutex_;
  std::string progress_ GUARDED_BY_LOCK(mutex_);
  std::jthread thread_;
};

}  // namespace baton::cluster
