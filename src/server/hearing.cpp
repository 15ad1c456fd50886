#include "server/hearing.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <thread>

#include "cluster/protocol/region.h"
#include "server/admin_calls.h"

namespace baton::server {

using cluster::KnownPast;

constexpr std::chrono::seconds kWaitForMember{20};
constexpr std::chrono::milliseconds kBetweenHearings{50};

struct Hearing::Testimony {
  std::optional<KnownPast> past;
  bool has_answered = false;  // If only its greeting.
  bool is_absent = false;     // Its port is closed, or is another node's.
};

Hearing::Testimony Hearing::hear(const cluster::Member& member, Deadline patience) const {
  const Deadline least = after(cluster::kSilenceLimit);
  const Deadline deadline = waited_out_.contains(member.name) ? least : std::max(least, patience);
  Testimony testimony;
  try {
    replication::Channel channel(
        runtime::Socket::connect({member.host, member.peer_port}, deadline));
    cluster::place_call(channel, peer_secret(config_), {.purpose = cluster::Purpose::kKnownPast},
                        deadline);
    testimony.has_answered = true;
    KnownPast past = cluster::receive_answer(channel, after(kWaitForMember));
    if (!past.is_of(member, cluster_id_)) {
      return {.is_absent = true};
    }
    testimony.past = std::move(past);
  } catch (const runtime::NetworkError& error) {
    testimony.is_absent = error.error_number == ECONNREFUSED;
  }
  return testimony;
}

bool Hearing::is_awaited(const std::string& name, const Testimony& testimony, bool may_return,
                         Deadline patience) {
  if (testimony.has_answered) {
    answered_.insert(name);
    waited_out_.erase(name);
  }
  if (testimony.past || waited_out_.contains(name) ||
      (testimony.is_absent && !may_return && !answered_.contains(name))) {
    return false;
  }
  if (Clock::now() < patience) {
    if (announced_.insert(name).second) {
      fmt::print(stderr, "waiting up to {} s for {}\n", kWaitForMember.count(), prefix_ + name);
    }
    return true;
  }
  if (answered_.contains(name)) {
    throw refusal("{} has stopped answering; try again", prefix_ + name);
  }
  waited_out_.insert(name);
  return false;
}

std::vector<KnownPast> Hearing::hear_all() {
  std::map<std::string, Deadline> patience;  // Since each was last heard, or first asked.
  std::map<std::string, Testimony> heard;
  for (const Deadline end = after(kOpeningLimit);; std::this_thread::sleep_for(kBetweenHearings)) {
    const cluster::RegistryContents contents = registry_of(config_).read();
    const bool may_return = cluster::is_remade(contents.state.record, contents.state.note) &&
                            contents.state.record.region.part != cluster::Part::kForced;
    const std::vector<cluster::Member> members = members_of(contents);
    for (const cluster::Member& member : members) {
      patience.try_emplace(member.name, after(kWaitForMember));
    }
    const std::vector<Testimony> testimonies = cluster::ask_each(
        members, [&](const auto& member) { return hear(member, patience.at(member.name)); });
    std::vector<KnownPast> nodes;
    bool waits = false;
    down_.clear();
    for (std::size_t each = 0; each < members.size(); ++each) {
      const std::string& name = members[each].name;
      // One that has been heard out, and stops while others are waited for, still counts.
      Testimony& last = heard[name];
      if (testimonies[each].past || !last.past || last.past->opening) {
        last = testimonies[each];
      }
      waits |= is_awaited(name, last, may_return, patience.at(name));
      if (last.past) {
        nodes.push_back(*last.past);
        patience.erase(name);
      } else {
        down_.push_back(name);
      }
    }
    const auto opening = std::ranges::find_if(nodes, &KnownPast::opening);
    if (opening == nodes.end() && !waits) {
      return nodes;
    }
    if (opening != nodes.end() && Clock::now() > end) {
      throw refusal("{} has yet to open its log; try again, or stop it", prefix_ + opening->name);
    }
  }
}

void Hearing::name_those_down() const {
  for (const std::string& name : down_) {
    fmt::print(stderr, "{} is down, and keeps any later commits that it has\n", prefix_ + name);
  }
}

StandbyHearing::StandbyHearing(const Config& home, const cluster::Record& own) {
  if (own.region.part != cluster::Part::kInCharge || own.region.partner.name.empty()) {
    return;
  }
  const std::optional<cluster::RegistryContents> theirs = abroad_.emplace(home, own).try_read();
  if (theirs && theirs->state.record.region.part == cluster::Part::kStandby &&
      theirs->state.record.region.turn <= own.region.turn) {
    hearing_.emplace(abroad_->config(), theirs->cluster_id,
                     cluster::name_abroad(abroad_->name(), ""));
  } else if (!theirs) {
    fmt::print(stderr,
               "the standby, {}, cannot be asked, and keeps any later commits that it has\n",
               abroad_->name());
  }
}

void StandbyHearing::hear_all(std::vector<KnownPast>& nodes,
                              std::map<std::string, cluster::Member>* members) {
  if (!hearing_) {
    return;
  }
  for (KnownPast& node : hearing_->hear_all()) {
    node.name = cluster::name_abroad(abroad_->name(), node.name);
    nodes.push_back(std::move(node));
  }
  if (members != nullptr) {
    for (const auto& [name, member] : abroad_->read().members) {
      members->emplace(cluster::name_abroad(abroad_->name(), name), member);
    }
  }
}

void StandbyHearing::name_those_down() const {
  if (hearing_) {
    hearing_->name_those_down();
  }
}

}  // namespace baton::server
