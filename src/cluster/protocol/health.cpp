#include "cluster/protocol/health.h"

#include <algorithm>

namespace baton::cluster {
namespace {

constexpr int kStarvedSeconds = 4;
constexpr double kMostShareIfStarved = 1.0 / 3;
constexpr double kLeastStoppedIfStarved = 0.4;
constexpr double kLeastQueuedIfStarved = 0.75;
constexpr double kMostStoppedIfWell = 0.15;
constexpr double kLeastStoppedIfLate = 0.1;
constexpr Duration kMemoryOfStops = std::chrono::seconds(2);
constexpr Duration kStartOfTerm = std::chrono::minutes(1);

}  // namespace

std::string_view describe(Sickness sickness) {
  switch (sickness) {
    case Sickness::kSlowDisk:
      return "its disk has become much slower than the voters'";
    case Sickness::kSlowLink:
      return "its link has become much slower than the voters'";
    case Sickness::kLossyLink:
      return "its link loses far more packets than the voters'";
    case Sickness::kShortOfCpu:
      return "it gets so little CPU that it is much slower than it should be";
    case Sickness::kNone:
      break;
  }
  return "";
}

void Health::on_beacon(const Beacon& beacon) {
  voters_[beacon.from] = {.sync = Duration(beacon.sync_time),
                          .typical_sync = Duration(beacon.typical_sync),
                          .round_trip = Duration(beacon.round_trip),
                          .disk_traffic = beacon.disk_traffic,
                          .losses = beacon.losses,
                          .stopped = beacon.stopped,
                          .kernel = beacon.kernel,
                          .gave_up_for = beacon.gave_up_for};
}

void Health::step(const Facts& facts, const Record& record, const Names& voters, Duration awake) {
  if (facts.open) {
    watch_devices(facts, record, voters, awake);
    if (facts.cpu) {
      watch_cpu(*facts.cpu, facts.kernel, voters);
    }
    judge_successors(voters, awake);
  }
}

// A process that stands still makes its beacons late too, so that comes first.
Sickness Health::sickness() const {
  return starved_seconds_ >= kStarvedSeconds           ? Sickness::kShortOfCpu
         : disk_.is_slow() || throttle_.is_throttled() ? Sickness::kSlowDisk
         : link_.is_slow()                             ? Sickness::kSlowLink
         : loss_.is_lossy()                            ? Sickness::kLossyLink
                                                       : Sickness::kNone;
}

// Against the slower voter, since either may take over.
void Health::watch_devices(const Facts& facts, const Record& record, const Names& voters,
                           Duration awake) {
  SlowWatch::Voters disks;
  SlowWatch::Voters links;
  double losses = 0;
  Duration typical_sync{};
  bool knows_typical_sync = true;
  for (const std::string& voter : voters) {
    const Voter& its = voters_[voter];
    disks.add(its.sync, its.disk_traffic);
    links.add(its.round_trip);
    losses += its.losses;
    typical_sync = std::max(typical_sync, its.typical_sync);
    knows_typical_sync &= its.typical_sync != Duration::zero();
  }
  // Only reads must fall in a trial. Checkpoints go on through it, and the voters have those too.
  disk_.step(facts.quickest_sync, {facts.disk_traffic, {.in = facts.disk_just_now.in}}, disks,
             awake);
  // If the load is too much for the disk as well, a trial would only hold clients up.
  link_.step(round_trip_to_a_replica(facts, record),
             {facts.network_traffic, facts.network_just_now, !disk_.is_overloaded()}, links, awake);
  throttle_.step(facts, knows_typical_sync ? typical_sync : Duration::zero(), awake);
  loss_.step(facts, voters, losses, awake);
  if (have_all_stood_still(voters, awake)) {
    loss_.forget();
  }
}

// Their answers are then late with no loss. If they stop together, neither sees that of the other.
bool Health::have_all_stood_still(const Names& voters, Duration awake) {
  std::size_t excused = 0;
  for (const std::string& voter : voters) {
    Duration& until = excused_until_[voter];
    until = voters_[voter].stopped >= kLeastStoppedIfLate ? awake + kMemoryOfStops : until;
    excused += awake < until ? 1 : 0;
  }
  return excused >= 2;
}

// Whoever takes its cores would take those of a successor on the same machine too.
void Health::watch_cpu(const CpuUse& use, const std::string& kernel, const Names& voters) {
  const auto is_well = [&](const std::string& voter) {
    return voters_[voter].stopped <= kMostStoppedIfWell;
  };
  const auto is_elsewhere = [&](const std::string& voter) {
    return !voters_[voter].kernel.empty() && voters_[voter].kernel != kernel;
  };
  const bool waits =
      use.stopped >= kLeastStoppedIfStarved ||
      (use.queued >= kLeastQueuedIfStarved && std::ranges::all_of(voters, is_elsewhere));
  const bool is_starved =
      waits && use.share < kMostShareIfStarved && std::ranges::all_of(voters, is_well);
  starved_seconds_ = std::clamp(starved_seconds_ + (is_starved ? 1 : -1), 0, kStarvedSeconds + 1);
}

void Health::judge_successors(const Names& voters, Duration awake) {
  const Sickness own = sickness();
  const bool is_inherited = own == inherited_ && awake < inherited_until_;
  is_shared_ = own != Sickness::kNone &&
               (is_inherited || std::ranges::any_of(voters, [&](const std::string& voter) {
                  return voters_[voter].gave_up_for == own;
                }));
  if (is_shared_ && (is_inherited || awake < began_ + kStartOfTerm)) {
    inherited_ = own;
    inherited_until_ = awake + kMemoryOfSickness;
  }
}

}  // namespace baton::cluster
