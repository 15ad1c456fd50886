// One node's part in lending and borrowing pages, through any number of stores. Thread-safe.
//
// Every node lends. One that stores every page borrows only to repair damage, from the voters, and
// has lines to them only meanwhile. A borrowing replica has lines to a few of those (lenders.h). In
// a cluster with page servers every node has a line to each server in the placement, the primary
// keeps the placement up to date, and the servers obey it. Every folder remembers it, and whoever
// finds an older one in etcd mends that before using it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <optional>
#include <thread>

#include "base/thread_mutex.h"
#include "cluster/etcd/registry.h"
#include "cluster/folder.h"
#include "cluster/peers/peers.h"
#include "cluster/recovery/memory.h"
#include "cluster/roles/lenders.h"
#include "cluster/settings.h"
#include "cluster/status.h"
#include "paging/fetcher.h"
#include "paging/lender.h"
#include "paging/placement.h"
#include "paging/shard_copy.h"
#include "txn/store.h"

namespace baton::cluster {

class PageService {
 public:
  PageService(const Settings& settings, const Folder& folder, Memory& memory, Peers& peers);
  ~PageService();

  // Makes a store that is opened with these options use this service.
  void configure(pages::StorageOptions& options);
  // From the thread that opens and closes the store. detach() comes after
  // Storage::begin_shutdown().
  void attach(txn::Store& store);
  void detach();

  void set_roles(const std::string& primary, const Names& voters);
  void set_caught_up(bool caught_up) { caught_up_ = caught_up; }
  // Which other servers count. Two that are level could each count on the other, so kLevel is for a
  // caller that has ruled that out.
  enum class Holders : bool { kAhead, kLevel };
  // False for a page server whose folder may be all that is left of some shard. `store` is null
  // if the folder does not open. Call only once a primary has answered.
  bool may_discard(txn::Store* store, Holders least = Holders::kAhead);
  // For a node that keeps no pages and gets no log, which is saved up to there: a lender to
  // take more from, if a loan is waiting for that or it might soon be gone.
  std::optional<Member> find_log_donor(Lsn saved) const;
  bool has_loan_beyond(Lsn saved) const { return fetcher_.log_for_loans() > saved; }
  // As paging::Lender::awaited().
  Lsn log_for_questions() const;

  // As far as this node knows the members.
  Lenders lenders_for(const Member& borrower) const;
  void serve(replication::Channel& channel);
  paging::Dial dial(const Member& peer);
  // Fills in the horizon too, unless that could wait for a page.
  void describe(txn::Store& store, NodeStatus& status) const;

 private:
  void describe_shards(pages::ShardSet held, NodeStatus& status) const;
  bool pause(const std::stop_token& stop, Duration longest);
  paging::Placement placement() const;

  // The thread that keeps lines to the right nodes, and talks to etcd.
  void watch(const std::stop_token& stop);
  void call_voters(const std::stop_token& stop);
  void call_full_copies(const std::stop_token& stop);
  Duration follow_placement(EtcdRegistry& registry);
  paging::Placement revise(const paging::Placement& placement);

  // The thread that works on the store.
  void tend(txn::Store& store, const std::stop_token& stop);
  void set_limits(txn::Store& store);
  bool obey_placement(txn::Store& store, const std::stop_token& stop);

  const Settings settings_;
  const Folder& folder_;
  Memory& memory_;
  Peers& peers_;
  const pages::Keeping keeping_;
  std::atomic<bool> caught_up_ = false;
  std::atomic<std::uint64_t> obeyed_ = 0;
  pages::ShardSet tried_{};                                // The tender's own.
  std::optional<paging::RebuildingPace> rebuilding_pace_;  // While it lacks shards.
  paging::Placement newest_;  // The watcher's own. Unlike placement_, it outlives a restart.

  mutable ThreadMutex mutex_;
  txn::Store* store_ GUARDED_BY_LOCK(mutex_) = nullptr;
  bool belongs_ GUARDED_BY_LOCK(mutex_) =
      false;  // The folder has opened, or a primary has answered.
  std::shared_ptr<paging::Lender> lender_ GUARDED_BY_LOCK(mutex_);
  std::string primary_ GUARDED_BY_LOCK(mutex_);
  Names voters_ GUARDED_BY_LOCK(mutex_);
  bool has_new_roles_ GUARDED_BY_LOCK(mutex_) = false;  // Or members.
  std::vector<Member> lenders_
      GUARDED_BY_LOCK(mutex_);  // Those that it has lines to, if it keeps no pages.
  paging::Placement placement_ GUARDED_BY_LOCK(mutex_);
  bool lines_wanted_ GUARDED_BY_LOCK(mutex_) = false;
  std::condition_variable_any changed_;

  paging::Fetcher fetcher_;
  std::jthread tender_;
  std::jthread watcher_;
};

}  // namespace baton::cluster
