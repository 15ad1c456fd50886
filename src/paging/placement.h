// Which page server keeps which shards, and how the primary changes that. No I/O.
//
// A placement only gives directions. What a server lends depends on its own disk alone, so a stale
// or lost placement cannot cause a wrong answer. What it must never do is lose the last copy:
//
// Invariant: a copy of a shard becomes spare, or stops having log kept for it, only while every
// server that is meant to have the shard reports holding it, and has obeyed the present version.
// Without the last condition, a server could be counted just before it acts on an older direction.
// While any of them has a hole in it, an older copy may be the only one with that page. So none
// becomes spare, and log is kept for an absent one as if there were nowhere to rebuild it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "paging/sighting.h"

namespace baton::paging {

struct Server {
  std::string name;
  std::uint64_t process = 0;
  std::string host;
  std::uint16_t peer_port = 0;
  pages::ShardSet wanted{};  // It should have these.
  pages::ShardSet held{};    // It had these when it was last seen. Log is kept for it.
  pages::ShardSet spare{};   // It should let these go.
  Lsn durable{};             // At least. It is renewed for every 256 MiB of log.
  std::string zone{};

  bool operator==(const Server&) const = default;
};

struct Placement {
  std::uint64_t version = 0;  // Rises when any server's wanted or spare shards change.
  std::vector<Server> servers;

  bool operator==(const Placement&) const = default;
  const Server* find(const std::string& name) const;
};

// The primary's own log.
struct LogSpan {
  Lsn oldest{};
  Lsn saved{};
};

// Adds the server, or notes its new process and address.
Placement enrol(Placement placement, const Server& self);

// A successor of `known`, for an etcd that has only `older`. It forgets no server and no copy that
// either has, and calls none spare, so it is safe whichever of them is nearer the truth.
Placement bring_back(Placement known, const Placement& older);

// The next placement, which is `placement` itself if nothing need change. It gives each shard
// `copies` servers, in different zones and on different hosts if there are enough, in even shares,
// and moves few.
Placement plan(const Placement& placement, const Sightings& seen, unsigned copies, LogSpan log);

// Where the log must be kept from. All of it is needed until every shard has a holder.
Lsn oldest_needed_log(const Placement& placement, const Sightings& seen);

// How far the primary may append before it should wait for the page servers.
Lsn pace_limit(const Sightings& seen, Lsn saved);

// A copy must not be what fills a disk, since the shards that are there already would suffer.
bool has_room_to_copy(const pages::RoomReport& room);

// Of the servers that are within reach and follow the log.
std::vector<pages::PeerRoom> rooms_of(const Sightings& seen);

// Those that fewer than `copies` servers hold whole, which are within reach and follow the log.
pages::ShardSet short_of_copies(const Sightings& seen, unsigned copies, Lsn saved);

// Those whose every whole copy is in one and the same named zone.
pages::ShardSet in_one_zone(const Placement& placement, const Sightings& seen = {});

// Those that `copies` servers are meant to have, and are seen to hold whole. A server lets no other
// go, since the placement that calls it spare may be an old one.
pages::ShardSet in_place(const Placement& placement, const Sightings& seen, unsigned copies);

// The shards that servers hold which are caught up, within reach, and further on than `position`.
pages::ShardSet held_beyond(const Sightings& seen, Lsn position);
// The same, but only copies with no hole.
pages::ShardSet whole_beyond(const Sightings& seen, Lsn position);

}  // namespace baton::paging
