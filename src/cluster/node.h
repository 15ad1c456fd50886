// One running member of a cluster: the protocol, joined to etcd, to its peers and to the store.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "base/thread_mutex.h"
#include "cluster/cpu_meter.h"
#include "cluster/device_probe.h"
#include "cluster/door.h"
#include "cluster/etcd/etcd_watch.h"
#include "cluster/etcd/membership.h"
#include "cluster/etcd/partner_watch.h"
#include "cluster/folder.h"
#include "cluster/peers/kept_abroad.h"
#include "cluster/peers/link.h"
#include "cluster/peers/peers.h"
#include "cluster/peers/share_calls.h"
#include "cluster/protocol/protocol.h"
#include "cluster/recovery/memory.h"
#include "cluster/roles/page_service.h"
#include "cluster/roles/role_runner.h"
#include "cluster/roles/standby_voters.h"
#include "cluster/settings.h"
#include "cluster/status.h"
#include "cluster/traffic_meter.h"
#include "replication/acceptor.h"

namespace baton::cluster {

struct NodeOptions {
  Settings cluster;
  std::string name;
  runtime::Address peer_address;  // Port zero picks a free one.
  std::uint16_t sql_port = 0;
  txn::StoreOptions store;
  bool page_server = false;
  std::string zone;
  bool never_votes = false;
  bool borrows = false;
  std::string password_verifier;  // The first superuser's, as this node's settings have it.
  unsigned cores = 1;             // That its workers could fill.
};

class Node {
 public:
  // Returns at once, and joins the cluster in the background. `failed` may be called from any
  // thread, to say why the node cannot go on. Throws if it cannot listen or claim its folder.
  Node(const NodeOptions& options, Door& door, std::function<void(const std::string&)> failed);
  ~Node();

  NodeStatus status();
  ShareCalls& share_calls() { return share_calls_; }

 private:
  Node(const NodeOptions& options, Door& door, std::function<void(const std::string&)> failed,
       runtime::Listener listener);

  bool is_voter() const REQUIRES_LOCK(mutex_) {
    return contains(protocol_.record().voters, peers_.self().name);
  }
  // Runs `event` on the protocol, and has it take a step soon.
  void tell(const std::function<void()>& event);
  void drive(const std::stop_token& stop);
  void send(const Beacon& beacon);
  void log_changes(const Record& record, Stance stance, const std::string& obstacle);

  void serve_registry(const std::stop_token& stop);
  void wait_for_turn(ThreadLock& lock, const std::stop_token& stop) REQUIRES_LOCK(mutex_);
  RegistryState consult_registry(const RegistryRequest& request, bool hurry);
  void use_password();
  void ask_voters_for_password(const RegistryRequest& request);

  void watch_partner(const Facts& facts) REQUIRES_LOCK(mutex_);
  void on_sighting(Sighting sighting, const RegistryContents& contents);
  std::string why_turned_away(const Call& call);
  void hand_over(const Call& call, replication::Channel& channel);
  void forget_standby(replication::Channel& channel);

  void canvass_others(const Names& voters);
  KnownPast tell_past();

  void answer(replication::Channel& channel);
  void converse(const Call& call, replication::Channel& channel);
  void feed(const Call& call, replication::Channel& channel);
  void obey_operator(replication::Channel& channel, std::string_view what,
                     const std::function<void()>& event);
  void take_operators_word(const Call& call, replication::Channel& channel);
  void hear_beacons(replication::Channel& channel);

  const std::function<void(const std::string&)> failed_;
  const bool has_page_servers_;
  Door& door_;
  Folder folder_;
  Memory memory_;
  Peers peers_;
  ShareCalls share_calls_{peers_};
  ReceiptBook receipts_;

  ThreadMutex mutex_;  // Taken before the role runner's.
  Protocol protocol_ GUARDED_BY_LOCK(mutex_);
  std::string registry_problem_ GUARDED_BY_LOCK(mutex_);
  std::string sealed_password_ GUARDED_BY_LOCK(mutex_);
  std::string partners_password_ GUARDED_BY_LOCK(mutex_);  // On a standby, until it is used.
  bool step_due_ GUARDED_BY_LOCK(mutex_) = false;
  bool stopping_ GUARDED_BY_LOCK(mutex_) = false;
  std::uint64_t words_heard_ GUARDED_BY_LOCK(mutex_) = 0;  // Of operators.
  std::optional<RegistryRequest> request_ GUARDED_BY_LOCK(mutex_);
  enum class Haste : std::uint8_t {
    kFollowing,
    kCutOff,
    kVoter
  } haste_ GUARDED_BY_LOCK(mutex_) = Haste::kCutOff;
  std::condition_variable_any changed_;
  std::condition_variable_any requested_;  // Or haste_ has changed.

  std::atomic<bool> misdialled_ = false;
  std::atomic<Epoch> epoch_{};                    // Stored before anything is done or said in it.
  std::atomic<Deadline> assents_until_ = kNever;  // As in Orders. Stored before epoch_.

  // Used by registrar_ alone.
  SharedPassword password_;
  Membership membership_;
  Deadline last_consulted_{};
  std::future<std::vector<std::string>> voters_passwords_;
  Deadline next_password_call_{};

  // Used by driver_ alone.
  std::deque<Link> links_;  // One for each other voter.
  TrafficMeter traffic_;
  CpuMeter cpu_;
  std::optional<DeviceProbe> probe_;  // Once it has been a voter.
  std::string last_logged_;
  KeptAbroad kept_abroad_{peers_};
  StandbyVoters standby_voters_;

  EtcdWatch etcd_watch_;
  PageService pages_;
  RoleRunner role_runner_;
  // The relay tree seats at most half as many here. The others only ask for a place, and leave.
  replication::ThreadQuota follower_threads_{32};
  replication::ThreadQuota request_threads_{4};
  replication::ThreadQuota snapshot_threads_{16};  // Every import by name comes here.
  replication::ThreadQuota status_threads_{2};
  std::optional<replication::Acceptor> acceptor_;
  PartnerWatch partner_watch_;
  std::jthread registrar_;
  std::jthread canvasser_;  // Started by driver_.
  std::jthread driver_;
};

}  // namespace baton::cluster
