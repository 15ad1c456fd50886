// Keeps one node's store, and carries out the protocol's orders on it: following a primary,
// leading, and opening or closing the door to clients. Thread-safe.
//
// Slow work, such as opening, copying and promoting the store, runs on the role runner's own
// thread, so that the protocol keeps talking meanwhile.
#pragma once

#include <functional>
#include <string>
#include <thread>

#include "cluster/recovery/fresh_start.h"
#include "cluster/recovery/memory.h"
#include "cluster/roles/following.h"
#include "cluster/roles/leading.h"
#include "cluster/roles/role_state.h"
#include "cluster/roles/store_keeper.h"
#include "cluster/roles/understudy.h"

namespace baton::cluster {

class RoleRunner {
 public:
  struct Callbacks {
    std::function<void()> facts_changed;
    std::function<void(const std::string&)> failed;  // The node cannot go on.
  };

  // Touches the data folder only once it has orders.
  RoleRunner(txn::StoreOptions options, Folder& folder, Memory& memory, ReceiptBook& receipts,
             Door& door, Peers& peers, PageService& pages, Callbacks callbacks);
  ~RoleRunner();

  // Spares a follower's next start its replay. Waits for a bounded time, while the node serves on.
  void take_last_checkpoint();
  // Ends every session and stream, and closes the store.
  void stop();

  Facts facts();
  // `obstacle` is what clients are told if they are refused.
  void obey(const Orders& orders, const Record& record, const std::string& obstacle);
  // Fills in whatever concerns the store, given the role.
  void describe(NodeStatus& status);

  // All that concerns the log.
  KnownPast tell_past();
  Inventory take_inventory() { return fresh_start_.take_inventory(); }

  Understudy& understudy() { return understudy_; }

  // Empty unless this node leads.
  Door::Replicas replicas() { return keeper_.replicas(); }

  // Serves a follower for as long as this node leads or relays in `epoch`, which may be not at all.
  void feed(const Member& follower, Epoch epoch, replication::Channel& channel);
  void lend_if_readable(replication::Channel& channel) { keeper_.lend_if_readable(channel); }
  void donate(replication::Channel& channel);
  // Returns at once. Throws SqlError if this node leads, or hears from a primary.
  void fetch_from(const std::string& donor, bool may_copy);
  // Whether an operator vouches for the voters that run (probation.h). It does not wait.
  void set_vouched(bool vouched) { keeper_.set_vouched(vouched); }
  void send_backup(replication::Channel& channel) { keeper_.send_backup(channel); }
  void answer_about_slot(replication::Channel& channel) { keeper_.answer_about_slot(channel); }
  void answer_about_snapshot(replication::Channel& channel) {
    keeper_.answer_about_snapshot(channel);
  }
  void answer_fresh_reads(replication::Channel& channel) { keeper_.answer_fresh_reads(channel); }
  void answer_about_log(replication::Channel& channel) { keeper_.answer_about_log(channel); }

 private:
  void run();
  void check_against_receipt();

  const std::string name_;
  const bool can_be_copied_;
  const bool folder_was_new_;
  Memory& memory_;
  ReceiptBook& receipts_;
  const std::function<void(const std::string&)> failed_;
  RoleState role_state_;
  Record record_ GUARDED_BY_ROLE_LOCK;
  StoreKeeper keeper_;
  Following following_;
  Leading leading_;
  FreshStart fresh_start_;
  Understudy understudy_;
  std::jthread thread_;
};

}  // namespace baton::cluster
