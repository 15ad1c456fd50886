// How two regions pass the right to write between them. Each is a cluster with its own etcd, and
// reads the other's record. These are the steps from one record to the next. region_guard.h has
// what a node may do meanwhile, and models/regions.pml checks both.
//
// Invariant: a region takes a turn only after the other's record has given it that turn, and by a
// swap that fails if it has given that turn back. Only a forced promotion does otherwise. It takes
// a turn above any that the other can have, which stands down when it sees that.
#pragma once

#include <string>
#include <string_view>

#include "cluster/protocol/types.h"
#include "log/history.h"

namespace baton::cluster {

// How many epochs are taken as used by nodes that cannot be asked. Each choice is random.
inline constexpr unsigned kFewestEpochsSkipped = 1000;
inline constexpr unsigned kMostEpochsSkipped = 3000;

// ---- Names: a node of the partner is "cluster/node" ----

inline std::string name_abroad(std::string_view cluster, std::string_view node) {
  return std::string(cluster).append("/").append(node);
}
inline bool is_abroad(std::string_view name) { return name.find('/') != std::string_view::npos; }
inline std::string cluster_of(const std::string& name) { return name.substr(0, name.find('/')); }
inline std::string name_at_home(const std::string& name) { return name.substr(name.find('/') + 1); }

// ---- Who is whose partner ----

// Whether `own` has that cluster for its partner. Until it has an id, the name must do.
bool names(const Region& own, const Partner& cluster);
// Whether the partner's record has named this region, so that the two have had one log.
bool was_paired(const Region& own);
// Whether the record has never had a partner. Under another id than the partner's, it is that of a
// region that has lost everything and been founded anew. models/rebuilt_region.pml checks what
// follows.
bool is_stranger(const Record& partners);

// ---- The records that follow `own` ----

// By its primary, which will save nothing after `end`. `taker` is the other record's generation.
Record handed_over(const Record& own, Lsn end, const std::string& taker);
// Whether `giver` has handed over, or given the turn back, and `taker` has yet to answer.
bool is_offered(const Record& giver, const Record& taker);
// The note must be set to `giver.region.handed` in the same swap.
Record taken(const Record& own, const Record& giver);
Record given_back(const Record& own, const Record& giver);
// `spent` is above every epoch that the partner is known to have used. The best log ends in a
// commit of that time, or 0 if unknown, and its sequences have skipped for so many losses.
struct Remains {
  log::History history;
  std::int64_t last_commit_time = 0;
  std::uint64_t losses = 0;
};
Record forced(const Record& own, Epoch spent, const Remains& best);
// Whether the region of `own` must stop for that one, and the record by which it does.
bool is_superseded(const Region& own, const Rival& rival);
Record stood_down(const Record& own, const Rival& rival);
// On a standby. The partner is in charge, has that id, and `is_named` if it feeds this one.
Record following(const Record& own, const Record& partners, const std::string& id, bool is_named);
// The record that makes a stranger the standby of `self`, whose record is `own`.
Record claimed(const Record& stranger, const Record& own, Partner self);

// ---- Forced promotions ----

// The epoch in which that log went on after that promotion, if it has one that can be that.
std::optional<Epoch> opening_of(Epoch forced_in, const log::History& log);
// Whether no skip lies between two epochs, as far as their numbers show.
bool are_of_one_run(Epoch one, Epoch other);
// How long one waits. The rest allows for clocks that run at different rates.
inline Duration wait_for_lease(const Region& region) {
  return std::chrono::milliseconds(region.lease_ms + region.lease_ms / 5);
}

}  // namespace baton::cluster
