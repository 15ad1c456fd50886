// Keeps one node's store, and carries out the protocol's orders on it: following a primary,
// leading, and opening or closing the door to clients. Thread-safe.
//
// Slow work, such as opening, copying and promoting the store, runs on the steward's own thread, so
// that the protocol keeps talking meanwhile.
//
// Damaged log is mended from a voter, so that the node goes on working. A node that can be copied
// is then replaced all the same, once the primary can spare it, since its disk may have changed
// more. A folder that does not open counts as an empty disk. A page server gives its folder up only
// while it can see its shards on other servers.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "cluster/door.h"
#include "cluster/folder.h"
#include "cluster/page_service.h"
#include "cluster/peers.h"
#include "cluster/protocol/types.h"
#include "cluster/status.h"
#include "replication/feed.h"
#include "replication/follower.h"
#include "txn/store.h"

namespace baton::cluster {

class Steward {
 public:
  struct Callbacks {
    std::function<void()> facts_changed;
    std::function<void(const std::string&)> failed;  // The node cannot go on.
  };

  // Touches the data folder only once it has orders.
  Steward(txn::StoreOptions options, Folder& folder, Door& door, Peers& peers, PageService& pages,
          Callbacks callbacks);
  ~Steward();

  // Ends every session and stream, and closes the store.
  void stop();

  Facts facts();
  // `obstacle` is what clients are told if they are refused.
  void obey(const Orders& orders, const Record& record, const std::string& obstacle);
  // Fills in whatever concerns the store, given the role.
  void describe(NodeStatus& status);

  // Empty unless this node leads.
  Door::Replicas replicas();

  // Serves a follower for as long as this node leads or relays in `epoch`, which may be not at all.
  void feed(const Member& follower, Epoch epoch, replication::Channel& channel);
  void send_backup(replication::Channel& channel);
  void answer_about_slot(replication::Channel& channel);
  void answer_about_log(replication::Channel& channel);

 private:
  void run();
  bool superseded(const Duty& duty) const;
  bool wait_for_change(const Duty& duty, Duration longest);
  void update(const std::function<void()>& change);

  void note_damage();
  std::string mend_log(Lsn from, const log::History& history);
  std::string ask_primary_about_slot(const std::string& request);
  void open_store();
  void close_store();
  void lead(const Duty& duty);
  void follow(const Duty& duty);
  // Returns how long to wait before asking the primary again.
  bool copying_is_quicker(const replication::Answer& place);
  Duration follow_once(const Duty& duty);
  void call(const Duty& duty, const Member& peer,
            const std::function<void(replication::Channel&)>& converse);
  void take_log(replication::Channel& channel, const std::string& from, replication::Answer answer,
                replication::Answer place);
  void stop_relaying();

  txn::StoreOptions options_;
  Folder& folder_;
  const bool folder_was_new_;
  Door& door_;
  Peers& peers_;
  PageService& pages_;
  const Callbacks callbacks_;

  // Held by calls that may wait for the store and so must not hold mutex_. The store outlives that.
  std::mutex describing_;

  // Guards what follows. The steward's thread may read without it whatever it alone writes.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Orders> orders_;
  bool stopping_ = false;
  // In effect. Until the store has opened it is one that is never ordered, or the node would vote
  // with an empty log.
  Duty duty_;
  std::unique_ptr<txn::Store> store_;
  std::unique_ptr<replication::Follower> follower_;
  std::shared_ptr<replication::Feed> feed_;
  std::shared_ptr<replication::Relay> relay_;  // Once duty_'s primary has accepted the log.
  replication::Channel* upstream_ = nullptr;
  std::string upstream_name_;  // While it takes log.
  Names voters_;
  Epoch vouched_epoch_{};  // Its election rests on an operator's word.
  std::optional<Lsn> readable_at_;
  bool readable_ = false;
  bool trusted_ = false;
  bool connected_ = false;
  bool asks_for_copy_ = false;
  bool keeps_only_copy_ = false;  // It has been told to copy, and may not.
  std::string open_failure_;
  bool open_ = false;
  Names lapsed_;
  std::optional<std::string> refusal_ = "";  // Nothing while the door is open.

  std::jthread thread_;
};

}  // namespace baton::cluster
