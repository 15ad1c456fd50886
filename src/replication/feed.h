// A primary's end of replication, for one epoch: it gives each replica its place, feeds the voters
// and the roots of the relay tree, and keeps every replica's lease. Thread-safe.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/thread_mutex.h"
#include "replication/channel.h"
#include "replication/kept_log.h"
#include "replication/leases.h"
#include "replication/messages.h"
#include "replication/relay_tree.h"
#include "replication/streams.h"
#include "txn/store.h"

namespace baton::replication {

class Feed : private Streams::Source {
 public:
  // The store's log must already lead. Cleanup waits for `replicas` until each has reported or its
  // lease has run out, so construct this before promoting the store.
  Feed(txn::Store& store, const std::vector<std::string>& replicas);
  ~Feed() override;

  // Refers one follower to a relay, or serves it until its connection ends.
  void serve(const Peer& follower, Channel& channel);
  // Ends every serve(), now and later. After this the store is not touched.
  void close();

  // `fed` get log before it is saved. From the moment this returns, only `counted` can save log.
  // Neither they nor the other `voters` are sent to a relay.
  void set_voters(const std::vector<std::string>& counted, const std::vector<std::string>& fed,
                  std::vector<std::string> voters = {});
  // These two are as in Streams.
  Lsn acknowledged() const { return streams_.acknowledged(); }
  void count_until(Deadline until) { streams_.count_until(until); }
  void set_in_office(bool in_office) { in_office_ = in_office; }
  // While this is off, a damaged follower that can go on from its own log keeps its data.
  void set_replacing_damaged(bool replacing) { replacing_damaged_ = replacing; }
  // Their leases are renewed, but they are not told so, since no successor would honour them.
  void withhold_confirmations(const std::vector<std::string>& replicas);
  // How far each follower that takes log from this node holds it durably.
  std::map<std::string, Lsn> followers() { return streams_.followers(); }
  // The same of the standby's nodes, as each last reported through whichever relays.
  std::map<std::string, Lsn> followers_abroad();
  // Every replica that is reporting, through whichever relays.
  std::vector<RelayTree::Entry> replicas();
  void postpone_leases(Duration by, Deadline now) { leases_->postpone(by, now); }
  void expire_leases(Deadline now);
  // Log is kept for each of them, with or without a lease.
  void set_members(const std::vector<std::string>& members) { kept_log_->set_members(members); }
  bool has_lease(const std::string& replica) { return leases_->has(replica); }

 private:
  void hear(std::vector<Standing> standings) override;
  Health health(Deadline now) override;
  void describe_pulse(Batch& batch, Deadline now) override;

  std::optional<Streams::Start> agree(const Peer& follower, Channel& channel,
                                      std::uint64_t& placement);
  bool may_replace(const std::string& follower);
  bool grants_copy(const std::string& follower, const Request& request);
  std::optional<Lsn> start_for(const Request& request, std::uint64_t most_bytes) const;
  Answer place(const Peer& follower, std::optional<Lsn> from);

  txn::Store& store_;
  log::Log& log_;
  std::optional<Leases> leases_;     // Until close().
  std::optional<KeptLog> kept_log_;  // Likewise.
  ThreadMutex mutex_;                // Taken before that of streams_.
  RelayTree tree_ GUARDED_BY_LOCK(mutex_);
  std::set<std::string> awaiting_copy_ GUARDED_BY_LOCK(mutex_);  // Damaged, but needed for now.
  std::set<std::string> unconfirmed_ GUARDED_BY_LOCK(mutex_);
  std::map<std::string, Lsn> abroad_ GUARDED_BY_LOCK(mutex_);
  std::atomic<bool> in_office_ = true;
  std::atomic<bool> replacing_damaged_ = true;
  Streams streams_;
};

}  // namespace baton::replication
