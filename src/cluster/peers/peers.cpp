#include "cluster/peers/peers.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "runtime/resolver.h"

namespace baton::cluster {

using namespace std::chrono_literals;

// Connecting cannot be interrupted, so this is also the longest that it can delay an election.
constexpr Duration kPeerConnectLimit = 400ms;

void Peers::learn(const RegistryContents& contents) {
  for (const auto& [name, member] : contents.members) {
    runtime::resolve_ahead(member.host);
  }
  const ThreadLock lock(mutex_);
  generation_ = contents.state.record.generation;
  cluster_.id = contents.cluster_id;
  member_count_ = contents.member_count;
  if (contents.members.size() == contents.member_count) {
    const auto forgotten = [&](const auto& each) {
      return !contents.members.contains(each.first) && !is_abroad(each.first);
    };
    std::erase_if(members_, forgotten);
    std::erase_if(holders_, forgotten);
  }
  for (const auto& [name, member] : contents.members) {
    note_member(member);
  }
}

void Peers::learn(const Holders& holders) {
  const ThreadLock lock(mutex_);
  for (const auto& [name, serial] : holders) {
    note_holder(name, serial);
  }
}

void Peers::set_partner(const Partner& partner) {
  const ThreadLock lock(mutex_);
  if (partner.name != partner_.name || (!partner_.id.empty() && partner.id != partner_.id)) {
    if (partner.name != partner_.name) {
      abroad_.clear();
    }
    std::erase_if(holders_, [](const auto& each) { return is_abroad(each.first); });
    for (const Caller& caller : callers_) {
      if (is_abroad(caller.member.name)) {
        caller.channel.shutdown();
      }
    }
  }
  if (partner != partner_) {
    partner_ = partner;
  }
}

Partner Peers::cluster() {
  const ThreadLock lock(mutex_);
  return cluster_;
}

void Peers::learn_abroad(const std::string& partner, const RegistryContents& contents) {
  for (const auto& [name, member] : contents.members) {
    runtime::resolve_ahead(member.host);
  }
  const ThreadLock lock(mutex_);
  if (partner != partner_.name) {
    return;
  }
  partners_generation_ = contents.state.record.generation;
  if (contents.members.size() == contents.member_count) {
    abroad_.clear();
  }
  for (auto [name, member] : contents.members) {
    member.name = name_abroad(partner, name);
    abroad_[member.name] = member;
  }
}

std::string Peers::name_here(const std::string& name, const std::string& speaker) const {
  return !is_abroad(speaker) ? name
         : is_abroad(name)   ? name_at_home(name)
                             : name_abroad(cluster_of(speaker), name);
}

void Peers::admit(const Call& call, replication::Channel& channel,
                  const std::function<void()>& converse) {
  ThreadLock lock(mutex_);
  if (call.generation != generation_ || !note_member(call.from)) {
    return;
  }
  const auto caller = callers_.insert(callers_.end(), {call.from, channel});
  lock.unlock();
  const absl::Cleanup leaves = [&] {
    const ThreadLock again(mutex_);
    callers_.erase(caller);
  };
  converse();
}

Member Peers::enrolled_self() const {
  Member self = self_;
  self.serial = serial_;
  return self;
}

bool Peers::holds_name(const Member& process) {
  const ThreadLock lock(mutex_);
  return note_holder(process.name, process.serial);
}

bool Peers::note_holder(const std::string& name, Serial serial) {
  Serial& holder = holders_[name];
  if (serial > holder) {
    holder = serial;
    for (const Caller& caller : callers_) {
      if (caller.member.name == name) {
        caller.channel.shutdown();
      }
    }
  }
  return serial == holder;
}

bool Peers::note_member(const Member& member) {
  const bool holds_name = note_holder(member.name, member.serial);
  if (holds_name && !is_abroad(member.name)) {
    members_[member.name] = member;
  }
  return holds_name;
}

Names Peers::other_members() {
  const ThreadLock lock(mutex_);
  Names names;
  for (const auto& [name, member] : members_) {
    if (name != self_.name) {
      names.push_back(name);
    }
  }
  return names;
}

Names Peers::possible_followers() {
  Names names = other_members();
  const ThreadLock lock(mutex_);
  std::ranges::copy(abroad_ | std::views::keys, std::back_inserter(names));
  if (abroad_.empty() && !partner_.name.empty()) {
    names.push_back(name_abroad(partner_.name, ""));
  }
  return names;
}

std::map<std::string, Member> Peers::members() {
  const ThreadLock lock(mutex_);
  return members_;
}

std::vector<Member> Peers::find_others(const Names& names) {
  const ThreadLock lock(mutex_);
  std::vector<Member> found;
  for (const std::string& name : names) {
    if (name != self_.name && members_.contains(name)) {
      found.push_back(members_.at(name));
    }
  }
  return found;
}

void Peers::place(const Names& voters, Facts& facts) {
  const ThreadLock lock(mutex_);
  const auto note_zone = [&](const std::string& name) REQUIRES_LOCK(mutex_) {
    if (const auto found = members_.find(name);
        found != members_.end() && !found->second.zone.empty()) {
      facts.zones[name] = found->second.zone;
    }
  };
  std::erase_if(facts.followers, [&](const auto& follower) REQUIRES_LOCK(mutex_) {
    const auto found = members_.find(follower.first);
    return is_abroad(follower.first) || (found != members_.end() && !found->second.may_vote());
  });
  std::ranges::for_each(voters, note_zone);
  std::ranges::for_each(facts.followers | std::views::keys, note_zone);
}

Member Peers::find(const std::string& name) {
  const ThreadLock lock(mutex_);
  const std::map<std::string, Member>& known = is_abroad(name) ? abroad_ : members_;
  const auto found = known.find(name);
  if (found == known.end()) {
    throw runtime::NetworkError("it has never started");
  }
  return found->second;
}

replication::Channel Peers::connect(const Member& peer, bool is_patient) {
  return replication::Channel(runtime::Socket::connect(
      {peer.host, peer.peer_port},
      after(is_patient || is_abroad(peer.name) ? kSilenceLimit : kPeerConnectLimit),
      runtime::Congestion::kLossBased));
}

void Peers::introduce(replication::Channel& channel, Purpose purpose, const std::string& to,
                      Epoch epoch, bool votes) {
  ThreadLock lock(mutex_);
  Call call{.purpose = purpose,
            .to = to,
            .generation = generation_,
            .from = enrolled_self(),
            .epoch = epoch,
            .votes = votes};
  if (is_abroad(to)) {
    call.generation = partners_generation_;
    call.from.name = own_name_abroad();
    call.votes = false;
    call.cluster = cluster_;
  }
  lock.unlock();
  place_call(channel, secret_, call, after(kSilenceLimit));
}

}  // namespace baton::cluster
