#include "cluster/peers.h"

namespace baton::cluster {

using namespace std::chrono_literals;

// Connecting cannot be interrupted, so this is also the longest that it can delay an election.
constexpr Duration kConnectLimit = 400ms;

void Peers::learn(const RegistryContents& contents) {
  const std::scoped_lock lock(mutex_);
  generation_ = contents.generation;
  member_count_ = contents.member_count;
  if (contents.members.size() == contents.member_count) {
    members_.clear();
  }
  for (const auto& [name, member] : contents.members) {
    members_[name] = member;
  }
}

bool Peers::learn(const Call& call) {
  const std::scoped_lock lock(mutex_);
  if (call.generation != generation_) {
    return false;
  }
  members_[call.from.name] = call.from;
  return true;
}

Names Peers::other_members() {
  const std::scoped_lock lock(mutex_);
  Names names;
  for (const auto& [name, member] : members_) {
    if (name != self_.name) {
      names.push_back(name);
    }
  }
  return names;
}

std::map<std::string, Member> Peers::members() {
  const std::scoped_lock lock(mutex_);
  return members_;
}

std::vector<Member> Peers::find_others(const Names& names) {
  const std::scoped_lock lock(mutex_);
  std::vector<Member> found;
  for (const std::string& name : names) {
    if (name != self_.name && members_.contains(name)) {
      found.push_back(members_.at(name));
    }
  }
  return found;
}

bool Peers::is_page_server(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto found = members_.find(name);
  return found != members_.end() && found->second.page_server;
}

Member Peers::find(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto found = members_.find(name);
  if (found == members_.end()) {
    throw runtime::NetworkError("it has never started");
  }
  return found->second;
}

replication::Channel Peers::connect(const Member& peer) {
  return replication::Channel(runtime::Socket::connect(
      {peer.host, peer.peer_port}, after(kConnectLimit), runtime::Congestion::kLossBased));
}

void Peers::introduce(replication::Channel& channel, Purpose purpose, Epoch epoch) {
  std::unique_lock lock(mutex_);
  const Call call{.purpose = purpose, .generation = generation_, .from = self_, .epoch = epoch};
  lock.unlock();
  place_call(channel, secret_, call, after(kSilenceLimit));
}

}  // namespace baton::cluster
