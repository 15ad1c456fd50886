// Random faults for a simulated cluster.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>

#include "base/error.h"
#include "cluster/simulation/world.h"

namespace baton::cluster::simulation {

using Counts = std::map<std::string, std::uint64_t>;

inline constexpr ClusterVersion kNextVersion{raw(kFirstClusterVersion) + 1};

// Does harm at random, but never has two disks gone back at once, which nothing could survive.
class Storm {
 public:
  enum class Machines : std::uint8_t {
    kStay,
    kAreReplaced,
    kSkipIds,
    kHaveZones,
    kAreUpgraded,
    kGetSlow,
    kFallSick,
    kBorrow
  };

  Storm(World& world, Counts& counts, Machines machines)
      : world_(world), counts_(counts), machines_(machines) {}

  // Faults come in bursts, so that most of them hit a cluster that was working a moment ago.
  void rage_for(Duration duration) {
    for (const Duration end = world_.now + duration; world_.now < end;) {
      const Duration longest_gap = world_.chance(0.6) ? 100ms : 2s;
      for (auto faults = 1 + world_.random() % 6; faults > 0; --faults) {
        strike(pick());
        watch_for(world_.up_to(longest_gap));
      }
      watch_for(world_.up_to(world_.chance(0.15) ? 16s : 3s));
      if (world_.chance(0.8)) {
        pass();
        watch_for(world_.up_to(1s));
      }
    }
  }

  void strike_one() { strike(pick()); }

  void pass() {
    world_.weather = {};
    world_.cuts.clear();
    for (Machine& machine : world_.machines) {
      if (machine.newest_version < world_.etcd.record.version) {
        ++counts_["nodes that were too old"];
        install(machine, kNextVersion);
      }
      if (!machine.process) {
        world_.start(machine);
      }
    }
    // One bad disk beside one that only lagged looks like two bad ones. Nothing else gets help.
    if (std::ranges::any_of(world_.machines, [](const Machine& machine) {
          return machine.process->protocol.obstacle().starts_with("two voters' disks");
        })) {
      ++counts_["recoveries"];
      for (const Machine& machine : world_.machines) {
        machine.process->protocol.vouch(world_.etcd.record.voters);
      }
    }
  }

 private:
  void watch_for(Duration duration) {
    const Record before = world_.etcd.record;
    world_.run_for(duration);
    counts_["epochs"] += raw(world_.etcd.record.epoch) - raw(before.epoch);
    counts_["voters replaced"] += world_.etcd.record.voters != before.voters ? 1 : 0;
  }

  Machine& pick() {
    Machine* primary = world_.primary();
    return primary != nullptr && world_.chance(0.25)
               ? *primary
               : world_.machines[world_.random() % world_.machines.size()];
  }

  void strike(Machine& machine) {
    if (!machine.process) {
      return restart(machine);
    }
    if (machines_ == Machines::kAreReplaced && world_.chance(0.3)) {
      return replace(machine);
    }
    if (machines_ == Machines::kAreUpgraded && world_.chance(0.4)) {
      return upgrade(machine);
    }
    if (machines_ == Machines::kGetSlow && world_.chance(0.3)) {
      for (Machine& each : world_.machines) {
        const bool leads = &each == world_.primary();
        each.sync_time = leads && world_.chance(0.5) ? 5ms : 300us;
        each.link_delay = leads && world_.chance(0.5) ? 5ms : 200us;
      }
      world_.traffic += world_.traffic / 3;
    }
    if (machines_ == Machines::kFallSick && world_.chance(0.3)) {
      for (Machine& each : world_.machines) {
        const bool leads = &each == world_.primary();
        each.link_loss = leads && world_.chance(0.5) ? 0.1 : 0;
        each.stopped = leads && world_.chance(0.5) ? 0.8 : 0;
      }
    }
    switch (world_.random() % 19) {
      case 0:
      case 1:
        return crash(machine);
      case 2:
      case 3:
        crash(machine);
        return restart(machine);
      case 4:
        return pause(machine);
      case 5:
        ++counts_["hung disks"];
        machine.disk_hung_until = world_.now + world_.up_to(12s);
        return;
      case 6:
      case 7:
        return cut(machine);
      case 8:
        return change_weather();
      case 9:
        return switch_over(machine);
      case 10:
        machine.backup.assign(machine.log.begin(), machine.log.begin() + machine.durable);
        return;
      case 11:
        return world_.chance(0.2) ? crash_all() : void();
      case 12:
        return slow_down();
      case 13:
      case 14:
        return call_election(machine);
      case 15:
        return jump_clock(machine);
      case 16:
        ++counts_["full disks"];
        machine.disk_full_until = world_.now + world_.up_to(12s);
        return;
      default:
        return world_.cuts.clear();
    }
  }

  void crash(Machine& machine) {
    ++counts_["crashes"];
    world_.kill(machine);
    machine.powered = world_.chance(0.7);
  }

  void install(Machine& machine, ClusterVersion version) {
    world_.kill(machine);
    machine.newest_version = version;
    world_.start(machine);
  }

  // The version is raised without a look at the other nodes, which may have been put back since.
  void upgrade(Machine& machine) {
    if (machine.newest_version != kNextVersion) {
      install(machine, kNextVersion);
    } else if (&machine == world_.primary()) {
      switch_over(machine, kNextVersion);
    } else if (world_.etcd.record.version != kNextVersion) {
      ++counts_["releases put back"];
      install(machine, kFirstClusterVersion);
    }
  }

  void crash_all() {
    ++counts_["crashes of all"];
    std::ranges::for_each(world_.machines, [&](Machine& machine) { world_.kill(machine); });
    std::ranges::for_each(world_.machines, [&](Machine& machine) { restart(machine); });
  }

  void restart(Machine& machine) {
    if (world_.chance(0.5) && std::ranges::none_of(world_.machines, &Machine::damaged)) {
      ++counts_["old or empty disks"];
      Records contents = world_.chance(0.5) ? machine.backup : Records{};
      if (world_.chance(0.5)) {  // Only the last few syncs are undone.
        contents = machine.log;
        contents.resize(contents.size() - std::min(contents.size(), world_.random() % 8));
      }
      world_.replace_disk(machine, std::move(contents));
    }
    world_.start(machine);
  }

  // The old machine was only frozen, and has lost its way to etcd.
  void replace(Machine& machine) {
    if (machine.process->serial != 0 && std::ranges::none_of(world_.machines, &Machine::damaged)) {
      ++counts_["machines replaced while running"];
      Machine& old = world_.replace_machine(machine);
      old.paused_until = world_.now + world_.up_to(world_.chance(0.5) ? 100ms : 5s);
      world_.cuts.emplace(old.address, "etcd");
    }
  }

  void pause(Machine& machine) {
    ++counts_["pauses"];
    machine.paused_until = world_.now + world_.up_to(world_.chance(0.8) ? 4s : 14s);
  }

  // As when a virtual machine is moved. Jumps in close succession are a clock that runs too fast.
  void jump_clock(Machine& machine) {
    if (world_.now > machine.last_jump + kSilenceLimit) {
      ++counts_["clock jumps"];
      machine.clock_jumps += world_.up_to(world_.chance(0.5) ? Duration(3s) : Duration(24h));
      machine.last_jump = world_.now;
    }
  }

  void cut(const Machine& machine) {
    ++counts_["partitions"];
    world_.cuts_reject = world_.chance(0.5);
    Names others = {world_.etcd_address};
    std::ranges::transform(world_.machines, std::back_inserter(others), &Machine::address);
    const double share = world_.chance(0.5) ? 1 : 0.4;
    const auto directions = 1 + world_.random() % 3;
    for (const std::string& other : others) {
      if (!world_.chance(share)) {
        continue;
      }
      if ((directions & 1) != 0) {
        world_.cuts.emplace(machine.address, other);
      }
      if ((directions & 2) != 0) {
        world_.cuts.emplace(other, machine.address);
      }
    }
  }

  void slow_down() {
    ++counts_["slow streams"];
    for (Machine& machine : world_.machines) {
      machine.slow_until = world_.chance(0.7) ? world_.now + world_.up_to(40s) : Duration{};
    }
  }

  // As if a swap landed that was sent long ago. Safety must not rest on the voters' forecast.
  void call_election(const Machine& machine) {
    Record& record = world_.etcd.record;
    if (contains(record.voters, machine.name) && record.region.part == Part::kInCharge) {
      ++counts_["needless elections"];
      record = {.revision = record.revision + 1,
                .epoch = successor(record.epoch),
                .primary = machine.name,
                .incarnation = machine.last_incarnation,
                .voters = record.voters,
                .generation = record.generation,
                .id_lead = record.id_lead,
                .version = record.version,
                .region = record.region};
    }
  }

  void change_weather() {
    world_.weather = {.loss = world_.chance(0.5) ? 0 : 0.2,
                      .longest_delay = 1ms + world_.up_to(150ms),
                      .stragglers = world_.chance(0.5) ? 0 : 0.1};
  }

  void switch_over(const Machine& machine, ClusterVersion version = {}) {
    try {
      machine.process->protocol.begin_switchover("", version);
      ++counts_["switchovers"];
    } catch (const SqlError&) {
      ++counts_["switchovers refused"];
    }
  }

  World& world_;
  Counts& counts_;
  Machines machines_;
};

inline std::string describe(const World& world) {
  std::string text;
  for (const Machine& machine : world.machines) {
    const Process& process = *machine.process;
    text += fmt::format("\n{}: epoch {}, stance {}, {} records, trusted {}, serving {}; {}",
                        machine.name, raw(process.duty.epoch), raw(process.protocol.stance()),
                        machine.log.size(), process.trusted, process.orders.serve,
                        process.protocol.obstacle());
  }
  return text;
}

inline std::uint64_t seed_count() {
  if (const char* asked = std::getenv("BATON_SEEDS")) {
    return std::stoull(asked);
  }
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return 150;
#else
  return 2000;
#endif
}

}  // namespace baton::cluster::simulation
