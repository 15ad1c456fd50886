// The simulation's stand-in for cluster::RoleRunner, replication::Feed and replication::Follower.
// It keeps the contracts in protocol/types.h, and otherwise is as late and uneven as it may be.
#include <algorithm>
#include <cmath>

#include "cluster/recovery/fate.h"
#include "cluster/simulation/world.h"
#include "log/history.h"

namespace baton::cluster::simulation {
namespace {

Lsn position(std::size_t records) { return log::kLogStart + records; }

// Two logs with the same epoch at one position are the same up to there.
bool agree_through(const Records& one, const Records& other, std::size_t count) {
  return count == 0 ||
         (one.size() >= count && other.size() >= count && one[count - 1] == other[count - 1]);
}

}  // namespace

log::History World::history_of(const Records& records) const {
  log::History history{.end = position(records.size())};
  for (auto first = records.begin(); first != records.end();
       first = std::upper_bound(first, records.end(), *first)) {
    history.epochs.push_back({*first, position(first - records.begin())});
    if (stage_->losses.contains(*first)) {
      history.losses.push_back(history.epochs.back());
    }
  }
  return history;
}

Facts World::facts(const Machine& machine) const {
  const Process& process = *machine.process;
  Facts facts{
      .duty = process.duty,
      .tip = {machine.log.empty() ? Epoch{} : machine.log.back(), position(machine.log.size())},
      .sent = position(process.sent),
      .acknowledged = position(bug == Bug::kHandOverAtSaved ? process.saved : process.acknowledged),
      .saved = position(process.saved),
      .replayed = position(process.replayed),
      .oldest_log = machine.oldest_log,
      .damaged = machine.log_is_damaged,
      .needs_damaged_log = machine.needs_damaged_log,
      .full = now < machine.disk_full_until,
      .stopping = process.stopping,
      .trusted = process.trusted,
      .intact = process.intact,
      .readable = process.readable || process.open(),
      .connected = process.catch_up_to.has_value(),
      .open = process.open(),
      .lapsed = process.lapsed,
      .id_lead = skipping_ids && process.open() ? static_cast<std::uint64_t>(now / 2s) : 0,
      .zones = zones,
      .oldest_log_abroad = position(process.replayed),
      .version = version_of(machine.log),
      .newest_version = machine.newest_version};
  for (const auto& [name, stream] : process.streams) {
    if (stream.durable && (!stream.follower->borrows || bug == Bug::kLetBorrowersVote)) {
      (is_abroad(name) ? facts.abroad : facts.followers)[name] = position(*stream.durable);
    }
  }
  const bool is_busy = this->is_busy(machine);
  const Duration wait = is_busy ? queueing + link_queueing : 0s;
  facts.quickest_sync = machine.sync_time + (is_busy ? queueing : 0s);
  const std::uint64_t bytes = process.open() ? traffic : replicas_traffic;
  facts.disk_traffic = facts.network_traffic = {bytes, bytes};
  facts.disk_just_now = facts.network_just_now = is_busy ? facts.network_traffic : Traffic{};
  for (const Machine& other : machines) {
    if (other.name != machine.name && contains(process.protocol.record().voters, other.name)) {
      facts.quickest_round_trips[other.name] = machine.link_delay + other.link_delay + wait;
    }
  }
  facts.device_probes = machine.data_device_hung_since.value_or(now) / 500ms;
  return facts;
}

bool World::is_busy(const Machine& machine) const {
  const Process& process = *machine.process;
  return process.open() && (clock(machine) < process.orders.lease || dumping);
}

// A step is too long to show each of a trial's beacons, so it stands for as many as would fit.
void World::add_sickness(Machine& machine, Facts& facts) {
  Process& process = *machine.process;
  facts.kernel = machine.kernel.empty() ? machine.address : machine.kernel;
  if (now >= process.cpu_measured + 1s) {
    process.cpu_measured = now;
    facts.cpu = process.open() ? machine.cpu : CpuUse{};
    facts.cpu->stopped = std::max(
        {facts.cpu->stopped, machine.stopped, std::chrono::duration<double>(machine.nap).count()});
  }
  facts.cores = machine.cores;
  facts.syncs.add(machine.sync_time);
  if (machine.refill > 0s && now >= process.synced + machine.refill) {
    process.synced = now;
    facts.syncs.add(machine.refill);
  }
  const Duration interval = process.orders.longest_pause;
  const bool hurries = interval > 0s && interval < 5ms && process.open();
  const double round_trips = hurries ? 10 : process.orders.beacon ? 1 : 0;
  for (const auto& [name, time] : facts.quickest_round_trips) {
    const double loss =
        machine.link_loss + find(name).link_loss + (is_busy(machine) ? link_dropping : 0);
    if (const auto late = process.late_beacons.find(name); late == process.late_beacons.end()) {
      if (const Duration nap = find(name).nap;
          nap > 0s && now % 1s + 150ms < nap && now % 1s >= machine.nap) {
        process.late_beacons[name] = now - now % 1s + nap;
      } else if (loss > 0 && chance(1 - std::pow(1 - loss, 2 * round_trips))) {
        process.late_beacons[name] = now + 200ms;
      }
    } else if (now >= late->second) {
      process.late_beacons.erase(late);
      facts.late_round_trips[name] = 1;
    }
  }
}

ClusterVersion World::version_of(const Records& log) const {
  return log.empty() ? kFirstClusterVersion : stage_->versions.at(log.back());
}

Witness World::known_past_of(const Machine& machine) {
  const std::size_t saved = machine.process->saved;
  return {machine.process->protocol.known(),
          Tip{saved == 0 ? Epoch{} : machine.log[saved - 1], position(saved)}};
}

// Waiting for an election to lose something would take far more luck.
void World::check_voters() {
  const auto knows_better = [this](const Machine& each) {
    return is_behind(etcd.record, each.memory);
  };
  if (std::ranges::any_of(machines, knows_better)) {
    return;  // Those are not the voters.
  }
  if (etcd.record.region.part != Part::kInCharge || etcd.record.region.turn != turn_of_saved_) {
    return;  // They have saved nothing in this turn.
  }
  int trusted_without_saved = 0;
  for (const std::string& name : etcd.record.voters) {
    const Machine& voter = find(name);
    require(!voter.borrows, voter, "votes, though it keeps no log");
    if (voter.process && (voter.process->trusted || voter.process->intact) &&
        !agree_through(voter.log, saved, saved.size())) {
      require(++trusted_without_saved < 2, voter,
              "could help to elect a log that lacks saved records");
    }
  }
}

void World::do_duty(Machine& machine) {
  Process& process = *machine.process;
  require(version_of(machine.log) <= machine.newest_version, machine,
          "has log that its release cannot read");
  const bool disk_works = now >= machine.disk_hung_until;
  process.replayed = std::min(process.saved, process.replayed + machine.replayed_per_tick);
  if (process.duty != process.orders.duty && disk_works && chance(0.8)) {
    take_up_duty(machine);
  }
  if (process.duty.lead) {
    if (disk_works && chance(0.8)) {
      process.sent = machine.durable = machine.log.size();
    }
    lead(machine);
  } else if (!process.duty.follow.empty() &&
             now - process.heard >
                 (process.catch_up_to ? kSilenceLimit : weather.longest_delay * 2)) {
    World& source = is_abroad(process.duty.follow) ? *partner : *this;
    const std::vector<Machine*> primaries = source.all_named(name_at_home(process.duty.follow));
    source.connect(machine, *primaries[primaries.size() == 1 ? 0 : random() % primaries.size()]);
  }
}

void World::take_up_duty(Machine& machine) {
  Process& process = *machine.process;
  if (process.duty.lead) {  // The store is reopened.
    machine.log.resize(machine.durable);
    process.readable = false;
    process.streams.clear();
  }
  process.duty = process.orders.duty;
  process.session = 0;
  process.catch_up_to.reset();
  if (process.duty.lead) {
    inherit_saved(machine);
    // A candidate that was overtaken while it slept may lead on an old log, but can save nothing.
    const bool overtaken = (!saved.empty() && saved.back() > process.duty.epoch) ||
                           (last_led_ > process.duty.epoch && turn_of_saved_ > 0) ||
                           has_stood_down(machine);
    require(overtaken || agree_through(machine.log, saved, saved.size()), machine,
            "leads without all that was saved");
    machine.durable = machine.log.size();
    stage_->versions[process.duty.epoch] =
        std::max(version_of(machine.log), process.protocol.record().version);
    machine.log.push_back(process.duty.epoch);
    process.first_record = machine.log.size();
    process.acknowledged = 0;
    process.lapsed = process.orders.lapsed;
    process.trusted = true;
    machine.damaged = false;
  }
}

void World::lead(Machine& primary) {
  Process& process = *primary.process;
  if (process.open() && writing && chance(0.5)) {
    primary.log.insert(primary.log.end(), 1 + random() % 3, process.duty.epoch);
  }
  if (now >= primary.disk_hung_until || process.sent <= primary.durable) {
    process.sent = primary.log.size();
  }
  advance_saved(primary);
  std::erase_if(process.streams, [&](const auto& entry) {
    return now - entry.second.heard > 3s ||
           (is_abroad(entry.first) && process.protocol.record().region.partner.name.empty());
  });
  for (const auto& [name, stream] : process.streams) {
    if (chance(0.8)) {
      send_batch(primary, *stream.follower, stream);
    }
  }
}

void World::advance_saved(Machine& primary) {
  Process& process = *primary.process;
  for (const auto& [name, stream] : process.streams) {
    if (contains(process.orders.counted, name) && clock(primary) < process.orders.counts_until) {
      process.acknowledged = std::max(process.acknowledged, stream.durable.value_or(0));
    }
  }
  const std::size_t end = std::min(process.acknowledged, primary.durable);
  if (end >= process.first_record) {
    process.saved = end;
    if (process.duty.epoch < last_forced_) {
      return;
    }
    require(agree_through(primary.log, saved, std::min(end, saved.size())), primary,
            "saves records in place of saved ones");
    const Tip handed = etcd.record.region.handed;
    require(handed.epoch != process.duty.epoch || position(end) <= handed.end, primary,
            "saves more than it has handed over");
    if (end > saved.size()) {
      saved.insert(saved.end(), primary.log.begin() + std::ssize(saved), primary.log.begin() + end);
    }
  }
}

void World::connect(Machine& follower, Machine& primary) {
  const std::uint64_t session = follower.process->session = ++serial_;
  follower.process->catch_up_to.reset();
  follower.process->heard = now;
  send(follower, primary,
       [this, &follower, &primary, session, epoch = follower.process->duty.log_epoch(),
        serial = follower.process->serial, caller = name_of(follower),
        votes = contains(follower.process->protocol.record().voters, name_of(follower)),
        history = history_of(follower.log)] {
         Process& leader = *primary.process;
         if (!leader.duty.lead || leader.duty.epoch != epoch || !leader.admits(caller, serial) ||
             (votes && !contains(leader.protocol.record().voters, follower.name))) {
           return;
         }
         if (is_abroad(caller) && !leader.protocol.admit(partner->identity()).empty()) {
           return;
         }
         const std::size_t from =
             log::shared_prefix(history, history_of(primary.log)) - log::kLogStart;
         const std::size_t end =
             bug == Bug::kCatchUpOnlyToSaved ? leader.saved : primary.log.size();
         leader.streams[caller] = {.follower = &follower,
                                   .serial = serial,
                                   .session = session,
                                   .from = from,
                                   .heard = now};
         send(primary, follower,
              [this, &follower, session, from, end, other = history_of(primary.log)] {
                Process& process = *follower.process;
                if (process.session == session) {
                  const KnownPast own{.history = history_of(follower.log),
                                      .saved = position(process.saved)};
                  const Fate fate = fate_of({.own = own, .other = other}).fate;
                  // Only a forced promotion gives up saved log.
                  if (fate == Fate::kSetAside && !other.losses.empty()) {
                    follower.log.clear();
                    process.session = follower.durable = process.saved = process.replayed = 0;
                    process.trusted = process.intact = process.readable = false;
                    return;
                  }
                  require(from >= process.saved, follower, "must cut log that it has replayed");
                  require(fate == Fate::kGiveWay, follower,
                          "refuses a primary that has all that was saved");
                  follower.log.resize(from);
                  follower.durable = std::min(follower.durable, from);
                  process.catch_up_to = end;
                }
              });
       });
}

void World::send_batch(Machine& primary, Machine& follower, const Process::Stream& stream) {
  const Process& leader = *primary.process;
  const std::size_t from = std::max(stream.from, stream.durable.value_or(0));
  const std::size_t limit =
      contains(leader.orders.fed, name_of(follower)) ? leader.sent : leader.saved;
  const std::size_t most = now < follower.slow_until ? 2 : chance(0.5) ? 5 : 100;
  const std::size_t end = std::clamp(limit, from, from + random() % most);
  send(primary, follower,
       [this, &primary, &follower, from, session = stream.session, saved_end = leader.saved,
        epoch = leader.duty.epoch,
        records = Records(primary.log.begin() + from, primary.log.begin() + end)] {
         Process& process = *follower.process;
         if (process.session != session || !process.catch_up_to) {
           return;
         }
         process.heard = now;
         const std::size_t known = std::min(follower.log.size() - from, records.size());
         follower.log.insert(follower.log.end(), records.begin() + known, records.end());
         process.saved = std::max(process.saved, std::min(saved_end, follower.log.size()));
         require(epoch < last_forced_ || agree_through(follower.log, saved, process.saved),
                 follower, "replays unsaved log");
         if (now >= follower.disk_hung_until) {
           acknowledge(follower, primary);
         }
       });
}

void World::acknowledge(Machine& follower, Machine& primary) {
  Process& process = *follower.process;
  follower.durable = follower.log.size();
  if (follower.durable >= *process.catch_up_to) {
    process.trusted = true;
    follower.damaged = false;
  }
  process.readable |= process.saved >= *process.catch_up_to;
  send(
      follower, primary,
      [this, &follower, &primary, session = process.session,
       durable = assents(follower) ? follower.durable : std::min(follower.durable, process.saved)] {
        auto& streams = primary.process->streams;
        if (auto found = streams.find(name_of(follower));
            found != streams.end() && found->second.session == session) {
          found->second.durable = std::max(found->second.durable.value_or(0), durable);
          found->second.heard = now;
          advance_saved(primary);
        }
      });
}

}  // namespace baton::cluster::simulation
