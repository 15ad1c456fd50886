#include "replication/relay_tree.h"

#include <algorithm>
#include <tuple>

namespace baton::replication {
namespace {

using namespace std::chrono_literals;

// A replica that could use none of this many parents in a row may be able to reach only the
// primary.
constexpr std::size_t kMostFailures = 3;
constexpr std::size_t kMostDepth = 16;
constexpr Duration kArrivalLimit = 300ms;
constexpr Duration kShortestPause = 20ms;
constexpr Duration kPauseForEachReplica = 3ms;
// A replica is slow once all its round trips, for a while, have taken twice its best and this much.
constexpr Duration kSlowMargin = 20ms;
constexpr Duration kSlowAfter = 2s;
constexpr Duration kNormalAfter = 10min;  // It may have moved for good.
constexpr std::size_t kMostSlow = 32;     // More are a sign of overload.

// Below one that cannot vote, which may be far away, a replica would never ask again when a root's
// place fell free, and so could never take a voter's.
bool is_near_enough(const Peer& source, const Peer& replica) {
  return (source.may_vote || !replica.may_vote) && (!source.is_abroad || replica.is_abroad);
}

bool is_page_server(const Peer& peer) { return !peer.whole && !peer.borrows; }

}  // namespace

std::optional<RelayTree::Place> RelayTree::place(const Peer& replica, std::optional<Lsn> from,
                                                 const Primary& primary, Deadline now) {
  Node& node = nodes_[replica.name];
  take_out(node);
  node.peer = replica;
  node.host = hosts_.try_emplace(replica.address.host, hosts_.size()).first->second;
  if (from && *from < primary.oldest && (is_voter(node) || !anyone_keeps(node, *from, now))) {
    from.reset();
  }
  const std::optional<Choice> choice =
      is_voter(node) ? Choice{.copy = !from} : choose(node, from, primary, now);
  if (!choice) {
    return std::nullopt;
  }
  node.parent = choice->parent;
  node.guest = choice->guest;
  node.placement = ++placements_;
  node.placed = now;
  node.present_until = now + kQuietLimit;
  node.healthy_until = now + kStaleLimit;
  if (node.parent != nullptr && node.guest) {
    ++node.parent->guests_sent;
  }
  return Place{.placement = node.placement,
               .relay = node.parent != nullptr ? node.parent->peer : Peer{},
               .copy = choice->copy,
               .guest = choice->guest};
}

bool RelayTree::hear(const Standing& standing, Deadline now) {
  const auto found = nodes_.find(standing.name);
  if (found == nodes_.end() || found->second.placement != standing.stamp.placement) {
    return true;
  }
  Node& node = found->second;
  node.standing = standing;
  node.present_until = now + kQuietLimit;
  node.doubted = false;
  node.guests_sent = 0;
  node.failed_parents.clear();
  if (standing.echo != Duration::zero()) {
    note_round_trip(node, now.time_since_epoch() - standing.echo, now);
  }
  if (standing.ready) {
    node.healthy_until = now + kStaleLimit;
    node.lagged_as_root = false;
  }
  if (!is_root(node, now)) {
    return true;
  }
  const bool lags = now >= node.healthy_until;
  node.lagged_as_root |= lags;
  if (const Roots roots = count_roots(node.peer, now);
      lags ? roots.all > 2 * roots.wanted : standing.ready && roots.healthy > roots.wanted) {
    node.present_until = {};
    return false;
  }
  return true;
}

void RelayTree::note_round_trip(Node& node, Duration time, Deadline now) {
  if (time < node.best_round_trip || (node.slow_since && now > *node.slow_since + kNormalAfter)) {
    node.best_round_trip = std::max(time, Duration::zero());
  }
  const bool is_slow = time > 2 * node.best_round_trip + kSlowMargin;
  node.slow_since = is_slow ? std::optional(node.slow_since.value_or(now)) : std::nullopt;
}

std::vector<std::string> RelayTree::slow(Deadline now) const {
  std::vector<std::string> names;
  bool any_is_quick = false;  // Otherwise the primary's own link is the slow one.
  for (const auto& [name, node] : nodes_) {
    if (!node.standing || now >= node.present_until) {
      continue;
    }
    any_is_quick |= !node.slow_since;
    if (node.slow_since && now > *node.slow_since + kSlowAfter && !is_voter(node) && !node.guest &&
        (node.parent == nullptr || !node.parent->slow_since)) {
      names.push_back(name);
    }
  }
  return any_is_quick && names.size() <= kMostSlow ? names : std::vector<std::string>();
}

void RelayTree::lose(const std::string& name, std::uint64_t placement) {
  if (Node& node = nodes_.at(name); node.placement == placement) {
    node.present_until = {};
  }
}

Duration RelayTree::pause(const std::string& name, Deadline now) const {
  if (neighbour_is_arriving(nodes_.at(name), now)) {
    return kShortestPause;
  }
  return kShortestPause + kPauseForEachReplica * static_cast<Duration::rep>(nodes_.size());
}

std::vector<RelayTree::Entry> RelayTree::entries(Deadline now) const {
  std::vector<Entry> entries;
  for (const auto& [name, node] : nodes_) {
    if (node.standing && now < node.present_until) {
      entries.push_back({node.peer, node.parent != nullptr ? node.parent->peer.name : "",
                         is_voter(node), *node.standing});
    }
  }
  return entries;
}

bool RelayTree::is_voter(const Node& node) const {
  return std::ranges::count(voters_, node.peer.name) != 0;
}

// Its children stay, and move with it.
void RelayTree::take_out(Node& node) {
  if (node.parent != nullptr) {
    const bool visit_is_over = node.guest && node.standing;
    const bool parent_has_asked_since = node.parent->placement > node.placement;
    node.parent->doubted |= !visit_is_over && !parent_has_asked_since;
    if (!node.standing) {
      node.failed_parents.push_back(node.parent);
    }
  } else if (node.failed_parents.size() >= kMostFailures) {
    node.failed_parents.pop_front();
  }
  if (node.failed_parents.size() > kMostFailures) {
    node.failed_parents.pop_front();
  }
  node.parent = nullptr;
  node.placement = 0;
  node.present_until = {};
  node.standing.reset();
}

std::optional<RelayTree::Choice> RelayTree::choose(const Node& node, std::optional<Lsn> from,
                                                   const Primary& primary, Deadline now) {
  // Ahead of its own region, a borrower would have log that no promotion could take from it.
  const bool primary_has_room =
      primary.guests < kGuests && !(node.peer.borrows && node.peer.is_abroad);
  if (!from && node.peer.borrows) {  // It starts wherever its parent is.
    std::optional<Choice> choice = choose(node, Lsn{UINT64_MAX}, primary, now);
    if (choice) {
      choice->copy = true;
    }
    return choice;
  }
  if (!from && !node.peer.whole) {
    return Choice{.copy = true, .guest = true};
  }
  if (!from) {
    return choose_source(node, primary_has_room, now);
  }
  const bool primary_keeps_it = *from >= primary.oldest;
  const Roots roots = count_roots(node.peer, now);
  if (primary_keeps_it && roots.healthy < roots.wanted &&
      roots.all < 2 * roots.wanted + (node.lagged_as_root ? 0 : 1)) {
    return Choice{};
  }
  const bool stranded = node.failed_parents.size() >= kMostFailures;
  if (primary_keeps_it && primary_has_room && stranded) {
    return Choice{.guest = true};
  }
  Node* const parent = best_parent(node, *from, now);
  // A borrower would soon be too far behind for any other borrower to feed it.
  if (Node* host = node.peer.borrows && (parent == nullptr || path_to(*parent, now).value().lags)
                       ? choose_host(node, *from, now)
                       : nullptr) {
    return Choice{.parent = host, .guest = true};
  }
  if (parent != nullptr) {
    if (parent->host != node.host && neighbour_is_arriving(node, now)) {
      return std::nullopt;
    }
    // Below another zone it would never ask again, and so never become the root that could take
    // its zone's vote.
    const bool is_abroad = !node.peer.zone.empty() && parent->peer.zone != node.peer.zone;
    return Choice{.parent = parent, .guest = is_abroad && node.peer.may_vote};
  }
  // Either no relay has its log, or none has room yet. It need not wait if the primary has room.
  if (primary_keeps_it && primary_has_room) {
    return Choice{.guest = true};
  }
  return std::nullopt;
}

// Copying loads a node's disk and network, so a voter is used only if no other replica could be,
// and the primary only if no voter could.
std::optional<RelayTree::Choice> RelayTree::choose_source(const Node& node, bool primary_has_room,
                                                          Deadline now) {
  const auto guests = [](const Node& each) { return each.standing->guests + each.guests_sent; };
  const auto cost = [&](const Node& each) {
    return std::tuple(std::ranges::count(node.failed_parents, &each),
                      each.peer.is_abroad != node.peer.is_abroad, is_voter(each),
                      path_to(each, now)->lags, guests(each) >= kGuests,
                      each.peer.zone != node.peer.zone, each.host != node.host, guests(each));
  };
  Node* best = nullptr;
  bool any_present = false;
  for (auto& [name, each] : nodes_) {
    if (!each.peer.whole || !each.standing || now >= each.present_until ||
        !is_near_enough(each.peer, node.peer)) {
      continue;
    }
    any_present = true;
    if (path_to(each, now) && (best == nullptr || cost(each) < cost(*best))) {
      best = &each;
    }
  }
  const bool stranded = node.failed_parents.size() >= kMostFailures;
  const bool alone = !any_present && now > born_ + kQuietLimit;
  if (primary_has_room && (alone || (stranded && (best == nullptr || std::get<0>(cost(*best)))))) {
    return Choice{.copy = true, .guest = true};
  }
  if (best == nullptr || guests(*best) >= kGuests) {
    return std::nullopt;
  }
  return Choice{.parent = best, .copy = true, .guest = true};
}

// Borrowing replicas keep little log, so one that has fallen behind them catches up as a guest of
// any node that has the log on its disk.
RelayTree::Node* RelayTree::choose_host(const Node& node, Lsn from, Deadline now) {
  const auto cost = [&](const Node& each) {
    return std::tuple(std::ranges::count(node.failed_parents, &each), is_voter(each),
                      each.peer.zone != node.peer.zone, each.standing->guests + each.guests_sent);
  };
  Node* best = nullptr;
  for (auto& [name, each] : nodes_) {
    const std::optional<Path> path = path_to(each, now);
    if (path && !path->lags && !each.peer.borrows && each.peer.is_abroad == node.peer.is_abroad &&
        each.standing->oldest <= from && each.standing->guests + each.guests_sent < kGuests &&
        (best == nullptr || cost(each) < cost(*best))) {
      best = &each;
    }
  }
  return best;
}

bool RelayTree::is_root(const Node& node, Deadline now) const {
  return node.parent == nullptr && now < node.present_until && !node.guest && !is_voter(node);
}

// The log crosses to a standby once, whatever zones and kinds of node that has.
RelayTree::Roots RelayTree::count_roots(const Peer& like, Deadline now) const {
  Roots roots{.wanted = !like.is_abroad ? kRoots : like.whole ? 1 : 0};
  for (const auto& [name, each] : nodes_) {
    if (each.peer.is_abroad != like.is_abroad) {
      continue;
    }
    if (each.peer.zone != like.zone && !like.is_abroad) {
      roots.wanted = 1;
    } else if (each.peer.whole == like.whole && each.peer.may_vote == like.may_vote &&
               each.peer.borrows == like.borrows && is_root(each, now)) {
      ++roots.all;
      roots.healthy += now < each.healthy_until ? 1 : 0;
    }
  }
  return roots;
}

// A replica that is being placed is not present, so there is no path to anything below it.
std::optional<RelayTree::Path> RelayTree::path_to(const Node& node, Deadline now) {
  Path path;
  for (const Node* each = &node; each != nullptr; each = each->parent) {
    if (now >= each->present_until || each->doubted || each->guest || !each->standing ||
        ++path.depth > kMostDepth) {
      return std::nullopt;
    }
    path.lags |= now >= each->healthy_until;
  }
  return path;
}

// One that keeps up, if any does. Then one in the same zone, and on the same machine, which costs
// no network, and losing that machine orphans few others. Failing that, the shallowest on a machine
// that does not yet feed many others.
RelayTree::Node* RelayTree::best_parent(const Node& node, Lsn from, Deadline now) {
  std::vector<std::size_t> streams_out(hosts_.size());
  for (auto& [name, each] : nodes_) {
    each.children = 0;
  }
  std::size_t borrowing_roots = 0;
  for (const auto& [name, each] : nodes_) {
    if (each.parent != nullptr && !each.guest && now < each.present_until) {
      ++each.parent->children;
      borrowing_roots += can_be_root_below(*each.parent, each) ? 1 : 0;
      streams_out[each.parent->host] += each.host != each.parent->host ? 1 : 0;
    }
  }
  Node* best = nullptr;
  std::tuple<std::ptrdiff_t, bool, bool, bool, bool, std::size_t, std::size_t> least;
  for (auto& [name, each] : nodes_) {
    const std::optional<Path> path = path_to(each, now);
    const std::size_t most =
        is_page_server(node.peer) || is_page_server(each.peer) ? kPageServerFanOut : kFanOut;
    const bool is_fit =
        may_feed(each, node) || (borrowing_roots < kRoots && can_be_root_below(each, node));
    if (!path || each.children >= most || each.standing->oldest > from || !is_fit) {
      continue;
    }
    const bool remote = each.host != node.host;
    const std::tuple cost(std::ranges::count(node.failed_parents, &each), path->lags,
                          each.peer.zone != node.peer.zone, remote,
                          remote && streams_out[each.host] >= most, path->depth, each.children);
    if (best == nullptr || cost < least) {
      best = &each;
      least = cost;
    }
  }
  return best;
}

// A machine's replicas tend to ask together. Its first will soon be a parent for the rest.
bool RelayTree::neighbour_is_arriving(const Node& node, Deadline now) const {
  return std::ranges::any_of(nodes_, [&](const auto& entry) {
    const Node& each = entry.second;
    return each.host == node.host && !each.standing && now < each.placed + kArrivalLimit &&
           now < each.present_until && !each.guest && each.failed_parents.empty() &&
           !is_voter(each);
  });
}

// Borrowing replicas have a tree of their own. They may be so many that they would take every seat,
// and leave none for the nodes that they borrow from.
bool RelayTree::may_feed(const Node& parent, const Node& child) const {
  return !is_voter(parent) && parent.peer.is_abroad == child.peer.is_abroad &&
         parent.peer.borrows == child.peer.borrows && (parent.peer.whole || !child.peer.whole) &&
         is_near_enough(parent.peer, child.peer);
}

bool RelayTree::can_be_root_below(const Node& parent, const Node& child) {
  return child.peer.borrows && child.peer.is_abroad && parent.peer.whole && parent.peer.is_abroad;
}

bool RelayTree::anyone_keeps(const Node& node, Lsn from, Deadline now) const {
  return std::ranges::any_of(nodes_, [&](const auto& entry) {
    const Node& each = entry.second;
    return path_to(each, now) && each.standing->oldest <= from &&
           (node.peer.borrows || may_feed(each, node));
  });
}

}  // namespace baton::replication
