// What the failover protocol takes in and gives out.
#pragma once

#include <algorithm>
#include <chrono>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/release.h"
#include "base/spent_time.h"
#include "pages/room_report.h"

namespace baton::cluster {

inline constexpr Duration kBeaconInterval = std::chrono::milliseconds(50);
inline constexpr Duration kQuietBeaconInterval = 3 * kBeaconInterval;  // With no writes.
inline constexpr Duration kBeaconLifetime = std::chrono::milliseconds(500);
// A primary and its voters give each other up after this long without a word.
inline constexpr Duration kSilenceLimit = std::chrono::seconds(2);
// A primary reads for kLease after it asked, and the voter that agreed helps to elect nobody for
// kPromise after it was asked. The difference allows for clocks that run at different rates.
// A killed primary's successor waits the promise out (journal/leases-and-firewalls.md).
inline constexpr Duration kLease = std::chrono::milliseconds(400);
inline constexpr Duration kPromise = std::chrono::milliseconds(480);

using Names = std::vector<std::string>;

inline bool contains(const Names& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

using Zones = std::map<std::string, std::string>;  // By node, of those that have one.

// One run of a node's process. Random, and never zero.
enum class Incarnation : std::uint64_t {};

// Orders the processes that have run under one name. Only the one with the highest holds it.
using Serial = std::uint64_t;
using Holders = std::map<std::string, Serial>;

// The end of a log. The greater tip is the better log.
struct Tip {
  Epoch epoch{};
  Lsn end{};

  auto operator<=>(const Tip&) const = default;
};

// An epoch whose election rested on restarted disks, and the log that it was to continue.
struct UnprovenStart {
  Epoch epoch{};
  Tip from;

  bool operator==(const UnprovenStart&) const = default;
};

// The cluster in the other region.
struct Partner {
  std::string name;
  Names etcd;
  std::string id{};  // Empty until the two have met at cluster version 7.

  bool operator==(const Partner&) const = default;
};

enum class Part : std::uint8_t {
  kInCharge,
  kStandby,  // It holds no elections, and takes the partner's saved log.
  kForced,   // It is being promoted without the partner. Only an operator's word elects anyone.
};

// A forced promotion. A log that lacks its epoch has lost all that both regions did since then.
struct Forcing {
  Epoch epoch{};
  std::int64_t since = 0;  // No later than its last commit, in Unix microseconds. 0 if unknown.
  // Its sequences have skipped for so many in all, which is more than in any earlier turn.
  std::uint64_t losses = 0;
  Epoch previous{};  // That of the last one before it, if its region was following that.

  auto operator<=>(const Forcing&) const = default;
};

// A turn that has been handed over or given back, until the giver has seen it taken.
struct TurnOffer {
  std::string taker;        // The generation of the one record that may take it.
  std::uint64_t count = 0;  // Of offers since the standby was last seen to follow.

  bool operator==(const TurnOffer&) const = default;
};

// A cluster's standing towards its partner (region.h).
struct Region {
  Part part = Part::kInCharge;
  std::uint64_t turn = 0;      // Rises whenever the right to write moves.
  Partner partner;             // It has no name if there is none.
  Epoch partners_epoch{};      // The last heard of while paired. Forgetting leaves it above zero.
  Tip handed;                  // On a standby that offers its turn: the end of all saved log.
  std::uint64_t lease_ms = 0;  // A read that finds a standby grants its partner this long.
  bool is_leased = false;      // The region in charge works only while it has such a grant.
  Forcing forcing{};           // The latest that it has heard of, in either region.
  TurnOffer offer{};

  bool operator==(const Region&) const = default;
};

// The latest in which the partner is known to have been in charge.
struct Rival {
  std::uint64_t turn = 0;
  Epoch epoch{};
  Forcing forcing{};
  std::string id{};  // Of its cluster.

  auto operator<=>(const Rival&) const = default;
};

// The cluster record in etcd. It changes only by compare-and-swap, so of two copies the one with
// the higher revision is newer, whoever passed it on.
struct Record {
  std::uint64_t revision = 0;
  Epoch epoch{};
  // The one process that may lead in this epoch, if it wins the election.
  std::string primary;
  Incarnation incarnation{};
  Names voters;
  Names vouched;  // Disks that an operator accepted without proof, for this epoch's election.
  // New whenever an operator makes the record again. Revisions compare only within one.
  std::string generation;
  Epoch spent{};  // Since the record was made again: epochs up to this may have been used.
  std::uint64_t id_lead = 0;  // Of transaction IDs over epochs (txn/id_jumps.h). It only rises.
  ClusterVersion version = kFirstClusterVersion;  // So does this.
  std::vector<UnprovenStart> unproven{};          // Oldest first (unproven_starts.h).
  TxnId id_mark{};  // Just above the transaction IDs, once they are on the calendar. It only rises.
  Region region{};

  bool operator==(const Record&) const = default;
};

inline Epoch last_used(const Record& record) { return std::max(record.epoch, record.spent); }

// Whether an operator has made the record again, and no primary has opened since. The note then
// does not say how far the cluster had saved.
inline bool is_remade(const Record& record, Tip note) {
  return record.spent != Epoch{} && note.epoch <= record.spent;
}

// Whether `record` is neither `known` nor a successor of it.
inline bool is_behind(const Record& record, const Record& known) {
  if (record.generation != known.generation) {
    return last_used(record) < last_used(known);
  }
  return record.revision < known.revision || record.epoch < known.epoch ||
         (record.epoch == known.epoch && record.incarnation != known.incarnation);
}

struct RegistryState {
  Record record;
  Tip note;           // A position that was saved. Its epoch is zero until the cluster first opens.
  Holders holders;    // Of the voters' names.
  Serial serial = 0;  // Of the process that asked.
  bool went_back = false;  // Some node knows a newer record, so no swap works.
};

// Every request is answered with etcd's state after it, or with nothing if the outcome is unknown.
// Either change is made only if the record in etcd still has `revision`.
struct RegistryRequest {
  std::uint64_t revision = 0;
  std::optional<Record> record;
  std::optional<Tip> note;
  Record known;  // Once in etcd. If etcd is behind it now, it is marked as having gone back.
};

enum class Stance : std::uint8_t {
  kFollowing,   // Believes in the record's primary.
  kLeaderless,  // Would take part in an election.
  kCandidate,   // Named by the record, and waiting for a quorum.
  kLeading,
  kAiling,  // Leads, but hangs or hears no voter. Takes no clients, and may be replaced.
};

// Bytes read and written, or received and sent.
struct Traffic {
  std::uint64_t in = 0;
  std::uint64_t out = 0;
};

// Why a primary would do better to hand over (health.h).
enum class Sickness : std::uint8_t { kNone, kSlowDisk, kSlowLink, kLossyLink, kShortOfCpu };

// What a process got of the CPU, in about a second.
struct CpuUse {
  double share = 0;    // Of the cores that its workers could fill.
  double stopped = 0;  // The share of the time in which all of it stood still, as under a quota.
  double queued =
      0;  // The share of the time that its threads wanted to run, and others did, or the host.
};

// The only message between voters: the sender's whole state. Any may be lost, late or repeated.
struct Beacon {
  std::string from;
  Incarnation incarnation{};
  std::uint64_t sequence = 0;
  Record record;
  Tip note;
  Stance stance = Stance::kFollowing;
  bool fenced = false;  // It has ended all work for earlier epochs, and `tip` includes that work.
  bool trusted = false;
  bool intact = false;
  bool promised = false;  // A primary may still hold a read lease from it.
  Tip tip;
  Lsn replayed{};
  bool damaged = false;  // Or on probation. No release hands over to such a one.
  bool full = false;
  Names lapsed;
  // Times on the primary's clock, or zero. A primary sends the first, and a voter returns it.
  Duration::rep lease_asked = 0;
  Duration::rep lease_granted = 0;
  Serial serial = 0;
  Holders holders;  // Of the voters' names, at least as new as `record`.
  Lsn oldest_log{};
  Names unheard;  // Voters whose beacons do not reach it.
  bool lacks_etcd = false;
  // Its quickest of late, or zero. The round trip is to the other synchronous replica.
  Duration::rep sync_time = 0;
  Duration::rep round_trip = 0;
  Traffic disk_traffic;
  pages::RoomReport room;
  Duration::rep device_silence = 0;  // Since its data device last answered.
  bool stopping = false;
  bool cleared = false;  // It is past probation, which one that runs 0.4.0 never is.
  double losses = 0;     // Of late, on its link to the other synchronous replica (loss_watch.h).
  double stopped = 0;    // As in CpuUse.
  double mostly_stopped = 0;               // The same over several seconds.
  unsigned cores = 0;                      // That its workers could fill.
  Duration::rep typical_sync = 0;          // As in throttle_watch.h.
  std::string kernel;                      // The same for processes that share their cores.
  Sickness gave_up_for = Sickness::kNone;  // If it has lately handed over by itself.
  // Only in a cluster that has a partner. They are RegionGuard's.
  Rival rival;
  bool is_in_office = false;
  bool was_open = false;
  bool is_in_doubt = false;
  bool is_excused = false;
  bool is_reopened = false;
  bool lacks_lease = false;  // It could not follow a primary, if the record asked for one.
};

// What the node's log is used for.
struct Duty {
  Epoch epoch{};
  std::string follow;  // The primary to take log from. Empty for nobody.
  bool lead = false;
  Epoch epoch_abroad{};  // On a standby: that primary's.

  // Of the primary whose log it takes.
  Epoch log_epoch() const { return epoch_abroad != Epoch{} ? epoch_abroad : epoch; }
  bool operator==(const Duty&) const = default;
};

// The state of the node's own data.
struct Facts {
  Duty duty;  // In effect: work for every earlier duty had ended before `tip` was read.
  Tip tip;
  Lsn sent{};          // On a primary: the end of the log that its voters have been offered.
  Lsn acknowledged{};  // On a primary: the most that a voter has been counted for.
  Lsn saved{};
  Lsn replayed{};
  Lsn oldest_log{};                // The first position that it keeps.
  bool damaged = false;            // It has met a page or a log record that fails its checksum.
  bool needs_damaged_log = false;  // To open its folder again, until its next checkpoint.
  bool full = false;               // Its disk has too little room for more writes.
  bool on_probation = false;       // It cannot open until its pages have been compared.
  bool stopping = false;           // It ends once it has taken its last checkpoint.
  // Since it started or last dropped its log, it has led, or has durably held a primary's log up
  // to where that primary had appended when they connected.
  bool trusted = false;
  // The last process of its name was trusted or intact, and it has all that that one acknowledged.
  bool intact = false;
  bool readable = false;   // It has replayed as far as made it trusted.
  bool connected = false;  // It follows, and hears from the primary.
  bool open = false;       // It leads, its epoch's first record is saved, and it takes writes.
  std::map<std::string, Lsn> followers;  // On a primary: who is connected, and how far durable.
  std::map<std::string, Lsn> abroad;     // The same of the standby's nodes, through any relay.
  Names lapsed;                          // On a primary: replicas whose leases have run out.
  std::uint64_t id_lead = 0;             // On a primary: what it wants the record to have.
  TxnId id_mark{};                       // The same.
  Zones zones;                           // On a primary: of the voters and those followers.
  pages::RoomReport room;
  std::optional<Lsn> oldest_log_abroad;  // On a standby's voter: what the primary last kept.
  ClusterVersion version = kFirstClusterVersion;         // Of its log.
  ClusterVersion newest_version = kFirstClusterVersion;  // That its release works in.
  std::optional<std::uint64_t> device_probes;            // On a voter: how many have ended.
  // Since the last Facts. The round trips are by voter.
  std::optional<Duration> quickest_sync;
  SpentTime syncs;
  std::map<std::string, Duration> quickest_round_trips;
  std::map<std::string, int> late_round_trips;  // They took as long as a lost packet makes them.
  std::optional<CpuUse> cpu;                    // On a voter, once a second.
  std::string kernel;                           // These two are as in Beacon.
  unsigned cores = 0;
  // On a voter, in the last second.
  Traffic disk_traffic;
  Traffic network_traffic;
  // On a primary, in the last tenth of one.
  Traffic disk_just_now;
  Traffic network_just_now;
};

// What the node must do. All but `duty` takes effect before the beacon is sent, and before the
// next Facts are read.
struct Orders {
  Duty duty;
  Names counted;  // Followers whose acknowledgements save log.
  Names fed;      // Followers that get log before it is saved.
  Names lapsed;   // Replicas that the last primary had given up, so a new one keeps nothing for.
  // Those that a successor might still take for such. They are promised nothing meanwhile.
  Names thought_lapsed;
  bool serve = false;
  bool ailing = false;
  bool replace_damaged = false;        // Followers that are damaged may drop their data for a copy.
  bool voters_full = false;            // No voter that could save a commit has room for it.
  std::vector<pages::PeerRoom> rooms;  // Of those voters.
  Deadline lease{};                    // A primary answers no read after this.
  Deadline counts_until = kNever;      // Nor does a later acknowledgement save anything.
  Deadline assents_until = kNever;     // A voter neither acknowledges nor confirms after this.
  std::optional<Lsn> allowance;        // Writers wait while the log is longer than this.
  // A voter keeps as much log as its primary does, for replicas that are away when it takes over.
  std::optional<Lsn> keep_log_from;
  std::optional<Beacon> beacon;  // For the other voters in its record.
  std::optional<RegistryRequest> request;
  bool canvass = false;  // Ask the members that are not voters what they hold.
  Duration longest_pause = kQuietBeaconInterval;  // Before the next step, if nothing happens.
};

}  // namespace baton::cluster
