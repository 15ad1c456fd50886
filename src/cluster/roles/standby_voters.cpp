#include "cluster/roles/standby_voters.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/protocol/tenure.h"
#include "cluster/protocol/zones.h"
#include "cluster/recovery/known_past.h"

namespace baton::cluster {
namespace {

constexpr std::uint64_t kMostSpareLagBytes = 64 << 20;

// Whether the two have one history, and the spare is not far behind.
bool keeps_up_with(const KnownPast& own, const KnownPast& spare) {
  const Lsn shared = log::shared_prefix(own.history, spare.history);
  return !spare.history.has_only_epochs() && shared >= std::min(own.saved, spare.saved) &&
         shared + kMostSpareLagBytes >= own.saved;
}

}  // namespace

void StandbyVoters::step(const Beacon& own) {
  const bool misses_one = own.record.region.part == Part::kStandby && own.trusted &&
                          own.record.voters.size() == 3 && own.unheard.size() == 1;
  if (const std::string unheard = misses_one ? own.unheard.front() : ""; unheard != unheard_) {
    unheard_ = unheard;
    due_ = after(kReplaceAfter);
  }
  if (!unheard_.empty() && Clock::now() >= due_ &&
      (!work_.valid() || work_.wait_for(Duration::zero()) == std::future_status::ready)) {
    due_ = after(kReplaceAfter);
    work_ = std::async(std::launch::async, &StandbyVoters::replace, this, own.record, unheard_);
  }
}

// By the spare that crowds the voters' zones least, and then the one that is furthest on.
void StandbyVoters::replace(const Record& record, const std::string& lost) try {
  std::vector<Member> asked;
  Zones zones;
  for (const auto& [name, member] : peers_.members()) {
    if (member.may_vote()) {
      asked.push_back(member);
    }
    if (!member.zone.empty()) {
      zones[name] = member.zone;
    }
  }
  std::vector<KnownPast> nodes = canvass(asked, peers_.cluster().id, peers_.secret());
  const auto self = std::ranges::find(nodes, peers_.self().name, &KnownPast::name);
  if (self == nodes.end() || std::ranges::count(nodes, lost, &KnownPast::name) != 0) {
    return;
  }
  std::erase_if(nodes, [&record, own = *self](const KnownPast& node) {
    return contains(record.voters, node.name) || !keeps_up_with(own, node);
  });
  if (nodes.empty()) {
    return;
  }
  const std::string spare =
      std::ranges::max(nodes, {}, [&](const KnownPast& node) {
        return std::pair(-crowding(zones, record, lost, node.name), node.saved);
      }).name;
  spdlog::warn("{} is to vote in place of {}, which does not answer", spare, lost);
  Record next = record;
  std::ranges::replace(next.voters, lost, spare);
  next.primary = record.primary == lost ? spare : record.primary;
  EtcdRegistry(settings_).perform({.revision = record.revision, .record = next}, record.generation);
} catch (const RegistryError& error) {
  spdlog::debug("cannot replace {}: {}", lost, error.what());
}

}  // namespace baton::cluster
