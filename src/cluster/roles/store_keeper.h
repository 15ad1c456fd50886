// A node's store from opening to closing, with all that must end before it closes: the clients'
// sessions, the streams to followers, and peers' requests.
//
// Damaged log is mended from a voter, so that the node goes on working. A node that can be copied
// is then replaced all the same, once the primary can spare it, since its disk may have changed
// more. Until then a checkpoint past the damage lets its folder open.
// A folder that does not open votes as an empty disk does, but still says what it holds.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <string>
#include <vector>

#include "cluster/door.h"
#include "cluster/folder.h"
#include "cluster/peers/fresh_asker.h"
#include "cluster/peers/peers.h"
#include "cluster/recovery/known_past.h"
#include "cluster/recovery/probation.h"
#include "cluster/recovery/receipt.h"
#include "cluster/roles/page_service.h"
#include "cluster/roles/role_state.h"
#include "cluster/status.h"
#include "replication/feed.h"
#include "replication/follower.h"
#include "txn/store.h"

namespace baton::cluster {

// How many its sequences skip for.
std::uint64_t losses_of(txn::Store& store);

class StoreKeeper {
 public:
  // `on_damage` is called with the role lock, when the folder is marked to be replaced.
  StoreKeeper(txn::StoreOptions options, RoleState& role_state, Folder& folder, Memory& memory,
              ReceiptBook& receipts, Door& door, Peers& peers, PageService& pages,
              std::function<void()> on_damage);
  ~StoreKeeper();

  const pages::StorageOptions& storage_options() const { return options_.storage; }

  // For the role runner's thread. The store is null while it is closed, or if it does not open.
  void open();
  // One that has led cannot go back to being a follower, but leaves its cache to the next.
  void close();
  void close_for_new_data() {
    door_.refuse_for_new_data("this node is replacing its data");
    close();
    kept_pages_ = {};
    probation_.begin_again();
  }
  // Once a copy is whole: the old folder's marks go.
  void note_new_data(std::string source) {
    copied_from_ = std::move(source);
    folder_.set_damaged(false);
    folder_.set_disowned(false);
    set_stranded(false);
  }
  // As in Folder. Such a node answers no queries, and lends nothing.
  void set_stranded(bool stranded);
  bool is_rescued() const { return folder_.rescued(); }
  Lsn parted_at() const { return folder_.parted_at(); }
  // Once its log has a primary's, or the saved start of its own epoch.
  void forget_rescue() {
    folder_.forget_parting();
    if (is_rescued()) {
      folder_.set_rescued(false);
    }
  }
  txn::Store* store() const { return store_.get(); }
  replication::Follower& follower() const { return *follower_; }
  // Nothing is known of the folder then, since open() has not been tried.
  bool is_closed() const { return is_closed_; }
  bool has_led() const { return feed_ != nullptr; }
  // Starts one if there is none.
  replication::Relay& relay();
  void stop_relaying();

  void set_feed(std::shared_ptr<replication::Feed> feed) REQUIRES_ROLE_LOCK {
    feed_ = std::move(feed);
  }
  void set_writable() REQUIRES_ROLE_LOCK { writable_ = true; }
  void set_readable_at(Lsn position) REQUIRES_ROLE_LOCK { readable_at_ = position; }
  bool is_damaged() const { return folder_.damaged(); }
  bool is_disowned() const { return folder_.disowned(); }
  bool is_on_probation() const { return !probation_.is_over(); }
  bool is_misfit() const { return folder_.misfit(); }
  bool readable() const REQUIRES_ROLE_LOCK { return readable_; }
  // All that concerns the folder.
  KnownPast tell_past() const REQUIRES_ROLE_LOCK;
  void add_facts(Facts& facts) REQUIRES_ROLE_LOCK;
  // `obstacle` is what clients are told if they are refused.
  void mind_door(bool serve, const std::string& obstacle) REQUIRES_ROLE_LOCK;
  void obey(const Orders& orders, const Names& voters) REQUIRES_ROLE_LOCK;

  // These are for any thread. `add_notes` is called with the role lock.
  void describe(NodeStatus& status, const std::function<void()>& add_notes);
  void set_vouched(bool vouched) { probation_.set_vouched(vouched); }
  Door::Replicas replicas();
  void feed(const Member& follower, Epoch epoch, replication::Channel& channel);
  // A borrowing replica shows what it is lent, so it gets pages only where SQL would be answered.
  void lend_if_readable(replication::Channel& channel);
  void send_backup(replication::Channel& channel);
  void answer_about_slot(replication::Channel& channel);
  void answer_about_snapshot(replication::Channel& channel);
  void answer_fresh_reads(replication::Channel& channel);
  void answer_about_log(replication::Channel& channel);
  // Runs `work` if the store is open, and keeps it so meanwhile.
  void with_store(const std::function<void(txn::Store&)>& work);

 private:
  void keep_log_from(Lsn from) REQUIRES_ROLE_LOCK;
  [[noreturn]] void disown_data();
  void shut_for_misfit();
  void note_damage();
  bool checkpoint_past_damage() REQUIRES_ROLE_LOCK;
  std::string mend_log(Lsn from, const log::History& history);
  void survey_at_start();
  std::string followed_primary();
  std::string forward(Purpose purpose, const std::string& request);

  pages::KeptPages kept_pages_;
  txn::StoreOptions options_;
  RoleState& role_state_;
  Folder& folder_;
  ReceiptBook& receipts_;
  Door& door_;
  Peers& peers_;
  PageService& pages_;
  const std::function<void()> on_damage_;
  std::atomic<bool> has_new_damage_ = false;
  const bool was_restored_ = folder_.is_restored();  // It has no peer to be compared with.
  std::string copied_from_;                          // Until the copy has opened.
  const bool may_replay_old_release_;  // Its log may be from a primary that had skipped some.
  std::mutex shutting_;                // Several threads may meet one at once.

  // Held by calls that may wait for the store, and so must not hold the role lock. The store
  // outlives that.
  std::mutex describing_;
  std::shared_mutex lending_;  // The same for long work, which must hold up no other.
  std::shared_mutex backing_up_;

  // The role runner's thread alone writes these, under the role lock.
  std::unique_ptr<txn::Store> store_;
  std::atomic<Deadline> assents_until_ = kNever;  // As in Orders.
  std::unique_ptr<replication::Follower> follower_;
  std::optional<FreshAsker> fresh_asker_;  // While the store is open.
  std::shared_ptr<replication::Feed> feed_;
  std::shared_ptr<replication::Relay> relay_;  // Once the duty's primary has accepted the log.
  std::string open_failure_;
  ShutFolder shut_;  // Also while a replica's folder first opens.
  bool has_surveyed_ = false;
  bool is_closed_ = false;

  std::vector<replication::Channel*> backups_ GUARDED_BY_ROLE_LOCK;
  std::optional<log::Hold> kept_log_ GUARDED_BY_ROLE_LOCK;
  std::optional<Lsn> damage_before_ GUARDED_BY_ROLE_LOCK;  // Until a checkpoint has reached it.
  Lsn last_replayed_ GUARDED_BY_ROLE_LOCK{};
  Deadline replay_moved_ GUARDED_BY_ROLE_LOCK{};  // Or had nothing to do.
  std::optional<Lsn> readable_at_ GUARDED_BY_ROLE_LOCK;
  bool readable_ GUARDED_BY_ROLE_LOCK = false;
  bool writable_ GUARDED_BY_ROLE_LOCK = false;
  std::optional<std::string> refusal_ GUARDED_BY_ROLE_LOCK = "";  // Nothing while the door is open.

  Probation probation_;
};

}  // namespace baton::cluster
