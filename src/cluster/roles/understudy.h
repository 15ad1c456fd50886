// Keeps a synchronous replica's cache filled with what its primary uses, so that it can take over
// at the full rate. Replay reads no leaves, so one that runs no queries would otherwise have none.
// Thread-safe. Safety depends on none of this.
#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "cluster/roles/role_state.h"
#include "cluster/roles/store_keeper.h"
#include "io/background.h"

namespace baton::cluster {

class Understudy {
 public:
  Understudy(RoleState& role_state, StoreKeeper& keeper, Door& door, Peers& peers);

  // The primary's end: takes the number of a stretch (pages/hot_pages.h) and sends its list, or
  // nothing if the store is closed. Blocks the thread.
  void answer_about_hot_pages(replication::Channel& channel);
  // From a fiber, before a switchover. Reads all the primary's hot pages at once, and meanwhile
  // keeps answering with how many it has read. The last answer is a null.
  void warm_up(replication::Channel& channel);

 private:
  void run(const std::stop_token& stop);
  // The primary, or empty unless this node is a voter that follows it and answers queries.
  std::string primary_to_study();
  bool runs_queries();
  void sweep(const std::string& primary, std::uint64_t request, const std::stop_token& stop);

  RoleState& role_state_;
  StoreKeeper& keeper_;
  Door& door_;
  Peers& peers_;
  std::atomic<std::uint64_t> requested_ = 0;  // Calls of warm_up().
  std::atomic<std::uint64_t> served_ = 0;
  std::atomic<std::uint64_t> pages_read_ = 0;  // In the last sweep.
  io::Doorbell doorbell_;

  // Used by thread_ alone.
  std::uint64_t clients_requests_ = 0;
  Deadline clients_counted_{};
  Duration time_listing_{};  // In the last sweep.

  std::jthread thread_;
};

}  // namespace baton::cluster
