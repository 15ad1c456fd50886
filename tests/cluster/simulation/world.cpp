#include "cluster/simulation/world.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace baton::cluster::simulation {

bool Process::admits(const std::string& name, Serial of_caller) {
  holders[name] = std::max(holders[name], of_caller);
  std::erase_if(streams,
                [this](const auto& each) { return each.second.serial < holders[each.first]; });
  return of_caller == holders[name];
}

World::World(std::uint64_t seed, std::size_t count)
    : stage_(std::make_shared<Stage>(Stage{std::mt19937_64(seed)})), machines(count) {
  found("", {});
}

void World::found(const std::string& prefix, Region region) {
  for (std::size_t i = 0; i < machines.size(); ++i) {
    machines[i].name = fmt::format("n{}", i);
    machines[i].address = prefix + machines[i].name;
    machines[i].clock_rate = std::uniform_real_distribution(0.95, 1.05)(random);
  }
  etcd.record = {
      .revision = 1, .primary = "n0", .voters = {"n0", "n1", "n2"}, .region = std::move(region)};
  for (Machine& machine : machines) {
    start(machine);
  }
}

void World::run_for(Duration duration) {
  const Duration end = now + duration;
  auto& events = stage_->events;
  while (violation.empty() && !events.empty() && events.begin()->first <= end) {
    auto event = events.extract(events.begin());
    now = event.key();
    event.mapped()();
  }
  now = end;
}

std::optional<Duration> World::run_until(const std::function<bool()>& done, Duration longest) {
  for (const Duration start = now; violation.empty() && now - start <= longest; run_for(10ms)) {
    if (done()) {
      return now - start;
    }
  }
  return std::nullopt;
}

void World::start(Machine& machine) {
  const Incarnation incarnation{++serial_};
  const bool has_receipt = std::exchange(machine.powered, true) && machine.receipt;
  machine.last_incarnation = incarnation;
  machine.process = std::make_unique<Process>(
      Process{incarnation, Protocol(machine.name, incarnation, clock(machine), machine.memory)});
  machine.process->protocol.set_cluster(identity());
  machine.process->intact =
      has_receipt &&
      (bug == Bug::kBelieveAnyReceipt ||
       std::ranges::mismatch(*machine.receipt, machine.log).in1 == machine.receipt->end());
  tick(machine);
}

void World::kill(Machine& machine) {
  if (const std::unique_ptr<Process> last = std::move(machine.process)) {
    machine.receipt.reset();
    if (last->trusted || last->intact) {
      machine.receipt.emplace(machine.log.begin(), machine.log.begin() + machine.durable);
    }
  }
  machine.paused_until = {};
  machine.durable += random() % (machine.log.size() - machine.durable + 1);
  if (machine.borrows) {
    machine.durable = 0;
    machine.receipt.reset();
  }
  machine.log.resize(machine.durable);
}

void World::replace_disk(Machine& machine, Records contents) {
  machine.log = std::move(contents);
  machine.durable = machine.log.size();
  machine.memory = {};
  machine.damaged = true;
}

// Whatever was on its way to the old process is lost.
Machine& World::replace_machine(Machine& machine) {
  Machine& old = replaced.emplace_back(
      std::exchange(machine, {.name = machine.name, .address = machine.address, .damaged = true}));
  old.address = fmt::format("{}-{}", old.name, replaced.size());
  old.process->protocol.on_registry(std::nullopt, clock(old));
  at(now, [this, &old] { when_awake(old, old.last_incarnation, [this, &old] { tick(old); }); });
  start(machine);
  return old;
}

Machine* World::primary() {
  Machine& machine = find(etcd.record.primary);
  const Process* process = machine.process.get();
  const bool takes_writes = process != nullptr && process->duty.epoch == etcd.record.epoch &&
                            process->open() && process->orders.serve &&
                            clock(machine) < process->orders.lease;
  return takes_writes ? &machine : nullptr;
}

void World::transmit(const std::string& from, const std::string& to, Action arrive) {
  if ((cuts.empty() || !cuts.contains({from, to})) && !chance(weather.loss)) {
    at(now + up_to(chance(weather.stragglers) ? 3s : weather.longest_delay), std::move(arrive));
  }
}

void World::send(Machine& from, Machine& to, Action arrive) {
  transmit(from.address, to.address,
           [this, &to, incarnation = to.last_incarnation, arrive = std::move(arrive)]() mutable {
             when_awake(to, incarnation, std::move(arrive));
           });
}

void World::when_awake(Machine& machine, Incarnation incarnation, Action action) {
  if (!machine.process || machine.process->incarnation != incarnation) {
    return;
  }
  if (now >= machine.paused_until) {
    return action();
  }
  at(machine.paused_until + up_to(5ms), [=, this, &machine, action = std::move(action)]() mutable {
    when_awake(machine, incarnation, std::move(action));
  });
}

Machine& World::find(const std::string& name) {
  return *std::ranges::find(machines, name, &Machine::name);
}

std::vector<Machine*> World::all_named(const std::string& name) {
  std::vector<Machine*> found = {&find(name)};
  for (Machine& old : replaced) {
    if (old.name == name && old.process) {
      found.push_back(&old);
    }
  }
  return found;
}

Deadline World::clock(const Machine& machine) const {
  const Duration lost = std::min(now - machine.clock_stopped_at, machine.clock_stopped_for);
  return Deadline(std::chrono::duration_cast<Duration>((1h + now - lost) * machine.clock_rate)) +
         machine.clock_jumps;
}

void World::require(bool holds, const Machine& machine, std::string_view promise) {
  if (!holds && violation.empty()) {
    violation = fmt::format("at {} ms, {} {}", now / 1ms, machine.address, promise);
  }
}

void World::tick(Machine& machine) {
  do_duty(machine);
  look_at_partner(machine);
  check_voters();
  step(machine);
  at(now + kBeaconInterval / 2 + up_to(kBeaconInterval / 2),
     [this, &machine, incarnation = machine.last_incarnation] {
       when_awake(machine, incarnation, [this, &machine] { tick(machine); });
     });
}

void World::step(Machine& machine) {
  Process& process = *machine.process;
  Facts all_facts = facts(machine);
  add_sickness(machine, all_facts);
  process.orders = process.protocol.step(all_facts, clock(machine));
  for (const auto& [voter, serial] : process.protocol.holders()) {
    process.admits(voter, serial);
  }
  if (process.orders.canvass) {
    canvass(machine);
  }
  if (process.orders.request) {
    call_etcd(machine, *process.orders.request);
  }
  if (process.orders.beacon) {
    ++beacons;
    const auto beacon = std::make_shared<const Beacon>(std::move(*process.orders.beacon));
    for (const std::string& voter : beacon->record.voters) {
      for (Machine* to : voter == machine.name ? std::vector<Machine*>() : all_named(voter)) {
        send_beacon(machine, *to, beacon);
      }
    }
  }
  std::ranges::for_each(machines, [this](Machine& reader) { check_reads(reader); });
}

bool World::is_writer(const Machine& machine) const {
  const Process* process = machine.process.get();
  return process && process->open() && process->orders.serve &&
         clock(machine) < process->orders.lease &&
         (machine.clock_stopped_for == 0s || is_confirmed(machine));
}

void World::check_reads(Machine& reader) {
  if (is_writer(reader)) {
    require(reader.process->saved >= saved.size(), reader,
            "could answer a stale read as the primary");
    check_partner(reader);
  }
}

void World::canvass(Machine& voter) {
  Findings findings;
  for (const Machine& other : machines) {
    if (contains(voter.process->protocol.record().voters, other.name)) {
      continue;
    }
    if (other.process && now >= other.paused_until &&
        !cuts.contains({voter.address, other.address})) {
      findings.witnesses.push_back(known_past_of(other));
    } else {
      findings.all_answered = false;
    }
  }
  at(now + up_to(weather.longest_delay), [=, this, &voter, caller = voter.last_incarnation] {
    when_awake(voter, caller, [=, &voter] { voter.process->protocol.on_findings(findings); });
  });
}

void World::send_beacon(Machine& from, Machine& to, const std::shared_ptr<const Beacon>& beacon) {
  const auto refused = [&from, gone = to.last_incarnation] {
    from.process->protocol.on_gone(gone);
  };
  if (cuts_reject && cuts.contains({from.address, to.address})) {
    send(from, from, refused);
  } else if (to.process) {
    send(from, to, [this, &to, beacon] {
      if (to.process->admits(beacon->from, beacon->serial)) {
        to.process->protocol.on_beacon(*beacon, clock(to));
      }
    });
  } else if (to.powered) {
    send(to, from, refused);
  }
}

// A request may take effect after its caller has given up on it, or has been killed.
void World::call_etcd(Machine& machine, const RegistryRequest& request) {
  const auto answer = [this, &machine, incarnation = machine.last_incarnation,
                       answered = std::make_shared<bool>()](std::optional<RegistryState> state) {
    if (!std::exchange(*answered, true)) {
      when_awake(machine, incarnation, [this, &machine, state = std::move(state)] {
        Process& process = *machine.process;
        if (state && state->holders.at(machine.name) > state->serial) {
          return kill(machine);
        }
        if (state && !state->went_back) {
          machine.memory = state->record;
          for (const auto& [name, serial] : state->holders) {
            process.admits(name, serial);
          }
        }
        process.protocol.on_registry(state, clock(machine));
        step(machine);
      });
    }
  };
  at(now + 500ms, [answer] { answer(std::nullopt); });
  transmit(machine.address, etcd_address,
           [this, &machine, request, answer, caller = machine.last_incarnation] {
             transmit(etcd_address, machine.address,
                      [answer, state = transact(machine, caller, request)] { answer(state); });
           });
}

// What cluster::Membership and etcd do together.
RegistryState World::transact(Machine& machine, Incarnation caller,
                              const RegistryRequest& request) {
  Serial serial = 0;
  if (Process* process = machine.process.get(); process && process->incarnation == caller) {
    if (process->serial == 0) {
      process->serial = bug == Bug::kKnowVotersByNameAlone ? 1 : ++serial_;
    }
    serial = process->serial;
    etcd.holders[machine.name] = std::max(etcd.holders[machine.name], serial);
  }
  if (request.revision == etcd.record.revision && !(request.record && etcd.went_back)) {
    etcd.note = request.note.value_or(etcd.note);
    if (request.record) {
      require(request.record->id_lead >= etcd.record.id_lead, machine, "lowers the IDs' lead");
      require(request.record->version >= etcd.record.version, machine, "lowers the version");
      etcd.record = *request.record;
      etcd.record.revision = request.revision + 1;
    }
  }
  etcd.went_back |= is_behind(etcd.record, request.known);
  RegistryState state = etcd;
  state.serial = serial;
  return state;
}

}  // namespace baton::cluster::simulation
