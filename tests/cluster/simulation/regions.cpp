// The simulation's stand-in for cluster::PartnerWatch and `baton promote`, and the checks that
// concern two regions.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/forms.h"
#include "cluster/simulation/world.h"

namespace baton::cluster::simulation {

World::World(World& source, std::size_t count, Duration lease)
    : stage_(source.stage_),
      name("second"),
      etcd_address("second/etcd"),
      partner(&source),
      machines(count) {
  source.partner = this;
  found("second/", {.part = Part::kStandby,
                    .partner = {source.name},
                    .lease_ms = static_cast<std::uint64_t>(lease / 1ms)});
  for (World* region : {this, &source}) {
    region->etcd.record.version = baton::version_of(NewForm::kPartnerIds);
    region->etcd.record.generation = region->id;
    for (Machine& machine : region->machines) {
      machine.newest_version = baton::version_of(NewForm::kPartnerIds);
    }
  }
}

std::string World::name_of(const Machine& follower) const {
  const auto is_it = [&](const Machine& each) { return &each == &follower; };
  return partner != nullptr && std::ranges::any_of(partner->machines, is_it)
             ? name_abroad(partner->name, follower.name)
             : follower.name;
}

void World::look_at_partner(Machine& machine) {
  Process& process = *machine.process;
  if (process.protocol.record().region.partner.name.empty() || now < process.next_look) {
    return;
  }
  process.next_look = now + 250ms;
  const auto hear = [this, &machine, asked = clock(machine), caller = process.incarnation](
                        const Partner& cluster, const Record& seen) {
    when_awake(machine, caller, [this, &machine, asked, cluster, seen] {
      machine.process->protocol.on_sighting(
          {cluster, seen, bug == Bug::kLeaseFromAnswer ? clock(machine) : asked});
    });
  };
  transmit(machine.address, partner->etcd_address, [this, &machine, hear] {
    transmit(partner->etcd_address, machine.address,
             [hear, cluster = partner->identity(), seen = partner->etcd.record] {
               hear(cluster, seen);
             });
  });
}

Partner World::identity() const {
  return {.name = name, .id = bug == Bug::kKnowPartnerByNameAlone ? name : id};
}

bool World::assents(const Machine& voter) const {
  return clock(voter) < voter.process->orders.assents_until || bug == Bug::kVotersNeedNoLease;
}

// Whether a voter would answer it at this moment.
bool World::is_confirmed(const Machine& primary) const {
  return now >= primary.paused_until && std::ranges::any_of(machines, [&](const Machine& voter) {
           return voter.process && now >= voter.paused_until &&
                  contains(primary.process->orders.counted, voter.name) &&
                  voter.process->protocol.record().epoch == primary.process->duty.epoch &&
                  assents(voter);
         });
}

void World::stop_clock(Machine& machine, Duration time) {
  if (now >= machine.clock_stopped_at + machine.clock_stopped_for) {
    machine.clock_jumps -=
        std::chrono::floor<Duration>(machine.clock_stopped_for * machine.clock_rate) - 1us;
    machine.clock_stopped_at = now;
    machine.clock_stopped_for = time;
    machine.paused_until = std::max(machine.paused_until, now + time);
  }
}

void World::rebuild() {
  id = fmt::format("{}-{}", name, ++serial_);
  for (Machine& machine : machines) {
    kill(machine);
    replace_disk(machine, {});
    machine.backup.clear();
    machine.receipt.reset();
  }
  // Its revision runs on, since the simulation's swaps do not compare generations.
  etcd = {.record = {.revision = etcd.record.revision + 1,
                     .primary = "n0",
                     .voters = {"n0", "n1", "n2"},
                     .generation = id,
                     .version = etcd.record.version,
                     .region = {.part = Part::kStandby,
                                .partner = {partner->name},
                                .lease_ms = etcd.record.region.lease_ms}}};
  for (Machine& machine : machines) {
    start(machine);
  }
}

void World::forget_standby() {
  if (Machine* leader = primary(); leader != nullptr && leader->process->orders.duty.lead) {
    leader->process->protocol.forget_partner();
  }
}

void World::swap_later(const Record& last, const Record& next, std::optional<Tip> note,
                       Duration delay) {
  at(now + up_to(delay), [this, revision = last.revision, next, note] {
    if (etcd.record.revision == revision) {
      etcd.record = next;
      etcd.record.revision = revision + 1;
      etcd.note = note.value_or(etcd.note);
    }
  });
}

void World::step_towards_promotion(Duration delay) {
  const Record& own = etcd.record;
  const Record& theirs = partner->etcd.record;
  if (own.region.part == Part::kForced) {
    for (const Machine& machine : machines) {
      if (machine.process) {
        machine.process->protocol.vouch(own.voters);
      }
    }
  } else if (own.region.part == Part::kInCharge) {
    if (const Machine& leader = find(own.primary); leader.process) {
      leader.process->protocol.call_off_handover();
    }
  } else if (is_offered(theirs, own)) {
    swap_later(own, taken(own, theirs), theirs.region.handed, delay);
  } else if (is_offered(own, theirs)) {
    partner->swap_later(theirs, given_back(theirs, own), std::nullopt, delay);
  } else if (Machine* source = partner->primary();
             source != nullptr && own.region.part == Part::kStandby && theirs.epoch > own.epoch) {
    Names ready;
    for (const std::string& voter : own.voters) {
      if (const Machine& machine = find(voter); machine.process && machine.process->catch_up_to) {
        ready.push_back(name_abroad(name, voter));
      }
    }
    try {
      ready.size() >= 2 ? source->process->protocol.begin_handover(ready, own.generation) : void();
    } catch (const SqlError&) {
      return;  // It is busy with another change.
    }
  }
}

void World::force_promotion() {
  const Record own = etcd.record;
  if (own.region.part == Part::kForced || (own.region.part == Part::kInCharge && has_writer()) ||
      partner->etcd.record.region.partner.name.empty() || !was_paired(own.region)) {
    return;
  }
  Epoch last = std::max(last_used(own), own.region.partners_epoch);
  for (const Machine& machine : machines) {
    last = std::max(last, machine.log.empty() ? Epoch{} : machine.log.back());
  }
  etcd.record = forced(own,
                       Epoch{raw(last) + kFewestEpochsSkipped +
                             random() % (kMostEpochsSkipped - kFewestEpochsSkipped)},
                       {});
  ++etcd.record.revision;
  const Region& region = etcd.record.region;
  if (!own.region.is_leased || own.region.part == Part::kInCharge) {
    stage_->fenced_from = std::max(stage_->fenced_from, region.turn);
  }
  for (const auto& [turn, losses] : stage_->skips) {
    require(turn != region.turn && losses != region.forcing.losses &&
                (turn < region.turn) == (losses < region.forcing.losses),
            machines.front(), "is forced, and its sequences are not in the order of the turns");
  }
  stage_->skips[region.turn] = region.forcing.losses;
}

void World::reopen() {
  for (Machine& machine : machines) {
    if (machine.process) {
      machine.process->protocol.reopen(clock(machine));
    }
  }
}

void World::cut_off_from_partner() {
  const auto addresses = [](const World& region) {
    Names all{region.etcd_address};
    std::ranges::transform(region.machines, std::back_inserter(all), &Machine::address);
    return all;
  };
  for (const std::string& here : addresses(*this)) {
    for (const std::string& there : addresses(*partner)) {
      cuts.emplace(here, there);
      cuts.emplace(there, here);
    }
  }
}

bool World::has_writer() const {
  return std::ranges::any_of(machines, [this](const Machine& each) { return is_writer(each); });
}

// Its duty may be from orders that are older than its record.
bool World::has_stood_down(const Machine& primary) {
  return primary.process->protocol.record().region.part == Part::kStandby;
}

// A forced promotion promises nothing of what came before it.
void World::inherit_saved(const Machine& primary) {
  const Record& record = primary.process->protocol.record();
  primary.process->turn_led = record.region.turn;
  if (record.region.part == Part::kForced) {
    stage_->losses.insert(primary.process->duty.epoch);
  }
  if (partner == nullptr || primary.process->duty.epoch < last_led_ || has_stood_down(primary)) {
    return;
  }
  const Epoch led_before = std::exchange(last_led_, primary.process->duty.epoch);
  if (record.region.part == Part::kForced) {
    saved = primary.log;
    last_forced_ = last_led_;
  } else if (record.region.turn > turn_of_saved_ && partner->last_led_ > led_before) {
    // If the partner has been forced meanwhile, all that this primary saves is given up.
    saved = partner->turn_of_saved_ < record.region.turn ? partner->saved : saved;
    last_forced_ = std::max(last_forced_, partner->last_forced_);
  }
  turn_of_saved_ = record.region.turn;
}

void World::check_partner(const Machine& writer) {
  if (partner == nullptr) {
    return;
  }
  const auto turn_of = [](const Machine& of) { return of.process->turn_led; };
  for (const Machine& other : partner->machines) {
    require(!partner->is_writer(other) ||
                std::min(turn_of(writer), turn_of(other)) < stage_->fenced_from,
            writer, "writes beside the other region");
  }
}

}  // namespace baton::cluster::simulation
