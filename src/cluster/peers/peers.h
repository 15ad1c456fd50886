#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <string>

#include "base/thread_mutex.h"
#include "cluster/etcd/registry.h"
#include "cluster/peers/call.h"
#include "cluster/protocol/region.h"
#include "replication/channel.h"

namespace baton::cluster {

// Where the other nodes were last known to listen, and how this one calls them. Thread-safe.
//
// Invariant: once a process is known to hold a name, no earlier one of that name is heard.
class Peers {
 public:
  Peers(Member self, replication::Secret secret, Partner cluster = {})
      : self_(std::move(self)),
        secret_(std::move(secret)),
        name_abroad_(name_abroad(cluster.name, self_.name)),
        cluster_(std::move(cluster)) {}

  // Without its serial, which it gets from etcd.
  const Member& self() const { return self_; }
  Member enrolled_self() const;
  void set_serial(Serial serial) { serial_ = serial; }

  void learn(const RegistryContents& contents);
  void learn(const Holders& holders);
  // The other region, or none. Its nodes go by the names of protocol/region.h. Whatever the last
  // one's nodes had called about ends.
  void set_partner(const Partner& partner);
  // This node's own, with its id once etcd has answered.
  Partner cluster();
  void learn_abroad(const std::string& partner, const RegistryContents& contents);
  // What the partner calls this node.
  const std::string& own_name_abroad() const { return name_abroad_; }
  // What this node calls the one that the partner's `speaker` calls `name`.
  std::string name_here(const std::string& name, const std::string& speaker) const;
  // Runs `converse`, unless the caller has lost its name, or is a node of another cluster, or of
  // this one before etcd lost it. If it loses its name meanwhile, the channel is shut down.
  void admit(const Call& call, replication::Channel& channel,
             const std::function<void()>& converse);
  bool holds_name(const Member& process);
  Names other_members();
  // Those, and the partner's. While those are not known, one name stands for them all.
  Names possible_followers();
  // Drops the followers that can never be voters, and adds the zones of the rest and of `voters`.
  void place(const Names& voters, Facts& facts);
  // Leaves out this node, and those that have never started.
  std::vector<Member> find_others(const Names& names);
  std::map<std::string, Member> members();
  // As etcd last gave it, which may be more than are known here.
  std::size_t member_count() const { return member_count_; }

  // These throw runtime::NetworkError.
  Member find(const std::string& name);
  static replication::Channel connect(const Member& peer, bool is_patient = false);
  void introduce(replication::Channel& channel, Purpose purpose, const std::string& to = "",
                 Epoch epoch = {}, bool votes = false);
  const replication::Secret& secret() const { return secret_; }

 private:
  struct Caller {
    const Member& member;
    replication::Channel& channel;
  };

  // These return false if that process is known to have lost its name.
  bool note_holder(const std::string& name, Serial serial) REQUIRES_LOCK(mutex_);
  bool note_member(const Member& member) REQUIRES_LOCK(mutex_);

  const Member self_;
  const replication::Secret secret_;
  const std::string name_abroad_;
  std::atomic<Serial> serial_ = 0;
  ThreadMutex mutex_;
  std::string generation_ GUARDED_BY_LOCK(mutex_);
  std::map<std::string, Member> members_ GUARDED_BY_LOCK(mutex_);
  Partner cluster_ GUARDED_BY_LOCK(mutex_);
  Partner partner_ GUARDED_BY_LOCK(mutex_);
  std::string partners_generation_ GUARDED_BY_LOCK(mutex_);
  std::map<std::string, Member> abroad_ GUARDED_BY_LOCK(mutex_);
  Holders holders_ GUARDED_BY_LOCK(mutex_);
  std::list<Caller> callers_ GUARDED_BY_LOCK(mutex_);
  std::atomic<std::size_t> member_count_ = 0;
};

}  // namespace baton::cluster
