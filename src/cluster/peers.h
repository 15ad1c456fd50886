#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "cluster/call.h"
#include "cluster/registry.h"
#include "replication/channel.h"

namespace baton::cluster {

// Where the other nodes were last known to listen, and how this one calls them. Thread-safe.
class Peers {
 public:
  Peers(Member self, replication::Secret secret)
      : self_(std::move(self)), secret_(std::move(secret)) {}

  const Member& self() const { return self_; }

  void learn(const RegistryContents& contents);
  // Returns false if the caller is a node of another cluster, or of this one before etcd lost it.
  bool learn(const Call& call);
  Names other_members();
  bool is_page_server(const std::string& name);
  // Leaves out this node, and those that have never started.
  std::vector<Member> find_others(const Names& names);
  std::map<std::string, Member> members();
  // As etcd last gave it, which may be more than are known here.
  std::size_t member_count() const { return member_count_; }

  // These throw runtime::NetworkError.
  Member find(const std::string& name);
  static replication::Channel connect(const Member& peer);
  void introduce(replication::Channel& channel, Purpose purpose, Epoch epoch = {});

 private:
  const Member self_;
  const replication::Secret secret_;
  std::mutex mutex_;
  std::string generation_;
  std::map<std::string, Member> members_;
  std::atomic<std::size_t> member_count_ = 0;
};

}  // namespace baton::cluster
