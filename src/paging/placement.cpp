#include "paging/placement.h"

#include <algorithm>
#include <array>
#include <functional>
#include <tuple>

#include "io/waiting_disk.h"

namespace baton::paging {
namespace {

using namespace std::chrono_literals;
using pages::kShards;
using pages::only;
using pages::ShardSet;

constexpr Duration kFreshness = 1s;
constexpr Duration kStallLimit = 5s;
// The primary may be this far ahead of each shard's best copy, and of any copy that is working.
constexpr std::uint64_t kMostLeadOverBest = 256 << 20;
constexpr std::uint64_t kMostLeadOverAny = 2ULL << 30;
// When there is nowhere to rebuild an absent server's shards, this much log is kept for it.
constexpr std::uint64_t kLongestAbsenceBytes = 4ULL << 30;
// A server's position in the placement is behind by less than this.
constexpr std::uint64_t kDurableStepBytes = 256 << 20;

// Its report, if that is recent and it follows the log.
const Report* current_report(const Sighting& sighting) {
  const bool current = sighting.connected && sighting.silent < kFreshness;
  return current && sighting.report->caught_up ? &*sighting.report : nullptr;
}

// As with a hung or full disk, or a process that keeps ending.
bool is_stuck(const Sighting& sighting, Lsn saved) {
  return sighting.stalled > kAbsenceLimit &&
         (!sighting.report || sighting.report->replayed < saved);
}

ShardSet can_have(const Report& report) {
  return has_room_to_copy(report.room) ? ShardSet::kAll : report.held;
}

ShardSet whole_in(const Report& report) { return report.held - report.with_holes; }

ShardSet gather_beyond(const Sightings& seen, Lsn position, const auto& shards_of) {
  ShardSet shards{};
  for (const auto& [name, sighting] : seen) {
    if (const Report* report = current_report(sighting); report && report->durable > position) {
      shards = shards | std::invoke(shards_of, *report);
    }
  }
  return shards;
}

class Planner {
 public:
  Planner(Placement& placement, const Sightings& seen, unsigned copies, LogSpan log)
      : version_(placement.version), copies_(copies), log_(log) {
    for (Server& server : placement.servers) {
      const auto found = seen.find(server.name);
      take_in(server, found == seen.end() ? Sighting{} : found->second);
    }
  }

  // Has each server that is current start from what it has, whatever it was told to fetch.
  void forget_moves() {
    for (const Member& each : members_) {
      if (each.report) {
        each.server.wanted = each.server.held - each.server.spare;
      }
    }
  }

  void run() {
    for (unsigned shard = 0; shard < kShards; ++shard) {
      spread_out(shard);
      fill(shard);
    }
    while (move_one()) {
    }
    for (unsigned shard = 0; shard < kShards; ++shard) {
      trim(shard);
    }
  }

 private:
  struct Member {
    Server& server;
    bool present;                  // Fit to be given shards, or away too briefly to lose them.
    std::optional<Report> report;  // Only if it is current.
    bool is_overfilled;            // Within reach, but stranded with a full disk.
    Lsn furthest;                  // That its log may reach.
  };

  void take_in(Server& server, const Sighting& sighting) {
    const Report* report = current_report(sighting);
    const bool stranded = is_stuck(sighting, log_.saved) ||
                          (sighting.report && sighting.report->durable < log_.oldest);
    if (sighting.report) {
      server.durable = sighting.report->durable;
      server.held = server.held & sighting.report->held;
    }
    const bool current = report != nullptr && !stranded;
    if (current) {
      server.held = report->held;
      server.wanted = server.wanted & can_have(*report);
    }
    const bool present = current || (server.wanted != ShardSet::kNone && !stranded &&
                                     sighting.silent < kAbsenceLimit);
    server.wanted = present ? server.wanted : ShardSet::kNone;
    // The log that it needs has been kept, however old its position in the placement is.
    const Lsn furthest = sighting.report
                             ? server.durable
                             : std::max(server.durable, log_.oldest) + kDurableStepBytes;
    members_.push_back({server, present, current ? std::optional(*report) : std::nullopt,
                        stranded && sighting.connected && sighting.report->room.full, furthest});
  }

  unsigned count_wanted(unsigned shard) const {
    return std::ranges::count_if(
        members_, [&](const Member& each) { return has_shard(each.server.wanted, shard); });
  }

  // How near to `server` the nearest is, other than these two, that is meant to have the shard.
  enum class Nearness : std::uint8_t { kApart, kSameZone, kSameHost };
  Nearness nearness(unsigned shard, const Server& server, const Server* leaving = nullptr) const {
    Nearness nearest = Nearness::kApart;
    for (const Member& each : members_) {
      const Server& other = each.server;
      if (&other == &server || &other == leaving || !has_shard(other.wanted, shard)) {
        continue;
      }
      const bool same_zone = other.zone == server.zone;
      if (same_zone && other.host == server.host) {
        return Nearness::kSameHost;
      }
      nearest = same_zone && !server.zone.empty() ? Nearness::kSameZone : nearest;
    }
    return nearest;
  }

  // How many shards `server` already has in common with the shard's other servers. If two mirrored
  // each other, losing one would leave the other all its reads and all the rebuilding.
  unsigned overlap(unsigned shard, const Server& server, const Server* leaving = nullptr) const {
    unsigned common = 0;
    for (const Member& other : members_) {
      if (&other.server != leaving && has_shard(other.server.wanted, shard)) {
        common += count(other.server.wanted & server.wanted);
      }
    }
    return common;
  }

  Member* best_to_add(unsigned shard) {
    const auto cost = [&](const Server& server) {
      return std::tuple(nearness(shard, server), !has_shard(server.held, shard),
                        count(server.wanted) + overlap(shard, server));
    };
    Member* best = nullptr;
    for (Member& each : members_) {
      if (each.report && has_shard(can_have(*each.report) - each.server.wanted, shard) &&
          (best == nullptr || cost(each.server) < cost(best->server))) {
        best = &each;
      }
    }
    return best;
  }

  void spread_out(unsigned shard) {
    for (const Member& each : members_) {
      if (has_shard(each.server.wanted, shard) &&
          nearness(shard, each.server) != Nearness::kApart) {
        if (Member* other = best_to_add(shard);
            other && nearness(shard, other->server) < nearness(shard, each.server)) {
          move(shard, each.server, other->server);
        }
      }
    }
  }

  void fill(unsigned shard) {
    for (const Member& each : members_) {
      if (count_wanted(shard) > copies_) {
        each.server.wanted = each.server.wanted - only(shard);
      }
    }
    for (Member* next = nullptr; count_wanted(shard) < copies_ && (next = best_to_add(shard));) {
      next->server.wanted = next->server.wanted | only(shard);
    }
  }

  static void move(unsigned shard, Server& from, Server& to) {
    from.wanted = from.wanted - only(shard);
    to.wanted = to.wanted | only(shard);
  }

  // A shard that `to` can take from `from` without bringing copies nearer: one that it has, if any.
  std::optional<unsigned> movable(const Server& from, const Server& to, ShardSet among) const {
    const auto cost = [&](unsigned shard) {
      return std::tuple(!has_shard(to.held, shard), overlap(shard, to, &from),
                        kShards * copies_ - overlap(shard, from, &from));
    };
    std::optional<unsigned> best;
    for (unsigned shard = 0; shard < kShards; ++shard) {
      if (has_shard((from.wanted & among) - to.wanted, shard) &&
          nearness(shard, to, &from) <= nearness(shard, from) &&
          (!best || cost(shard) < cost(*best))) {
        best = shard;
      }
    }
    return best;
  }

  // From the fullest server that can give, to the emptiest that can take.
  bool move_one() {
    std::vector<const Member*> by_load;
    for (const Member& each : members_) {
      if (each.report) {
        by_load.push_back(&each);
      }
    }
    const auto load = [](const Member* of) { return count(of->server.wanted); };
    std::ranges::stable_sort(by_load, {}, load);
    for (const Member* to : by_load) {
      for (auto from = by_load.rbegin(); load(*from) > load(to) + 1; ++from) {
        if (const auto shard = movable((*from)->server, to->server, can_have(*to->report))) {
          move(*shard, (*from)->server, to->server);
          return true;
        }
      }
    }
    return false;
  }

  void trim(unsigned shard) {
    const unsigned wanted = count_wanted(shard);
    bool is_held = wanted > 0;
    bool whole = true;
    bool obeyed = true;
    for (const Member& each : members_) {
      if (has_shard(each.server.wanted, shard)) {
        is_held = is_held && each.report && has_shard(each.report->held, shard);
        whole = whole && each.report && !has_shard(each.report->with_holes, shard);
        obeyed = obeyed && each.report && each.report->obeyed == version_;
      }
    }
    const bool is_replaced = whole && wanted >= copies_;
    for (const Member& each : members_) {
      Server& server = each.server;
      const bool extra = is_held && has_shard(server.held - server.wanted, shard);
      if (!extra || !is_replaced || !each.report) {
        server.spare = server.spare - only(shard);
      } else if (obeyed) {
        server.spare = server.spare | only(shard);
      }
      const bool hopeless = each.furthest + kLongestAbsenceBytes < log_.saved;
      // Its way out is a copy of a voter's folder, which the log kept for it would make too large.
      const bool starts_afresh = each.is_overfilled && whole && wanted >= 2;
      if (extra && obeyed && !each.present && (is_replaced || hopeless || starts_afresh)) {
        server.held = server.held - only(shard);
      }
    }
  }

  const std::uint64_t version_;
  const unsigned copies_;
  const LogSpan log_;
  std::vector<Member> members_;
};

// Whether `one` has as many copies in the end as `other`, and makes fewer.
bool is_cheaper(const Placement& one, const Placement& other) {
  const auto total = [](const Placement& of) {
    unsigned wanted = 0;
    unsigned to_make = 0;
    for (const Server& server : of.servers) {
      wanted += count(server.wanted);
      to_make += count(server.wanted - server.held);
    }
    return std::pair(wanted, to_make);
  };
  return total(one).first >= total(other).first && total(one).second < total(other).second;
}

}  // namespace

const Server* Placement::find(const std::string& name) const {
  const auto found = std::ranges::find(servers, name, &Server::name);
  return found == servers.end() ? nullptr : &*found;
}

Placement enrol(Placement placement, const Server& self) {
  const auto known = std::ranges::find(placement.servers, self.name, &Server::name);
  if (known == placement.servers.end()) {
    placement.servers.push_back(self);
    return placement;
  }
  known->process = self.process;
  known->host = self.host;
  known->peer_port = self.peer_port;
  known->zone = self.zone;
  known->spare = ShardSet::kNone;
  return placement;
}

Placement bring_back(Placement known, const Placement& older) {
  known.version = std::max(known.version, older.version) + 1;
  for (const Server& server : older.servers) {
    if (const auto same = std::ranges::find(known.servers, server.name, &Server::name);
        same != known.servers.end()) {
      same->held = same->held | server.held;
    } else {
      known.servers.emplace_back(server).wanted = ShardSet::kNone;
    }
  }
  for (Server& server : known.servers) {
    server.spare = ShardSet::kNone;
  }
  return known;
}

Placement plan(const Placement& placement, const Sightings& seen, unsigned copies, LogSpan log) {
  Placement next = placement;
  Planner(next, seen, copies, log).run();
  // Servers that were away may have returned, with shards that others have since been told to copy.
  Placement afresh = placement;
  Planner planner(afresh, seen, copies, log);
  planner.forget_moves();
  planner.run();
  if (is_cheaper(afresh, next)) {
    next = std::move(afresh);
  }
  const auto directions = [](const Server& of) { return std::pair(of.wanted, of.spare); };
  if (!std::ranges::equal(next.servers, placement.servers, {}, directions, directions)) {
    ++next.version;
  }
  std::erase_if(next.servers, [&](const Server& server) {
    return (server.held | server.wanted) == ShardSet::kNone && seen.contains(server.name) &&
           seen.at(server.name).silent >= kAbsenceLimit;
  });
  const auto is_as_good = [](const Server& now, const Server& noted) {
    return now.held == noted.held && now.durable < noted.durable + kDurableStepBytes;
  };
  const bool same = next.version == placement.version &&
                    std::ranges::equal(next.servers, placement.servers, is_as_good);
  return same ? placement : next;
}

Lsn oldest_needed_log(const Placement& placement, const Sightings& seen) {
  ShardSet held{};
  Lsn oldest{UINT64_MAX};
  for (const Server& server : placement.servers) {
    if ((server.held | server.wanted) != ShardSet::kNone) {
      const auto found = seen.find(server.name);
      const bool heard = found != seen.end() && found->second.report;
      oldest = std::min(oldest, heard ? found->second.report->durable : server.durable);
      held = held | server.held;
    }
  }
  return held == ShardSet::kAll ? oldest : Lsn{};
}

Lsn pace_limit(const Sightings& seen, Lsn saved) {
  Lsn limit{UINT64_MAX};
  std::array<Lsn, kShards> best{};
  for (const auto& [name, sighting] : seen) {
    const Report* report = current_report(sighting);
    if (report == nullptr || report->held == ShardSet::kNone ||
        (sighting.stalled > kStallLimit && report->replayed < saved)) {
      continue;
    }
    limit = std::min(limit, report->replayed + kMostLeadOverAny);
    for (unsigned shard = 0; shard < kShards; ++shard) {
      if (has_shard(report->held, shard)) {
        best[shard] = std::max(best[shard], report->replayed);
      }
    }
  }
  for (const Lsn replayed : best) {
    limit = replayed == Lsn{} ? limit : std::min(limit, replayed + kMostLeadOverBest);
  }
  return limit;
}

bool has_room_to_copy(const pages::RoomReport& room) {
  return room.capacity == 0 || (!room.full && room.available >= 2 * io::WaitingDisk::kMarginBytes);
}

std::vector<pages::PeerRoom> rooms_of(const Sightings& seen) {
  std::vector<pages::PeerRoom> rooms;
  for (const auto& [name, sighting] : seen) {
    if (const Report* report = current_report(sighting);
        report && report->held != ShardSet::kNone) {
      rooms.push_back({report->room, report->held, report->replayed});
    }
  }
  return rooms;
}

ShardSet short_of_copies(const Sightings& seen, unsigned copies, Lsn saved) {
  ShardSet few{};
  for (unsigned shard = 0; shard < kShards; ++shard) {
    const auto holds = [&](const auto& entry) {
      const Sighting& sighting = entry.second;
      return sighting.connected && sighting.report->caught_up && !is_stuck(sighting, saved) &&
             has_shard(whole_in(*sighting.report), shard);
    };
    few = std::ranges::count_if(seen, holds) < copies ? few | only(shard) : few;
  }
  return few;
}

ShardSet in_one_zone(const Placement& placement, const Sightings& seen) {
  const auto whole = [&](const Server& server) {
    const auto found = seen.find(server.name);
    const bool heard = found != seen.end() && found->second.report;
    return heard ? server.held - found->second.report->with_holes : server.held;
  };
  ShardSet exposed{};
  for (const Server& server : placement.servers) {
    ShardSet only_here = server.zone.empty() ? ShardSet::kNone : whole(server);
    for (const Server& other : placement.servers) {
      only_here = other.zone == server.zone ? only_here : only_here - whole(other);
    }
    exposed = exposed | only_here;
  }
  return exposed;
}

ShardSet in_place(const Placement& placement, const Sightings& seen, unsigned copies) {
  ShardSet placed{};
  for (unsigned shard = 0; shard < kShards; ++shard) {
    const auto keeps = [&](const Server& server) {
      const Report* report =
          seen.contains(server.name) ? current_report(seen.at(server.name)) : nullptr;
      return report != nullptr && has_shard(server.wanted & whole_in(*report), shard);
    };
    placed =
        std::ranges::count_if(placement.servers, keeps) >= copies ? placed | only(shard) : placed;
  }
  return placed;
}

ShardSet held_beyond(const Sightings& seen, Lsn position) {
  return gather_beyond(seen, position, &Report::held);
}

ShardSet whole_beyond(const Sightings& seen, Lsn position) {
  return gather_beyond(seen, position, whole_in);
}

}  // namespace baton::paging
