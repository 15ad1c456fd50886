// `baton promote` without --force, as admin.h describes it.
#include <fmt/format.h>

#include <thread>

#include "cluster/protocol/region.h"
#include "cluster/protocol/tenure.h"
#include "server/partner_calls.h"

namespace baton::server {
namespace {

using cluster::NodeStatus;
using cluster::Part;
using cluster::Purpose;
using cluster::Record;
using cluster::RegistryContents;

// The pause in writes includes the replay of this much.
constexpr std::uint64_t kMostLagBytes = 16 << 20;
// A primary calls a handover off if an etcd or a voter stalls for a few seconds.
constexpr int kMostRequests = 3;
// With a primary that does not answer, or does not take writes just now.
constexpr Duration kPatienceWithPrimary = std::chrono::seconds(5);

// Returns whether that cluster's primary is sure to go on. It no longer is once it has asked etcd.
bool call_handover_off(const Config& config, const RegistryContents& contents) try {
  const auto primary = contents.members.find(contents.state.record.primary);
  return primary != contents.members.end() &&
         ask(config, primary->second, {.purpose = Purpose::kHandOver}).get<bool>();
} catch (const runtime::NetworkError&) {
  return true;  // Then it is the election that the caller waits for.
} catch (const SqlError&) {
  std::this_thread::sleep_for(cluster::kSwitchoverLimit);  // Release 0.6.0 cannot be told.
  return true;
}

class PlannedSwitch {
 public:
  PlannedSwitch(const Config& config, Duration longest_warming)
      : config_(config), longest_warming_(longest_warming) {}

  // Each step follows from the two records alone, so it goes on from wherever another has stopped.
  void take_turn() {
    for (int requests = 0;;) {
      const RegistryContents own = read_registry(config_);
      const Record& record = own.state.record;
      if (record.region.part == Part::kForced) {
        throw refusal("a forced promotion has begun; finish it with baton promote --force");
      }
      if (record.region.part == Part::kInCharge) {
        if (keeps_turn(own)) {
          return;
        }
        continue;
      }
      require_current_record(config_, own);
      const RegistryContents theirs = read_partner(record);
      const Record& partners = theirs.state.record;
      if (is_offered(partners, record)) {
        swap_record(config_, record, taken(record, partners), partners.region.handed);
      } else if (is_offered(record, partners)) {
        swap_record(abroad_->config(), partners, given_back(partners, record));
      } else if (++requests > kMostRequests) {
        throw refusal("{} has called the switch off, and goes on; try again", name());
      } else {
        ask_to_hand_over(own, theirs);
      }
    }
  }

 private:
  const std::string& name() const { return abroad_->name(); }

  static SqlError stuck_in_handover(const std::string& region) {
    return refusal("{} has stopped writing, and its etcd has yet to take the handover", region)
        .with_hint("Mend that etcd, and run this again.");
  }

  // An interrupted command may have left this region's primary about to hand over.
  bool keeps_turn(const RegistryContents& own) {
    const bool is_called_off = call_handover_off(config_, own);
    for (const Deadline end = after(kOpeningLimit);
         read_registry(config_).state.record.epoch == own.state.record.epoch;
         std::this_thread::sleep_for(kBetweenLooks)) {
      if (is_called_off) {
        return true;
      }
      if (Clock::now() > end) {
        throw stuck_in_handover(config_.cluster->name);
      }
    }
    return false;
  }

  RegistryContents read_partner(const Record& own) try {
    if (!abroad_) {
      abroad_.emplace(config_, own).persist();
    }
    RegistryContents contents = abroad_->read();
    const cluster::Partner self{.name = config_.cluster->name, .id = own_id()};
    if (!names(contents.state.record.region, self)) {
      throw refusal("{} does not have this cluster as its standby", name());
    }
    return contents;
  } catch (const cluster::RegistryError& error) {
    throw refusal("cannot hear from {}: {}", own.region.partner.name, error.what())
        .with_hint("Run this again once it answers. If it is lost, see baton promote --force.");
  }

  const std::string& own_id() {
    return own_id_.empty() ? own_id_ = read_registry(config_).cluster_id : own_id_;
  }

  // The voters that could be elected at once, by the names that the partner knows them by.
  cluster::Names await_ready_voters(const RegistryContents& own, const Record& partners,
                                    const cluster::Member& primary) {
    const cluster::Names& voters = own.state.record.voters;
    // A voter that still had a log of its own could then win the election with it.
    const bool needs_all = partners.epoch <= own.state.record.epoch;
    Deadline primary_due = after(kPatienceWithPrimary);
    for (const Deadline end = after(kOpeningLimit);; std::this_thread::sleep_for(kBetweenLooks)) {
      const NodeStatus source = status_of(config_, primary);
      cluster::Names ready;
      bool lacks_a_voter = false;
      for (const NodeStatus& node : ask_all(config_, own)) {
        lacks_a_voter |= cluster::contains(voters, node.name) && node.role == "down";
        if (cluster::contains(voters, node.name) && node.trusted && node.serving && node.current &&
            node.published + kMostLagBytes >= source.saved) {
          ready.push_back(cluster::name_abroad(config_.cluster->name, node.name));
        }
      }
      if (takes_writes(source)) {
        primary_due = after(kPatienceWithPrimary);
      } else if (Clock::now() < primary_due) {
        continue;
      } else {
        throw refusal("{} has no working primary", name())
            .with_hint("Bring it back, or see baton promote --force.");
      }
      if (needs_all ? ready.size() == voters.size() : 2 * ready.size() > voters.size()) {
        return ready;
      }
      if (Clock::now() > end || (needs_all && lacks_a_voter)) {
        throw refusal("{} of {} must be running and have caught up; see baton status",
                      needs_all ? "all" : "two", fmt::join(voters, ", "));
      }
    }
  }

  // An etcd that is full, or has gone back, still answers reads. The note is written as it is, and
  // with it whatever the record has yet to learn from the partner's.
  void require_able_to_take_turn(const RegistryContents& theirs) {
    const RegistryContents own = read_registry(config_);
    const Record& record = own.state.record;
    require_current_record(config_, own, ask_all(config_, own));
    cluster::RegistryRequest trial{.revision = record.revision, .note = own.state.note};
    const Record& partners = theirs.state.record;
    if (record.region.part == Part::kStandby && record.region.turn <= partners.region.turn &&
        (record.region.handed != cluster::Tip{} ||
         record.region.forcing.losses < partners.region.forcing.losses)) {
      trial.record = following(record, partners, theirs.cluster_id, true);
    }
    try {
      registry_of(config_).perform(trial, record.generation);
    } catch (const cluster::RegistryError& error) {
      throw refusal("this cluster could not take the turn, so {} goes on: {}", name(),
                    error.what());
    }
  }

  // Returns once the partner has handed over, or surely has given up.
  void ask_to_hand_over(const RegistryContents& own, const RegistryContents& theirs) {
    const Record& partners = theirs.state.record;
    if (partners.region.part == Part::kStandby) {
      throw refusal("{} is a standby too, and neither can show that it has every commit", name())
          .with_hint("Run baton promote --force in the one that has the later commits.");
    }
    if (partners.region.part != Part::kInCharge || !theirs.members.contains(partners.primary)) {
      throw refusal("{} has no working primary", name());
    }
    const cluster::Member& primary = theirs.members.at(partners.primary);
    warm_up_heirs(config_, own, "", longest_warming_);
    cluster::Names ready = await_ready_voters(own, partners, primary);
    require_able_to_take_turn(theirs);
    ask(config_, primary,
        {.purpose = Purpose::kHandOver,
         .generation = own.state.record.generation,
         .names = std::move(ready)});
    const auto ends_within = [&](Duration limit) {
      for (const Deadline end = after(limit); Clock::now() < end;
           std::this_thread::sleep_for(kBetweenLooks)) {
        if (read_partner(own.state.record).state.record.epoch != partners.epoch) {
          return true;
        }
      }
      return false;
    };
    if (!ends_within(2 * cluster::kSwitchoverLimit) && !call_handover_off(config_, theirs) &&
        !ends_within(kOpeningLimit)) {
      throw stuck_in_handover(name());
    }
  }

  const Config& config_;
  const Duration longest_warming_;
  std::optional<Abroad> abroad_;
  std::string own_id_;
};

}  // namespace

std::string switch_regions(const Config& config, Duration longest_warming) {
  PlannedSwitch(config, longest_warming).take_turn();
  return await_primary_after(config, Epoch{}, kOpeningLimit);
}

}  // namespace baton::server
