// A cluster in simulated time: the real Protocol on each node, over a model of etcd, the network,
// disks and the replication stream. One seed decides everything.
//
// It checks as it runs that nothing saved is ever lost and that no primary can answer a stale read.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "cluster/protocol/protocol.h"
#include "log/history.h"

namespace baton::cluster::simulation {

using namespace std::chrono_literals;

// A log of one-byte records. Each is named by its epoch, since an epoch has one writer.
using Records = std::vector<Epoch>;

struct Weather {
  double loss = 0;
  Duration longest_delay = 2ms;
  double stragglers = 0;  // The share of messages that take up to three seconds.
};

struct Machine;

// What a node loses when it is killed.
struct Process {
  struct Stream {
    Machine* follower = nullptr;
    Serial serial = 0;
    std::uint64_t session = 0;
    std::size_t from = 0;
    std::optional<std::size_t> durable;
    Duration heard{};
  };

  Incarnation incarnation;
  Protocol protocol;
  Orders orders;
  Duty duty;
  Serial serial = 0;
  Holders holders;  // As cluster::Peers knows them.
  std::size_t saved = 0;
  std::size_t replayed = 0;
  bool trusted = false;
  bool intact = false;
  bool readable = false;
  bool stopping = false;

  Duration next_look{};  // At the partner.
  Duration cpu_measured{};
  Duration synced{};
  std::map<std::string, Duration> late_beacons;  // By voter: when its answer comes.

  // On a follower.
  std::uint64_t session = 0;
  std::optional<std::size_t> catch_up_to;  // Set while connected.
  Duration heard{};

  // On a primary.
  std::uint64_t turn_led = 0;
  std::size_t first_record = 0;
  std::size_t sent = 0;  // A batch is sent as its sync begins, so a hung sync is the last.
  std::size_t acknowledged = 0;
  std::map<std::string, Stream> streams;
  Names lapsed;

  // Whether a process with that serial may still be listened to.
  bool admits(const std::string& name, Serial of_caller);
  bool open() const { return duty.lead && replayed >= first_record; }
};

struct Machine {
  std::string name;
  std::string address;   // The same, unless it has been replaced.
  bool borrows = false;  // Its log is only in memory.
  double clock_rate = 1;
  Duration clock_jumps{};
  Duration last_jump{};
  Duration clock_stopped_at{};  // For the last time, if ever.
  Duration clock_stopped_for{};
  std::size_t replayed_per_tick = 1000;
  Records log;
  ClusterVersion newest_version = kFirstClusterVersion;  // Of its release.
  Lsn oldest_log{};
  bool log_is_damaged = false;
  bool needs_damaged_log = false;
  std::size_t durable = 0;
  Record memory;         // The newest that its disk has seen.
  Records backup;        // An earlier state of the disk.
  bool damaged = false;  // Its disk went back, and it has not caught up since.
  // If so, its port refuses connections while there is no process, and it keeps the receipt.
  bool powered = true;
  std::optional<Records> receipt;  // What its last process had synced.
  Duration paused_until{};
  Duration disk_hung_until{};
  std::optional<Duration> data_device_hung_since;  // Its log is on another.
  Duration disk_full_until{};
  Duration slow_until{};  // It takes log more slowly than the primary writes it.
  // What it measures. The messages themselves go by the weather.
  Duration sync_time = 300us;
  Duration link_delay = 200us;
  double link_loss = 0;  // Each way.
  CpuUse cpu;            // If it leads.
  double stopped = 0;    // Whether or not it does.
  Duration refill{};     // If set, its disk is quick, but then has it wait for so long.
  Duration nap{};        // It stands still for so long at the start of each second.
  unsigned cores = 4;
  std::string kernel;  // Empty for one of its own.
  Incarnation last_incarnation{};
  std::unique_ptr<Process> process;
};

// What two regions have in common.
struct Stage {
  std::mt19937_64 random;
  Duration now{};
  Weather weather;
  std::set<std::pair<std::string, std::string>> cuts;  // From and to: an address, or an etcd's.
  bool cuts_reject = false;  // As a firewall may, so that a live node's port seems closed.
  std::string violation;     // The first broken promise. It stops the run.
  std::multimap<Duration, std::function<void()>> events;
  std::uint64_t serial = 0;
  std::map<Epoch, ClusterVersion> versions;      // As each epoch's first record has it.
  std::set<Epoch> losses;                        // Those that forced promotions began.
  std::map<std::uint64_t, std::uint64_t> skips;  // The losses of each forced turn.
  std::uint64_t fenced_from = 0;  // A region with a lower turn was forced out with no lease.
};

class World {
  const std::shared_ptr<Stage> stage_;

 public:
  // The first three machines are the first voters.
  World(std::uint64_t seed, std::size_t machines);
  // The standby of one that has yet to run. Running either runs both.
  World(World& source, std::size_t machines, Duration lease);
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  // As `baton promote` would here, one step of it, which lands within `delay` if at all.
  void step_towards_promotion(Duration delay);
  void force_promotion();
  // As `baton reopen` would.
  void reopen();
  // As `baton forget --standby` would.
  void forget_standby();
  // A standby loses its disks and its etcd, and is founded anew in the same place.
  void rebuild();
  // Pauses it, as a hypervisor may.
  void stop_clock(Machine& machine, Duration time);
  // Both ways, etcd included.
  void cut_off_from_partner();
  // Whether any of its nodes would answer as a primary now.
  bool has_writer() const;

  void run_for(Duration duration);
  // Returns how long it took for `done` to hold, or nothing after `longest`.
  std::optional<Duration> run_until(const std::function<bool()>& done, Duration longest);

  void start(Machine& machine);
  void kill(Machine& machine);
  // Of a machine with no process.
  void replace_disk(Machine& machine, Records contents);

  // Gives the name to a new machine with an empty disk. Returns the old one, whose process goes on
  // until it reads etcd.
  Machine& replace_machine(Machine& machine);

  // The machine that is taking writes in the newest epoch, if any.
  Machine* primary();
  bool chance(double probability) { return std::bernoulli_distribution(probability)(random); }
  Duration up_to(Duration longest) { return Duration(random() % (longest.count() + 1)); }

  std::mt19937_64& random = stage_->random;
  Duration& now = stage_->now;
  Weather& weather = stage_->weather;
  std::set<std::pair<std::string, std::string>>& cuts = stage_->cuts;
  bool& cuts_reject = stage_->cuts_reject;
  std::string& violation = stage_->violation;

  const std::string name = "first";
  const std::string etcd_address = "etcd";
  std::string id = name;
  World* partner = nullptr;
  std::vector<Machine> machines;
  std::deque<Machine> replaced;
  RegistryState etcd;
  Zones zones;
  bool writing = true;
  std::uint64_t traffic = 20 << 20;  // Each way, on the primary's disk and link.
  std::uint64_t replicas_traffic = 0;
  Duration queueing{};        // Added to its times while it takes statements.
  Duration link_queueing{};   // The same, but only to its round trips.
  double link_dropping = 0;   // Added to its loss while it takes statements.
  bool dumping = false;       // Its disk and link then stay as busy while it takes none.
  bool skipping_ids = false;  // The primary then wants a greater lead every two seconds.
  std::uint64_t beacons = 0;

  // Deliberate bugs, to show that the checks can fail.
  enum class Bug : std::uint8_t {
    kNone,
    kCatchUpOnlyToSaved,
    kKnowVotersByNameAlone,
    kBelieveAnyReceipt,
    kLetBorrowersVote,
    kHandOverAtSaved,
    kLeaseFromAnswer,
    kVotersNeedNoLease,
    kKnowPartnerByNameAlone
  };
  Bug bug = Bug::kNone;

  Records saved;  // Everything that any primary has reported saved.

 private:
  using Action = std::function<void()>;

  void at(Duration time, Action action) { stage_->events.emplace(time, std::move(action)); }
  void transmit(const std::string& from, const std::string& to, Action arrive);
  void send(Machine& from, Machine& to, Action arrive);
  void when_awake(Machine& machine, Incarnation incarnation, Action action);
  Machine& find(const std::string& name);
  std::vector<Machine*> all_named(const std::string& name);
  Deadline clock(const Machine& machine) const;
  void require(bool holds, const Machine& machine, std::string_view promise);

  void tick(Machine& machine);
  void step(Machine& machine);
  void send_beacon(Machine& from, Machine& to, const std::shared_ptr<const Beacon>& beacon);
  void call_etcd(Machine& machine, const RegistryRequest& request);
  RegistryState transact(Machine& machine, Incarnation caller, const RegistryRequest& request);
  void canvass(Machine& voter);
  void check_reads(Machine& reader);
  bool is_writer(const Machine& machine) const;
  void found(const std::string& prefix, Region region);

  // Between regions, in regions.cpp.
  void look_at_partner(Machine& machine);
  void swap_later(const Record& last, const Record& next, std::optional<Tip> note, Duration delay);
  bool assents(const Machine& voter) const;
  bool is_confirmed(const Machine& primary) const;
  Partner identity() const;
  static bool has_stood_down(const Machine& primary);
  void inherit_saved(const Machine& primary);
  void check_partner(const Machine& writer);
  // What this region's primary calls it.
  std::string name_of(const Machine& follower) const;

  // The model of the role runner and of replication, in streams.cpp.
  Facts facts(const Machine& machine) const;
  void add_sickness(Machine& machine, Facts& facts);
  bool is_busy(const Machine& machine) const;
  ClusterVersion version_of(const Records& log) const;
  log::History history_of(const Records& records) const;
  static Witness known_past_of(const Machine& machine);
  void check_voters();
  void do_duty(Machine& machine);
  void take_up_duty(Machine& machine);
  void lead(Machine& primary);
  void advance_saved(Machine& primary);
  void connect(Machine& follower, Machine& primary);
  void send_batch(Machine& primary, Machine& follower, const Process::Stream& stream);
  void acknowledge(Machine& follower, Machine& primary);

  std::uint64_t& serial_ = stage_->serial;
  std::uint64_t turn_of_saved_ = 0;
  Epoch last_led_{};     // Only with a partner.
  Epoch last_forced_{};  // What earlier epochs save is given up.
};

}  // namespace baton::cluster::simulation
